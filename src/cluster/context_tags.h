#pragma once

// The kinds of ResponseHeader::context_tags besides "OWNER" and "OWNER/FILE". Records store them,
// so the formats never change. See docs/internals/library.md.

#include <fmt/format.h>

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr std::string_view kBlobTagPrefix = "blob:";
inline constexpr std::string_view kPrivateTagPrefix = "private:";

// True for the tag that is the ID of a file's owner.
inline bool IsOwnerTag(std::string_view tag) {
  return tag.find_first_of("/:") == std::string_view::npos;
}

// Names one stored copy of a file. Unlike its ID, a deleted blob never returns, so the marker of
// its deletion decides for all time whether a context may stay cached.
struct BlobTag {
  std::string owner_id;
  std::string blob_id;  // Empty if the copy is known to be deleted.
};

inline std::string FormatBlobTag(const BlobTag& blob) {
  return fmt::format("{}{}:{}", kBlobTagPrefix, blob.owner_id, blob.blob_id);
}

inline std::optional<BlobTag> ParseBlobTag(std::string_view tag) {
  if (!tag.starts_with(kBlobTagPrefix)) return std::nullopt;
  tag.remove_prefix(kBlobTagPrefix.size());
  const size_t separator = tag.find(':');
  if (separator == std::string_view::npos) return std::nullopt;
  return BlobTag{std::string(tag.substr(0, separator)), std::string(tag.substr(separator + 1))};
}

// Marks a private request in a matter's cache scope. It shares only the whole blocks of the first
// `shared_token_count` tokens of its whole prompt. The keys of later blocks depend on `scope`.
struct PrivateTag {
  int shared_token_count = 0;
  std::string scope;
};

inline std::string FormatPrivateTag(const PrivateTag& tag) {
  return fmt::format("{}{}:{}", kPrivateTagPrefix, tag.shared_token_count, tag.scope);
}

std::optional<PrivateTag> FindPrivateTag(const auto& context_tags) {
  for (const std::string& text : context_tags) {
    if (!text.starts_with(kPrivateTagPrefix)) continue;
    PrivateTag tag{.scope = text.substr(text.find(':', kPrivateTagPrefix.size()) + 1)};
    std::from_chars(text.data() + kPrivateTagPrefix.size(), text.data() + text.size(),
                    tag.shared_token_count);
    return tag;
  }
  return std::nullopt;
}

}  // namespace seqsplit
