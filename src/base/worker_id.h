#pragma once

// The ID of a worker node is NAME@SUFFIX, where SUFFIX is the start of its key's fingerprint. No
// member's ID has an '@', and the transport checks the suffix. So an ID alone tells which rules
// apply to a peer, and no worker can use another node's ID.

#include <algorithm>
#include <cctype>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace seqsplit {

// True for a member's ID, and for the NAME of a worker node.
inline bool IsNodeName(std::string_view text) {
  constexpr size_t kMaxLength = 63;
  return !text.empty() && text.size() <= kMaxLength &&
         std::ranges::all_of(text, [](unsigned char character) {
           return std::isalnum(character) || std::string_view("-_.").contains(character);
         });
}

inline bool IsWorkerId(std::string_view node_id) { return node_id.contains('@'); }

// A suffix that `name` already has is replaced.
inline std::string BuildWorkerId(std::string_view name, std::string_view key_fingerprint) {
  constexpr size_t kSuffixByteCount = 6;
  return std::string(name.substr(0, name.find('@'))) + '@' +
         EncodeHex(key_fingerprint.substr(0, kSuffixByteCount));
}

}  // namespace seqsplit
