#pragma once

#include <deque>
#include <map>
#include <optional>

#include "cluster/failure_detector.h"
#include "cluster/worker_nodes/worker_filter.h"

namespace seqsplit {

// A parent's state for one worker node, from the worker's first heartbeat until either end has
// been silent for kAttachmentTimeout. The worker holds no job or span from another attachment.
class WorkerAttachment {
 public:
  WorkerAttachment(SessionContext& context, const FailureDetector& failure_detector, NodeId worker);

  // False if the worker has ended this attachment, so that `heartbeat` starts another.
  bool IsContinuedBy(const wire::WorkerHeartbeat& heartbeat) const;
  void HandleHeartbeat(const wire::WorkerHeartbeat& heartbeat);
  // Reports that any other message, or a part of one, has arrived.
  void NoteActivity();
  void ExcludeOwnPause();

  // Messages to or from the worker may have been lost.
  void ReportLoss() {
    ++reset_count_;
    RequestHeartbeat();
  }
  // The worker awaits chunks from the storage node `source`, so it needs a connection to it.
  void UseSource(const NodeId& source);
  void RequestHeartbeat() { is_heartbeat_due_ = true; }
  // Returns the heartbeat that is due, without the fields that describe the cluster.
  std::optional<wire::ParentHeartbeat> TakeHeartbeat();
  // True if the worker lacks the member list with this hash, or selects standbys from its reports.
  bool NeedsMembers(uint64_t member_list_hash) const;

  // Returns the worker's status if it has changed, if a refresh is due, or if `is_forced`.
  std::optional<wire::NodeStatus> TakeStatus(bool is_excluded, bool is_forced);

  // True once the worker has erased what it had from earlier attachments.
  bool IsConfirmed() const { return heartbeat_.attachment_id() == id_; }
  bool IsAudible() const { return failure_detector_.IsAudible(activity_); }
  bool HasExpired() const;
  WorkerFilter& GetFilter() { return filter_; }
  uint64_t GetAuditedTaskCount() const { return audited_task_count_; }
  void CountAuditedTask() { ++audited_task_count_; }

 private:
  SessionContext& context_;
  const FailureDetector& failure_detector_;
  const NodeId worker_;
  const uint64_t id_;
  WorkerFilter filter_;
  FailureDetector::PeerActivity activity_;
  wire::WorkerHeartbeat heartbeat_;
  Instant heartbeat_time_;
  bool is_heartbeat_due_ = false;
  uint64_t reset_count_ = 0;
  uint64_t erasure_count_ = 0;
  std::deque<std::string> unacknowledged_erasures_;
  std::map<NodeId, Instant> source_use_times_;
  uint64_t audited_task_count_ = 0;
  wire::NodeStatus published_status_;
  Instant publication_time_;
};

}  // namespace seqsplit
