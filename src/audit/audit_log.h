#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <unordered_set>

#include "audit/audit_query.h"
#include "audit/audit_reserve.h"
#include "audit/audit_spool.h"

namespace seqsplit {

// Something that a node did without a request.
struct AuditEvent {
  std::string action;
  std::string target_id;
  std::string target_name;
  std::string details_json;
};

// One node's access to the cluster's audit log; see docs/internals/audit-log.md. Its threads also
// log joins and restores, pack batches into segments, and save the usage totals. Thread-safe.
class AuditLog {
 public:
  // Completes an entry before it is written. It can block.
  using NameResolver = std::function<void(AuditEntry&)>;

  // `service` must outlive this object.
  AuditLog(ClusterService& service, NodeId node_id, std::string release,
           const std::filesystem::path& data_directory);
  ~AuditLog();

  // Returns an entry of this node, with the current time.
  AuditEntry CreateEntry(std::string action) const;
  ClusterClient& GetClient() { return client_; }

  // These two put the entry into the spool without waiting for a disk, and a thread writes it.
  void Append(const AuditEvent& event);
  void QueueEntry(AuditEntry entry, NameResolver resolve_names);

  // Saves the usage totals, and returns true while entries are queued. A node that stops polls it.
  bool ContinueFlush();

  // Returns false if an entry that differs only in its ID and time was passed in the last 10
  // minutes.
  bool RegisterRead(const AuditEntry& entry);

  // Blocks. It omits entries that are older than the retention period.
  Result<AuditPage> ReadPage(AuditQuery query);

 private:
  using Clock = std::chrono::steady_clock;

  struct UnconfirmedBatch {
    WriteAuditCall call;
    std::future<ClientEvent> event;  // Invalid if `call` is not running.
    std::filesystem::path spool_path;
    Clock::time_point start_time = Clock::now();
    bool is_reserved = false;  // It has been passed to `reserve_`, or was recovered from that.
  };

  std::deque<UnconfirmedBatch> BuildRecoveredBatches();
  // Repeats the writes that failed, and removes the others' spool files.
  Status ConfirmBatches();
  void WriteQueuedEntries(const std::stop_token& stop_token);
  // Copies the batches that stay unconfirmed into `reserve_`, and erases it once none remains.
  void MaintainReserve(const std::stop_token& stop_token);
  void AppendToReserve(std::span<const std::string> batches);
  void RunMaintenance(const std::stop_token& stop_token);
  AuditEntry CreateEventEntry(const AuditEvent& event) const;
  Status LogClusterEvents(const AuditRead& logged_events);
  Status PackDueBatches();
  Result<int64_t> ReadClusterTimeMs();
  int64_t GetRetentionMs() const;
  void WaitForInterval(const std::stop_token& stop_token, Clock::duration interval);

  ClusterService& service_;
  ClusterClient client_;
  const NodeId node_id_;
  const std::string release_;
  std::atomic<size_t> unwritten_count_ = 0;
  std::atomic<int64_t> cluster_time_ms_ = INT64_MAX;  // As in AuditEntry.
  std::mutex mutex_;
  AuditSpool spool_;
  // These two belong to `reserve_thread_`, so that no other thread waits for the disk.
  AuditReserve reserve_;
  bool has_reserve_failed_ = false;
  std::condition_variable_any condition_;
  std::vector<std::pair<AuditEntry, NameResolver>> queue_;
  std::deque<UnconfirmedBatch> unconfirmed_batches_;  // Oldest first.
  std::unordered_set<size_t> recent_read_hashes_;
  std::deque<std::pair<Clock::time_point, size_t>> recent_reads_;  // Oldest first.
  std::jthread writer_thread_;
  std::jthread maintenance_thread_;
  std::jthread reserve_thread_;
};

}  // namespace seqsplit
