#include "cluster/replication/record_retainer.h"

#include "cluster/replication/broadcast.h"

namespace seqsplit {
namespace {

constexpr std::chrono::milliseconds kRenewalInterval(2000);

}  // namespace

void RecordRetainer::Start(CallId call_id, const RetainRecordCall& call) {
  records_[call_id] = {call.response_id, BroadcastRenewal(context_, call.response_id)};
}

void RecordRetainer::HandleTick() {
  for (auto& [call_id, record] : records_) {
    if (context_.core.now >= record.renewal_time)
      record.renewal_time = BroadcastRenewal(context_, record.response_id);
  }
}

Instant BroadcastRenewal(ReplicationContext& context, const std::string& response_id) {
  // A store without a copy rejects a write that has no header.
  wire::ReplicationMessage message;
  wire::WriteRequest& request = *message.mutable_write_request();
  request.set_response_id(response_id);
  request.set_is_restoration(true);
  wire::ActivityTime& activity = *request.mutable_copy()->mutable_metadata()->mutable_activity();
  activity.set_cluster_time_ms(context.clock.GetTimeMs() + kRenewalInterval.count());
  activity.set_unix_ms(context.core.unix_ms + kRenewalInterval.count());
  const Broadcast renewal(context, Broadcast::Audience::kStorageNodes, std::move(message));
  return context.core.now + kRenewalInterval;
}

}  // namespace seqsplit
