#include "cluster/spans/document_keys.h"

#include <algorithm>
#include <bit>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/library_keys.h"
#include "cluster/spans/span_identity.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

constexpr int kMinQuestionTokenCount = 2 * kBlockTokenCount;
constexpr int kQuestionShareDivisor = 8;
constexpr unsigned kSignificantBitCount = 4;
constexpr size_t kDocumentKeyByteCount = 8;
// A prompt without a whole block has a document whose length is a multiple of this. That document
// also omits this many last tokens, which a chat template can print differently in a later turn.
constexpr size_t kShortDocumentTokenStep = 8;

// Documents have only these lengths, so an erasure has eight keys for each doubling of its prompt.
unsigned RoundDownBlockCount(unsigned block_count) {
  const unsigned bit_count = std::bit_width(block_count);
  const unsigned shift = bit_count - std::min(bit_count, kSignificantBitCount);
  return block_count >> shift << shift;
}

// Questions on one document can read different passages, so the keys are those of the whole prompt.
std::string ComputeWholePromptKeys(const wire::ResponseHeader& header) {
  wire::ResponseHeader scope;
  scope.set_principal(header.principal());
  scope.set_cache_scope(header.cache_scope());
  BlockKeyChain chain(scope);
  for (const TokenId token : GetWholePromptTokens(header)) chain.AppendToken(token);
  return chain.GetKeys();
}

std::string GetPrefixKey(const std::string& block_keys, unsigned block_count) {
  return block_keys.substr((block_count - 1) * kKeyByteCount, kDocumentKeyByteCount);
}

std::vector<std::string> ListBlockPrefixKeys(const wire::ResponseHeader& header) {
  std::vector<std::string> keys;
  const std::string block_keys = ComputeWholePromptKeys(header);
  for (unsigned count = RoundDownBlockCount(block_keys.size() / kKeyByteCount); count > 0;
       count = RoundDownBlockCount(count - 1)) {
    keys.push_back(GetPrefixKey(block_keys, count));
  }
  return keys;
}

std::string ComputeShortDocumentKey(const wire::ResponseHeader& header, size_t token_count) {
  Sha256 digest;
  digest.Update(header.principal());
  digest.Update(ViewAsBytes(GetWholePromptTokens(header).first(token_count)));
  return digest.Finish().substr(0, kDocumentKeyByteCount);
}

std::string ComputeStoredDocumentKey(const wire::ResponseHeader& header) {
  const size_t token_count = GetWholePromptTokens(header).size();
  if (token_count >= kBlockTokenCount) return ComputeDocumentKey(header);
  const size_t step_count = std::max<size_t>(token_count / kShortDocumentTokenStep, 1) - 1;
  return ComputeShortDocumentKey(header, step_count * kShortDocumentTokenStep);
}

bool HasFileOfSharedMatter(const wire::ResponseHeader& header) {
  return std::ranges::any_of(header.context_tags(), [&](const std::string& tag) {
    return header.cache_scope().ends_with(GetMatterScope(tag));
  });
}

}  // namespace

std::string ComputeDocumentKey(const wire::ResponseHeader& header) {
  const int token_count = static_cast<int>(GetWholePromptTokens(header).size());
  const int document_token_count =
      token_count - std::max(kMinQuestionTokenCount, token_count / kQuestionShareDivisor);
  return GetPrefixKey(ComputeWholePromptKeys(header),
                      RoundDownBlockCount(std::max(document_token_count / kBlockTokenCount, 1)));
}

std::vector<std::string> ListPrefixKeys(const wire::ResponseHeader& header) {
  std::vector<std::string> keys = ListBlockPrefixKeys(header);
  const size_t max_count =
      std::min<size_t>(GetWholePromptTokens(header).size(), kBlockTokenCount - 1);
  for (size_t count = 0; count <= max_count; count += kShortDocumentTokenStep)
    keys.push_back(ComputeShortDocumentKey(header, count));
  keys.insert(keys.end(), header.context_tags().begin(), header.context_tags().end());
  return keys;
}

wire::ContextErasure BuildContextErasure(const wire::ResponseHeader& header) {
  wire::ContextErasure erasure;
  erasure.set_response_id(header.response_id());
  erasure.set_principal(header.principal());
  erasure.set_cache_scope(header.cache_scope());
  // A matter's file outlasts the record, so the other members keep their context of it.
  if (!HasFileOfSharedMatter(header)) {
    for (const std::string& key : ListBlockPrefixKeys(header)) erasure.add_document_keys(key);
  }
  if (!header.is_temporary()) erasure.set_stored_document_key(ComputeStoredDocumentKey(header));
  return erasure;
}

wire::ContextErasure BuildTagErasure(const std::string& context_tag) {
  wire::ContextErasure erasure;
  erasure.set_response_id(context_tag);
  erasure.set_principal(context_tag.substr(0, context_tag.find('/')));
  if (IsMatterPrincipal(context_tag)) erasure.set_cache_scope(GetMatterScope(erasure.principal()));
  return erasure;
}

}  // namespace seqsplit
