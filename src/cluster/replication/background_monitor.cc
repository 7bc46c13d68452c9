#include "cluster/replication/background_monitor.h"

#include <algorithm>

namespace seqsplit {
namespace {

// The interval doubles while no token arrives, as in a long prefill or after a permanent failure.
constexpr Duration kMinPollInterval = std::chrono::seconds(3);
constexpr Duration kMaxPollInterval = std::chrono::hours(1);

}  // namespace

void BackgroundMonitor::HandleTick(bool can_continue) {
  replica_.DropCancelledBackgroundIds();
  const std::set<std::string>& response_ids = replica_.GetUnfinishedBackgroundIds();
  std::erase_if(progress_by_response_id_,
                [&](const auto& entry) { return !response_ids.contains(entry.first); });
  for (const std::string& response_id : response_ids) {
    Progress& progress = progress_by_response_id_[response_id];
    const wire::RecordSummary summary = replica_.GetRecords().GetSummary(response_id);
    const int token_count = summary.token_count();
    if (std::exchange(progress.token_count, token_count) != token_count ||
        context_.catalog.IsRevoked(summary.metadata().principal()) ||
        replica_.GetUndecidedIds().contains(response_id)) {
      SchedulePoll(progress, kMinPollInterval);
    } else if (can_continue && context_.core.now >= progress.poll_time) {
      SchedulePoll(progress, std::min(2 * progress.poll_interval, kMaxPollInterval));
      open_records_.AddEvent(BackgroundRecordPolled{response_id});
      can_continue = false;
    }
  }
}

// The jitter keeps the replicas from starting the response at the same time.
void BackgroundMonitor::SchedulePoll(Progress& progress, Duration interval) {
  progress.poll_interval = interval;
  progress.poll_time = context_.core.now + interval + context_.DrawDuration(interval);
}

}  // namespace seqsplit
