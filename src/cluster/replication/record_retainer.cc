#include "cluster/replication/record_retainer.h"

#include "cluster/replication/broadcast.h"

namespace seqsplit {
namespace {

constexpr std::chrono::milliseconds kRenewalInterval(2000);

}  // namespace

void RecordRetainer::Start(CallId call_id, const RetainRecordCall& call) {
  RenewRecord(records_[call_id] = {call.response_id});
}

void RecordRetainer::HandleTick() {
  for (auto& [call_id, record] : records_) {
    if (context_.core.now >= record.renewal_time) RenewRecord(record);
  }
}

void RecordRetainer::RenewRecord(RetainedRecord& record) {
  record.renewal_time = context_.core.now + kRenewalInterval;
  // A store without a copy rejects a write that has no header.
  wire::ReplicationMessage message;
  wire::WriteRequest& request = *message.mutable_write_request();
  request.set_response_id(record.response_id);
  request.set_is_restoration(true);
  wire::ActivityTime& activity = *request.mutable_copy()->mutable_metadata()->mutable_activity();
  activity.set_cluster_time_ms(context_.clock.GetTimeMs() + kRenewalInterval.count());
  activity.set_unix_ms(context_.core.unix_ms + kRenewalInterval.count());
  const Broadcast renewal(context_, Broadcast::Audience::kStorageNodes, std::move(message));
}

}  // namespace seqsplit
