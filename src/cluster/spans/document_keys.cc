#include "cluster/spans/document_keys.h"

#include <algorithm>
#include <bit>

#include "cluster/spans/span_identity.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

constexpr int kMinQuestionTokenCount = 2 * kBlockTokenCount;
constexpr int kQuestionShareDivisor = 8;
constexpr unsigned kSignificantBitCount = 4;
constexpr size_t kDocumentKeyByteCount = 8;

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

}  // namespace

std::string ComputeDocumentKey(const wire::ResponseHeader& header) {
  const int token_count = static_cast<int>(GetWholePromptTokens(header).size());
  const int document_token_count =
      token_count - std::max(kMinQuestionTokenCount, token_count / kQuestionShareDivisor);
  return GetPrefixKey(ComputeWholePromptKeys(header),
                      RoundDownBlockCount(std::max(document_token_count / kBlockTokenCount, 1)));
}

std::vector<std::string> ListPrefixKeys(const wire::ResponseHeader& header) {
  std::vector<std::string> keys;
  const std::string block_keys = ComputeWholePromptKeys(header);
  for (unsigned count = RoundDownBlockCount(block_keys.size() / kKeyByteCount); count > 0;
       count = RoundDownBlockCount(count - 1)) {
    keys.push_back(GetPrefixKey(block_keys, count));
  }
  return keys;
}

wire::ContextErasure BuildContextErasure(const wire::ResponseHeader& header) {
  wire::ContextErasure erasure;
  erasure.set_response_id(header.response_id());
  erasure.set_principal(header.principal());
  erasure.set_cache_scope(header.cache_scope());
  for (const std::string& key : ListPrefixKeys(header)) erasure.add_document_keys(key);
  if (!header.is_temporary()) erasure.set_stored_document_key(ComputeDocumentKey(header));
  return erasure;
}

}  // namespace seqsplit
