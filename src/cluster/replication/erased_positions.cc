#include "cluster/replication/erased_positions.h"

#include <xxhash.h>

namespace seqsplit {
namespace {

uint64_t HashRecord(const std::string& principal, const std::string& response_id) {
  return XXH3_64bits_withSeed(response_id.data(), response_id.size(),
                              XXH3_64bits(principal.data(), principal.size()));
}

}  // namespace

void ErasedPositions::AddRecord(const wire::RecordMetadata& record) {
  const uint64_t hash = HashRecord(record.principal(), record.response_id());
  if (record.is_temporary() || !unix_ms_by_hash_.emplace(hash, record.created_unix_ms()).second)
    return;
  hashes_.push_back(hash);
  if (hashes_.size() <= kMaxRecordCount) return;
  unix_ms_by_hash_.erase(hashes_.front());
  hashes_.pop_front();
}

std::optional<int64_t> ErasedPositions::FindCreationTime(const std::string& principal,
                                                         const std::string& response_id) const {
  const auto found = unix_ms_by_hash_.find(HashRecord(principal, response_id));
  return found == unix_ms_by_hash_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace seqsplit
