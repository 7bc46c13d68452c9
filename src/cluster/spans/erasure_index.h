#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Finds the context erasures that apply to a wire::SpanOwner or wire::SpanFileUse.
class ErasureIndex {
 public:
  explicit ErasureIndex(std::span<const wire::ContextErasure> erasures) {
    for (const wire::ContextErasure& erasure : erasures) {
      const auto update_time = [&](int64_t& unix_ms) {
        unix_ms = std::max(unix_ms, erasure.unix_ms());
      };
      update_time(response_times_[erasure.response_id()]);
      for (const std::string& key : erasure.document_keys()) update_time(document_times_[key]);
      if (!erasure.stored_document_key().empty())
        update_time(stored_document_times_[erasure.principal()][erasure.stored_document_key()]);
    }
  }

  // Returns the unix_ms of the latest one, or nothing if none applies.
  std::optional<int64_t> FindLatestTime(const auto& owner) const {
    std::optional<int64_t> latest = std::max(FindTime(response_times_, owner.response_id()),
                                             FindTime(document_times_, owner.document_key()));
    // The last prefix keys can be context tags; see BuildTagErasure.
    for (const std::string& key : owner.prefix_keys()) {
      if (key.size() > owner.document_key().size())
        latest = std::max(latest, FindTime(response_times_, key));
    }
    const auto stored = stored_document_times_.find(owner.principal());
    if (stored == stored_document_times_.end()) return latest;
    for (const std::string& key : owner.prefix_keys())
      latest = std::max(latest, FindTime(stored->second, key));
    // An owner without prefix keys can start with any of its person's documents.
    if (owner.prefix_keys().empty()) {
      for (const auto& [key, unix_ms] : stored->second) latest = std::max(latest, {unix_ms});
    }
    return latest;
  }

 private:
  using TimeMap = std::map<std::string, int64_t>;

  static std::optional<int64_t> FindTime(const TimeMap& times, const std::string& key) {
    const auto found = times.find(key);
    return found == times.end() ? std::nullopt : std::optional(found->second);
  }

  TimeMap response_times_;
  TimeMap document_times_;
  std::map<std::string, TimeMap> stored_document_times_;  // By principal.
};

}  // namespace seqsplit
