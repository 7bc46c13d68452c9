#include "cluster/replication/location_announcer.h"

#include <algorithm>

namespace seqsplit {
namespace {

constexpr Duration kMinPassInterval = std::chrono::seconds(2);
constexpr Duration kMaxPassInterval = std::chrono::hours(1);
constexpr int kPassIntervalFactor = 3;
constexpr int kMaxRecordCountPerTick = 256;
// Also bounds the erasures of a returning node, which its commits wait for.
constexpr int kMaxMessageCountPerTick = 6;

}  // namespace

void LocationAnnouncer::HandleTick() {
  DetectStoreChange();
  if (!cursor_) {
    if (context_.core.now < next_pass_time_) return;
    pass_interval_ = std::min(pass_interval_ * kPassIntervalFactor, kMaxPassInterval);
    next_pass_time_ = context_.core.now + pass_interval_;
    cursor_ = "";
  }
  for (int record_count = 0, message_count = 0;
       record_count < kMaxRecordCountPerTick && message_count < kMaxMessageCountPerTick;
       ++record_count) {
    const std::optional<wire::RecordSummary> summary = replica_.GetRecords().FindNext(*cursor_);
    if (!summary) return cursor_.reset();
    cursor_ = summary->metadata().response_id();
    message_count += AnnounceLocations(*summary);
  }
}

void LocationAnnouncer::DetectStoreChange() {
  std::map<NodeId, ConnectionEpoch> epochs;
  for (const auto& [node, member] : context_.view.nodes) {
    if (context_.directory.IsLongTermReplica(node))
      epochs[node] = context_.messenger.GetEpoch(node);
  }
  if (epochs == epochs_) return;
  epochs_ = std::move(epochs);
  pass_interval_ = kMinPassInterval;
  next_pass_time_ = std::min(next_pass_time_, context_.core.now + kMinPassInterval);
}

int LocationAnnouncer::AnnounceLocations(const wire::RecordSummary& summary) {
  const auto& locations = summary.locations();
  const auto is_live = [&](const wire::ReplicaLocation& location) {
    return epochs_.contains(location.node()) &&
           context_.directory.GetStatus(location.node()).state().disk_id() == location.disk_id();
  };
  if (!summary.releases_copies() || locations.empty() ||
      locations[0].node() != context_.view.self || !std::ranges::all_of(locations, is_live)) {
    return 0;
  }
  wire::ReplicationMessage message;
  message.set_is_repair(true);
  wire::LocationUpdate& update = *message.mutable_location_update();
  update.set_response_id(summary.metadata().response_id());
  update.set_token_count(summary.token_count());
  *update.mutable_locations() = locations;
  update.set_generation(summary.generation());
  update.set_releases_copies(true);
  int message_count = 0;
  for (const auto& [node, epoch] : epochs_) {
    if (IsListed(locations, node)) continue;
    context_.messenger.Send(node, message);
    ++message_count;
  }
  return message_count;
}

}  // namespace seqsplit
