#include "cluster/replication/majority_clock.h"

#include <algorithm>

namespace seqsplit {

void MajorityClock::RecordReading(const NodeId& node, int64_t unix_ms) {
  offsets_ms_[node] = unix_ms - GetMonotonicMs();
}

int64_t MajorityClock::ComputeLowerBoundMs() const {
  std::vector<Reading> readings = ListReadings();
  std::ranges::reverse(readings);
  return std::max<int64_t>(FindMajorityTime(readings), 1);
}

int64_t MajorityClock::ComputeUpperBoundMs() const { return FindMajorityTime(ListReadings()); }

int64_t MajorityClock::GetMonotonicMs() const {
  return std::chrono::floor<std::chrono::milliseconds>(core_.now.time_since_epoch()).count();
}

std::vector<MajorityClock::Reading> MajorityClock::ListReadings() const {
  std::vector<Reading> readings = {{core_.unix_ms, view_.self}};
  for (const auto& [node, offset_ms] : offsets_ms_)
    readings.emplace_back(GetMonotonicMs() + offset_ms, node);
  std::ranges::sort(readings);
  return readings;
}

int64_t MajorityClock::FindMajorityTime(const std::vector<Reading>& readings) const {
  std::set<NodeId> nodes;
  for (const auto& [unix_ms, node] : readings) {
    nodes.insert(node);
    if (storage_set_.HasQuorum(nodes)) return unix_ms;
  }
  return core_.unix_ms;
}

}  // namespace seqsplit
