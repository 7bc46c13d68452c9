#include "cluster/worker_nodes/worker_attachment.h"

#include <tuple>
#include <utility>

#include "cluster/worker_nodes/worker_directory.h"

namespace seqsplit {
namespace {

// A connection to a source is closed after this long without a subscription.
constexpr Duration kSourceLifetime = std::chrono::seconds(30);

// A change of the other fields, which are estimates, can wait for the next refresh.
auto GetLoadFields(const wire::NodeReport& report) {
  return std::tuple(report.prefill_backlog_us(), report.yielding_backlog_us() > 0,
                    report.generating_session_count(), report.memory_reserved_bytes());
}

}  // namespace

WorkerAttachment::WorkerAttachment(SessionContext& context, const FailureDetector& failure_detector,
                                   NodeId worker)
    : context_(context),
      failure_detector_(failure_detector),
      worker_(std::move(worker)),
      id_(context.CreateId()),
      filter_(context) {}

bool WorkerAttachment::IsContinuedBy(const wire::WorkerHeartbeat& heartbeat) const {
  return !IsConfirmed() || heartbeat.attachment_id() == id_;
}

void WorkerAttachment::HandleHeartbeat(const wire::WorkerHeartbeat& heartbeat) {
  heartbeat_ = heartbeat;
  heartbeat_time_ = context_.GetTime();
  failure_detector_.RecordMessage(activity_);
  RequestHeartbeat();
  while (IsConfirmed() && !unacknowledged_erasures_.empty() &&
         erasure_count_ - unacknowledged_erasures_.size() < heartbeat.erasure_count()) {
    unacknowledged_erasures_.pop_front();
  }
}

void WorkerAttachment::NoteActivity() {
  if (IsAudible()) failure_detector_.RecordMessage(activity_);
}

void WorkerAttachment::ExcludeOwnPause() { failure_detector_.ExcludeOwnPause(activity_); }

void WorkerAttachment::UseSource(const NodeId& source) {
  is_heartbeat_due_ |= source_use_times_.insert_or_assign(source, context_.GetTime()).second;
}

std::optional<wire::ParentHeartbeat> WorkerAttachment::TakeHeartbeat() {
  for (std::string& response_id : filter_.TakeErasedResponseIds()) {
    unacknowledged_erasures_.push_back(std::move(response_id));
    ++erasure_count_;
    RequestHeartbeat();
  }
  if (!std::exchange(is_heartbeat_due_, false)) return std::nullopt;
  const Instant now = context_.GetTime();
  wire::ParentHeartbeat heartbeat;
  heartbeat.set_attachment_id(id_);
  heartbeat.set_echoed_sent_us(heartbeat_.sent_us());
  heartbeat.set_echo_delay_us((now - heartbeat_time_).count());
  heartbeat.set_reset_count(reset_count_);
  heartbeat.set_erasure_count(erasure_count_);
  heartbeat.mutable_erased_response_ids()->Assign(unacknowledged_erasures_.begin(),
                                                  unacknowledged_erasures_.end());
  std::erase_if(source_use_times_,
                [&](const auto& entry) { return now - entry.second > kSourceLifetime; });
  for (const auto& [source, time] : source_use_times_) heartbeat.add_sources(source);
  return heartbeat;
}

bool WorkerAttachment::NeedsMembers(uint64_t member_list_hash) const {
  return heartbeat_.member_list_hash() != member_list_hash ||
         heartbeat_.report().generating_session_count() > 0;
}

std::optional<wire::NodeStatus> WorkerAttachment::TakeStatus(bool is_excluded, bool is_forced) {
  const bool is_reachable = IsConfirmed() && IsAudible() && !HasExpired() && !is_excluded;
  const bool is_suspected = failure_detector_.IsSuspected(activity_);
  // All of the worker's messages pass through this node, so its sessions leave before this node.
  const bool is_draining = heartbeat_.report().is_draining() || context_.GetSelf().is_draining;
  wire::NodeStatus& status = published_status_;
  if (!is_forced && status.has_report() &&
      context_.GetTime() - publication_time_ < kWorkerRefreshInterval &&
      status.is_reachable() == is_reachable && status.is_suspected() == is_suspected &&
      status.report().is_draining() == is_draining &&
      status.report().zones().source() == heartbeat_.report().zones().source() &&
      GetLoadFields(status.report()) == GetLoadFields(heartbeat_.report())) {
    return std::nullopt;
  }
  publication_time_ = context_.GetTime();
  status.set_node_id(worker_);
  status.set_machine_id(heartbeat_.machine_id());
  *status.mutable_report() = heartbeat_.report();
  status.mutable_report()->set_incarnation(id_);
  status.mutable_report()->set_is_draining(is_draining);
  status.set_is_reachable(is_reachable);
  status.set_is_suspected(is_suspected);
  status.set_round_trip_us(std::max<int64_t>(heartbeat_.round_trip_us(), 0));
  status.set_enrolment_id(heartbeat_.enrolment_id());
  status.set_release(heartbeat_.release());
  status.set_audited_task_count(audited_task_count_);
  return status;
}

bool WorkerAttachment::HasExpired() const {
  return context_.GetTime() - heartbeat_time_ > kAttachmentTimeout;
}

}  // namespace seqsplit
