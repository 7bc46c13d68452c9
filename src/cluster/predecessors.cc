#include "cluster/predecessors.h"

#include <fmt/format.h>

#include <charconv>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {

std::string ComputeSuccessorToken(std::string_view secret) {
  return EncodeHex(ComputeSha256(fmt::format("seqsplit successor {}", secret)));
}

std::vector<wire::CatalogEntry> BuildPredecessorEntries(uint64_t cluster_id,
                                                        const std::vector<std::string>& secrets) {
  std::vector<wire::CatalogEntry> entries;
  for (const std::string& secret : secrets) {
    wire::CatalogEntry& entry = entries.emplace_back();
    entry.set_kind(wire::CatalogEntry::REGISTRY);
    entry.set_value(ComputeSuccessorToken(secret));
    entry.set_key(fmt::format("{}{:016x}/{:.16}", kPredecessorKeyPrefix, cluster_id,
                              EncodeHex(ComputeSha256(entry.value()))));
  }
  return entries;
}

std::map<uint64_t, std::vector<std::string>> ParsePredecessorTokens(
    const std::vector<std::pair<std::string, std::string>>& entries) {
  std::map<uint64_t, std::vector<std::string>> tokens;
  for (const auto& [key, token] : entries) {
    uint64_t cluster_id = 0;
    std::from_chars(key.data() + kPredecessorKeyPrefix.size(), key.data() + key.size(), cluster_id,
                    16);
    tokens[cluster_id].push_back(token);
  }
  return tokens;
}

}  // namespace seqsplit
