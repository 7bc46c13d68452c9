#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/replication/record_session.h"
#include "cluster/replication/repair_backlog.h"
#include "cluster/replication/repair_batch.h"
#include "cluster/replication/replica.h"

namespace seqsplit {

// Restores the records that this node holds to their target number of replicas.
//
// Each copy lists the stores that have the whole record, so its holder decides locally whether it
// is under-replicated, and a healthy cluster sends no repair traffic. Every holder of such a record
// schedules its repair at a random time, and the first one's LocationUpdate stops the others.
// A scan schedules only its first few hundred that way, and leaves the others to a RepairBacklog.
//
// A closed record is repaired in a RepairBatch, and any other, or after a failure, by a session.
// A repair also releases the surplus copies that it finds. A record whose locations show a surplus
// gets one while no other repair runs.
class RecordRepair {
 public:
  RecordRepair(ReplicationContext& context, Replica& replica);

  // Schedules and unschedules repairs after changes of the stores and of this node's records.
  void UpdatePendingRepairs();
  void Poll();

  // True if what this node held at `time` has had its replicas since. A record that is still open
  // has no locations to tell by, so this call schedules its repair.
  bool IsRepairedUpTo(Instant time);
  // Returns the number of repairs for which IsRepairedUpTo waits, as far as they are known.
  int CountRepairsUpTo(Instant time) const;

  int CountUnderReplicatedRecords() const;
  // False once the store `disk_id` of `node` counts as a replica and no record lacks one.
  bool HasPendingRepairs(const NodeId& node, uint64_t disk_id) const;

 private:
  struct PendingRepair {
    Instant detection_time;
    Instant due_time;
    bool is_awaited = false;    // By a store's restoration, so a writer does not postpone it.
    bool needs_lookup = false;  // A batch has tried it.
  };

  struct RunningRepair {
    std::unique_ptr<RecordSession> session;
    Instant start_time;
    int held_token_count = 0;  // By this node at `start_time`.
  };

  // Returns a scheduled repair that is due, or else one of the backlog.
  std::optional<std::string> TakeDueRepair();
  void StartDueRepairs();
  bool IsRunning(const std::string& response_id) const;
  void StartRepair(const std::string& response_id);
  void StartSurplusRepair();
  // Returns true when the repair has ended.
  bool PollRepair(const std::string& response_id, const RunningRepair& repair);
  bool PollBatch(RepairBatch& batch);
  std::set<NodeId> UpdateAbsences();
  void StartScan();
  void ContinueScan();
  bool IsUnderReplicated(const wire::RecordSummary& summary) const;
  RepairBacklog::Priority SelectPriority(const wire::RecordSummary& summary) const;
  bool IsLive(const wire::ReplicaLocation& location) const;
  // Returns the number of machines among the record's locations that are long-term replicas.
  int CountLiveReplicas(const wire::RecordSummary& summary) const;
  void EvaluateChangedRecords();
  void EvaluateSummary(const wire::RecordSummary& summary, bool was_written);
  void Unschedule(const std::string& response_id);
  void Schedule(const std::string& response_id, Duration delay, Instant detection_time);

  ReplicationContext& context_;
  Replica& replica_;
  std::map<NodeId, uint64_t> live_disk_ids_;  // Of the long-term replicas.
  int target_replica_count_ = kCommitMachineCount;
  std::map<NodeId, Instant> deferral_end_times_;  // Of the members that are not writable.
  std::set<NodeId> awaited_nodes_;                // Those of them before that time.
  // Every record is evaluated again when those or `live_disk_ids_` change. This is the latest.
  std::optional<std::string> scan_cursor_ = "";
  int scan_repair_count_ = 0;  // The under-replicated records that the scan has found.
  RepairBacklog backlog_;
  std::map<std::string, PendingRepair> pending_;
  std::set<std::string> awaiting_writer_;  // Those of `pending_` that are probably still open.
  std::set<std::pair<Instant, std::string>> queue_;  // By due time.
  std::map<std::string, RunningRepair> running_;
  size_t window_;  // The limit of `running_`.
  std::list<RepairBatch> batches_;
  size_t batch_size_;  // The limit of the next batch's records.
  size_t unpolled_input_count_ = 0;
  std::set<std::string> surplus_ids_;
  std::string surplus_cursor_;  // The latest that was started.
  Instant next_surplus_time_ = Instant::min();
};

}  // namespace seqsplit
