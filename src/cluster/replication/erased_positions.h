#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// The list positions of the copies that this process has erased most recently, so that a list can
// continue after a record that was deleted or has expired.
class ErasedPositions {
 public:
  static constexpr size_t kMaxRecordCount = 50'000;

  void AddRecord(const wire::RecordMetadata& record);

  // Returns nothing for another principal's record.
  std::optional<int64_t> FindCreationTime(const std::string& principal,
                                          const std::string& response_id) const;

 private:
  std::map<uint64_t, int64_t> unix_ms_by_hash_;  // The hash is of the principal and the ID.
  std::deque<uint64_t> hashes_;                  // Oldest first.
};

}  // namespace seqsplit
