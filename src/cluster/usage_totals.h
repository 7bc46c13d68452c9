#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/client_call.h"

namespace seqsplit {

struct UsageCounts {
  UsageCounts& operator+=(const UsageCounts& other);
  bool operator==(const UsageCounts&) const = default;

  int64_t on_time_count = 0;
  int64_t late_count = 0;
  int64_t refused_count = 0;       // A retry that succeeds subtracts 1, on its own gateway.
  int64_t prompt_token_count = 0;  // Of the requests that were answered.
};

// The questions of each person. The catalog has one AUDIT entry for each person and gateway, which
// only that gateway writes. This class holds what each gateway has counted since its last write.
class UsageTotals {
 public:
  // Returns the value of the AUDIT entry with `key`, or an empty string.
  using ValueReader = std::function<std::string(const std::string& key)>;

  UsageTotals(NodeId self, ValueReader read_value)
      : self_(std::move(self)), read_value_(std::move(read_value)) {}

  void AddCounts(const NodeId& gateway, const std::string& principal, const UsageCounts& counts,
                 Instant now);

  // Drops the counts that another gateway should have written by now.
  void DropStaleCounts(Instant now);

  // Returns the writes that save this node's own counts, and clears those. It needs a lease, under
  // which the catalog has the entries that this node wrote before it lost its disk.
  std::vector<WriteRegistryCall> TakeWrites();

  // Returns {"totals", "totals_by_person"}. `saved_entries` are those under kUsageKeyPrefix.
  nlohmann::json FormatTotals(const RegistryEntries& saved_entries) const;

 private:
  struct UnsavedCounts {
    std::string saved_value;  // The counts are void once the entry has another.
    UsageCounts counts;
    Instant expiry_time;
  };

  NodeId self_;
  ValueReader read_value_;
  std::map<std::string, UsageCounts> own_counts_;     // By key.
  std::map<std::string, UnsavedCounts> peer_counts_;  // By key.
};

}  // namespace seqsplit
