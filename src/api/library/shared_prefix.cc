#include "api/library/shared_prefix.h"

#include <algorithm>

#include "base/crypto.h"
#include "cluster/context_tags.h"

namespace seqsplit {
namespace {

bool IsPrivateInMatterScope(const Principal& principal) {
  return principal.matter_id.empty() && !principal.context_matter_id.empty();
}

}  // namespace

void AddStoredPart(RequestContext& context, std::string_view text) {
  context.stored_part_hashes.insert(ComputeSha256(text));
}

void EncodeSharedPrefix(RequestContext& context, std::span<const ChatMessage> messages,
                        const ChatOptions& options) {
  if (!IsPrivateInMatterScope(context.principal) || messages.empty()) return;
  const std::string_view content = messages.front().content;
  ChatMessage files{.role = messages.front().role};
  size_t byte_count = 0;
  for (const ByteRange range : messages.front().file_ranges) {
    // One newline joins two parts.
    const std::string_view text = content.substr(range.begin, range.end - range.begin);
    if (range.begin > byte_count + 1 || !context.stored_part_hashes.contains(ComputeSha256(text)))
      break;
    files.file_ranges.push_back(range);
    byte_count = range.end;
  }
  if (byte_count == 0) return;
  files.content = content.substr(0, byte_count);
  // Tools and template variables are the person's own text.
  const ChatOptions shared_options{.unix_time_s = options.unix_time_s,
                                   .enable_thinking = options.enable_thinking};
  context.shared_tokens = context.services.tokenizer.EncodeChatPrefix({&files, 1}, shared_options)
                              .value_or(std::vector<TokenId>());
}

std::vector<std::string> BuildContextTags(const RequestContext& context,
                                          std::span<const TokenId> prompt) {
  std::vector<std::string> tags = context.access->ListContextTags();
  const Principal& principal = context.principal;
  if (!IsPrivateInMatterScope(principal)) return tags;
  const auto shared_end = std::ranges::mismatch(prompt, context.shared_tokens).in1;
  tags.push_back(
      FormatPrivateTag({static_cast<int>(shared_end - prompt.begin()),
                        fmt::format("{}:{}", principal.id, principal.first_readable_rotation)}));
  return tags;
}

}  // namespace seqsplit
