#include "audit/audit_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kBatchInterval(100);
// The remaining entries of a batch get no names, so a slow lookup cannot make the queue grow.
constexpr milliseconds kNameResolutionTimeout(500);
constexpr milliseconds kMaintenanceInterval(1000);
// Normally, a batch is confirmed within kMaintenanceInterval.
constexpr milliseconds kReserveDelay(2000);
constexpr int kMaintenanceCountPerSave = 5;
constexpr std::chrono::seconds kPackingRetryInterval(30);
constexpr std::chrono::minutes kRepeatedReadPeriod(10);
constexpr size_t kMaxRecentReadCount = 65'536;
constexpr int64_t kMaxBatchAgeMs = std::chrono::hours(6) / milliseconds(1);
constexpr int64_t kMinSegmentCountPerRetention = 64;

std::string GetEncodedEntries(const WriteAuditCall& call) {
  return call.writes.front().value.value_or("");
}

}  // namespace

AuditLog::AuditLog(ClusterService& service, NodeId node_id, std::string release,
                   const std::filesystem::path& data_directory)
    : service_(service),
      client_(service),
      node_id_(std::move(node_id)),
      release_(std::move(release)),
      spool_(data_directory),
      reserve_(data_directory),
      unconfirmed_batches_(BuildRecoveredBatches()),
      writer_thread_(std::bind_front(&AuditLog::WriteQueuedEntries, this)),
      maintenance_thread_(std::bind_front(&AuditLog::RunMaintenance, this)),
      reserve_thread_(std::bind_front(&AuditLog::MaintainReserve, this)) {}

AuditLog::~AuditLog() {
  client_.StopCalls();
  for (std::jthread* thread : {&maintenance_thread_, &writer_thread_, &reserve_thread_})
    *thread = {};
  std::vector<std::string> batches;
  for (UnconfirmedBatch& batch : unconfirmed_batches_) {
    const bool has_event =
        batch.event.valid() && batch.event.wait_for(milliseconds(0)) == std::future_status::ready;
    if (!has_event || !client_.WaitForEvent(std::move(batch.event)))
      batches.push_back(GetEncodedEntries(batch.call));
  }
  AppendToReserve(batches);
}

AuditEntry AuditLog::CreateEntry(std::string action) const {
  AuditEntry entry = CreateAuditEntry(std::move(action), node_id_);
  entry.set_cluster_time_ms(cluster_time_ms_);
  return entry;
}

AuditEntry AuditLog::CreateEventEntry(const AuditEvent& event) const {
  AuditEntry entry = CreateEntry(event.action);
  entry.set_outcome(AuditEntry::SUCCEEDED);
  entry.set_target_id(event.target_id);
  entry.set_target_name(event.target_name);
  entry.set_details_json(event.details_json);
  return entry;
}

void AuditLog::Append(const AuditEvent& event) { QueueEntry(CreateEventEntry(event), nullptr); }

void AuditLog::QueueEntry(AuditEntry entry, NameResolver resolve_names) {
  const std::lock_guard lock(mutex_);
  spool_.Append(entry);
  queue_.emplace_back(std::move(entry), std::move(resolve_names));
  ++unwritten_count_;
  condition_.notify_all();
}

bool AuditLog::ContinueFlush() {
  client_.StartCall(SaveUsageCall{});
  return unwritten_count_ > 0;
}

bool AuditLog::RegisterRead(const AuditEntry& entry) {
  AuditEntry fields = entry;
  fields.clear_id();
  fields.clear_unix_ms();
  fields.clear_cluster_time_ms();
  const size_t hash = std::hash<std::string>()(fields.SerializeAsString());
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  while (recent_reads_.size() >= kMaxRecentReadCount ||
         (!recent_reads_.empty() && now >= recent_reads_.front().first + kRepeatedReadPeriod)) {
    recent_read_hashes_.erase(recent_reads_.front().second);
    recent_reads_.pop_front();
  }
  if (!recent_read_hashes_.insert(hash).second) return false;
  recent_reads_.emplace_back(now, hash);
  return true;
}

Result<AuditPage> AuditLog::ReadPage(AuditQuery query) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t cluster_time_ms, ReadClusterTimeMs());
  query.expiry_unix_ms = ReadAuditClockMs() - GetRetentionMs();
  query.expiry_cluster_time_ms = cluster_time_ms - GetRetentionMs();
  SEQSPLIT_ASSIGN_OR_RETURN(const AuditPartList list, ListAuditParts(client_, query.since_unix_ms));
  return SelectAuditEntries(list, query);
}

std::deque<AuditLog::UnconfirmedBatch> AuditLog::BuildRecoveredBatches() {
  std::deque<UnconfirmedBatch> batches;
  for (const std::vector<AuditEntry>& entries : reserve_.TakeRecoveredBatches())
    batches.push_back({.call = {{BuildAuditBatch(entries)}}, .is_reserved = true});
  for (const auto& [path, entries] : spool_.RecoverFiles())
    batches.push_back({.call = {{BuildAuditBatch(entries)}}, .spool_path = path});
  return batches;
}

Status AuditLog::ConfirmBatches() {
  std::unique_lock lock(mutex_);
  for (size_t count = unconfirmed_batches_.size(); count > 0; --count) {
    UnconfirmedBatch& batch = unconfirmed_batches_.front();  // Other threads only append.
    lock.unlock();
    if (!batch.event.valid()) batch.event = client_.StartCall(batch.call);
    SEQSPLIT_RETURN_IF_ERROR(client_.WaitForEvent(std::move(batch.event)));
    std::error_code ignored_error;
    std::filesystem::remove(batch.spool_path, ignored_error);
    lock.lock();
    unconfirmed_batches_.pop_front();
  }
  return {};
}

void AuditLog::WriteQueuedEntries(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [&] { return !queue_.empty(); })) return;
    auto queued_entries = std::exchange(queue_, {});
    std::filesystem::path spool_path = spool_.FinishFile();
    lock.unlock();
    const Clock::time_point deadline = Clock::now() + kNameResolutionTimeout;
    std::vector<AuditEntry> entries;
    for (auto& [entry, resolve_names] : queued_entries) {
      if (resolve_names && Clock::now() < deadline) resolve_names(entry);
      entries.push_back(std::move(entry));
    }
    // After a failure, the batch stays in this node's catalog, and the peers pull it from there.
    WriteAuditCall call{{BuildAuditBatch(entries)}};
    std::future<ClientEvent> event = client_.StartCall(call);
    lock.lock();
    unconfirmed_batches_.push_back({std::move(call), std::move(event), std::move(spool_path)});
    lock.unlock();
    unwritten_count_ -= entries.size();
    WaitForInterval(stop_token, kBatchInterval);
  }
}

void AuditLog::MaintainReserve(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); WaitForInterval(stop_token, kMaintenanceInterval)) {
    std::ignore = reserve_.AllocateFile();
    std::vector<std::string> batches;
    std::unique_lock lock(mutex_);
    const bool is_obsolete =
        std::ranges::none_of(unconfirmed_batches_, &UnconfirmedBatch::is_reserved);
    const Clock::time_point due_time = Clock::now() - kReserveDelay;
    for (UnconfirmedBatch& batch : unconfirmed_batches_) {
      if (batch.start_time <= due_time && !std::exchange(batch.is_reserved, true))
        batches.push_back(GetEncodedEntries(batch.call));
    }
    lock.unlock();
    if (is_obsolete) std::ignore = reserve_.EraseBatches();  // The next iteration repeats it.
    AppendToReserve(batches);
  }
}

void AuditLog::AppendToReserve(std::span<const std::string> batches) {
  if (batches.empty()) return;
  const Status status = reserve_.AppendBatches(batches);
  if (!std::exchange(has_reserve_failed_, !status) && !status) {
    spdlog::warn("a reboot can lose the audit entries that no majority has confirmed: {}",
                 status.error().message);
  }
}

void AuditLog::RunMaintenance(const std::stop_token& stop_token) {
  bool has_logged_start = false;
  Clock::time_point next_packing_time;
  for (int64_t count = 0; !stop_token.stop_requested();
       ++count, WaitForInterval(stop_token, kMaintenanceInterval)) {
    const bool is_save_due = count % kMaintenanceCountPerSave == 0;
    if (is_save_due) client_.StartCall(SaveUsageCall{});
    const Result<AuditRead> logged_events =
        client_.RunCall<AuditRead>(ReadAuditCall{kLoggedEventKeyPrefix});
    if (!logged_events) continue;
    cluster_time_ms_ = ReadClusterTimeMs().value_or(cluster_time_ms_);
    if (logged_events->is_first_storage_node) std::ignore = LogClusterEvents(*logged_events);
    if (!std::exchange(has_logged_start, true)) {
      Append({.action = "node.start",
              .target_id = node_id_,
              .details_json = nlohmann::json{{"release", release_}}.dump()});
    }
    std::ignore = ConfirmBatches();
    if (!logged_events->is_first_storage_node || Clock::now() < next_packing_time) continue;
    if (const Status status = PackDueBatches(); !status) {
      spdlog::debug("the audit log's batches stay in the catalog: {}", status.error().message);
      next_packing_time = Clock::now() + kPackingRetryInterval;
    }
  }
}

Status AuditLog::LogClusterEvents(const AuditRead& logged_events) {
  WriteAuditCall call;
  std::vector<AuditEntry> entries;
  const auto add_event = [&](const std::string& name, const AuditEvent& event) {
    const std::string key = kLoggedEventKeyPrefix + name;
    if (std::ranges::binary_search(logged_events.entries, key, {},
                                   &RegistryEntries::value_type::first))
      return;
    call.writes.push_back({key, ""});
    entries.push_back(CreateEventEntry(event));
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead restores,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kRestoreKeyPrefix}));
  if (!restores.entries.empty())
    add_event(restores.entries.back().first, {.action = "backup.restore"});
  for (const NodeId& node : logged_events.member_nodes)
    add_event("node/" + node, {.action = "node.join", .target_id = node});
  if (entries.empty()) return {};
  call.writes.push_back(BuildAuditBatch(entries));
  client_.StartCall(std::move(call));
  return {};
}

Status AuditLog::PackDueBatches() {
  SEQSPLIT_ASSIGN_OR_RETURN(const AuditRead staged,
                            client_.RunCall<AuditRead>(ReadAuditCall{kAuditBatchKeyPrefix}));
  const int64_t due_unix_ms =
      ReadAuditClockMs() -
      std::min(kMaxBatchAgeMs, GetRetentionMs() / kMinSegmentCountPerRetention);
  return PackAuditBatches(client_, staged, due_unix_ms);
}

Result<int64_t> AuditLog::ReadClusterTimeMs() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kRestoreKeyPrefix}));
  return read.cluster_time_ms;
}

int64_t AuditLog::GetRetentionMs() const {
  const double day_count = service_.GetSettings()->audit_retention_days;
  if (day_count == 0) return INT64_MAX;
  return std::chrono::round<milliseconds>(day_count * std::chrono::days(1)).count();
}

void AuditLog::WaitForInterval(const std::stop_token& stop_token, Clock::duration interval) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, stop_token, interval, [] { return false; });
}

}  // namespace seqsplit
