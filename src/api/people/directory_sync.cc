#include "api/people/directory_sync.h"

#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/credential_cleanup.h"
#include "api/people/directory_service.h"
#include "api/routes/route.h"
#include "audit/audit_log.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

// Each completed sync writes a random number here.
constexpr const char* kSyncMarkerKey = "directory/sync_marker";
constexpr std::chrono::seconds kPollInterval(1);
constexpr std::chrono::minutes kCleanupInterval(10);
constexpr size_t kMaxBatchSize = 50;

std::vector<AuditEntry> CreateAuditEntries(const ApiServices& services,
                                           std::span<const AccountState> changes) {
  std::vector<AuditEntry> entries;
  if (!services.settings.audit_log) return entries;
  for (const AccountState& state : changes) {
    AuditEntry& entry = entries.emplace_back(services.settings.audit_log->CreateEntry(
        state.MaySignIn() ? "person.update" : "person.disable"));
    entry.set_target_id(state.key.id);
    entry.set_target_name(state.key.name);
    if (!state.account || !state.MaySignIn()) continue;
    entry.set_details_json(
        SerializeJson({{"name", state.account->display_name},
                       {"username", state.account->username},
                       {"admin", state.account->access == AccountAccess::kAdmin}}));
  }
  return entries;
}

void StartAuditWrite(const ApiServices& services, const std::vector<AuditEntry>& entries) {
  if (entries.empty()) return;
  services.cluster.StartCall(WriteAuditCall{{BuildAuditBatch(entries)}}, [](const ClientEvent&) {});
}

// `known_marker` is the value that this node last read or wrote.
Awaitable<ApiStatus> SyncAccounts(ApiServices& services,
                                  const DirectoryConfiguration& configuration,
                                  std::string& known_marker) {
  const ClientCall read = ReadRegistryCall{kSyncMarkerKey};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await CallCluster<RegistryRead>(services.cluster, read));
  const std::string marker = registry.entries.empty() ? "" : registry.entries.front().second;
  if (std::exchange(known_marker, marker) != marker) co_return ApiStatus();
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const AccountChanges result,
                               co_await services.directory->ReadAccountChanges(configuration));
  if (!result.withheld_revocations.empty()) {
    spdlog::warn("{} of {} directory accounts are absent or in no group; see `seqsplit doctor`",
                 result.withheld_revocations.size(), result.account_count);
  }
  const ApiStatus status = co_await ApplyAccountChanges(services, result.changes);
  if (!status) co_return status;
  // Without a new marker, other nodes repeat the sync.
  if (!result.problems.empty())
    co_return MakeError(ErrorCode::kUnavailable, "{}", *result.problems.begin());
  known_marker = std::to_string(GenerateRandomNumber());
  const ClientCall write = WriteRegistryCall{kSyncMarkerKey, known_marker};
  // After a failure, other nodes repeat the sync.
  std::ignore = co_await CallCluster<ChangeApplied>(services.cluster, write);
  co_return ApiStatus();
}

}  // namespace

Awaitable<ApiStatus> ApplyAccountChanges(ApiServices& services,
                                         std::span<const AccountState> changes) {
  while (!changes.empty()) {
    const auto batch = changes.first(std::min(changes.size(), kMaxBatchSize));
    changes = changes.subspan(batch.size());
    const auto build_change =
        [states = std::vector(batch.begin(), batch.end())](const RegistryReader& read_registry) {
          RegistryChange change = BuildAccountChanges(read_registry, states);
          change.is_ordered = true;
          return change;
        };
    const ClientCall call = ChangeRegistryCall{.build_change = build_change};
    // As for a request, the entries precede the change, and are written again with its outcome.
    std::vector<AuditEntry> entries = CreateAuditEntries(services, batch);
    StartAuditWrite(services, entries);
    const auto applied = co_await CallCluster<ChangeApplied>(services.cluster, call);
    if (!applied) co_return std::unexpected(applied.error());
    for (AuditEntry& entry : entries) entry.set_outcome(AuditEntry::SUCCEEDED);
    StartAuditWrite(services, entries);
  }
  co_return ApiStatus();
}

Awaitable<void> RunDirectorySync(ApiServices& services) {
  using Clock = std::chrono::steady_clock;
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  std::optional<Clock::time_point> last_sync_time;
  Clock::time_point cleanup_time;
  std::string known_marker;
  SessionObservations session_observations;
  while (true) {
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
    if (Clock::now() >= cleanup_time) {
      const ApiStatus status = co_await ErasePurgedCredentials(services.cluster);
      if (status) cleanup_time = Clock::now() + kCleanupInterval;
    }
    const auto configuration =
        co_await services.directory->ReadConfiguration(/*requires_lease=*/false);
    if (!configuration) continue;
    const std::chrono::seconds interval(configuration->sync_interval_s);
    if (last_sync_time && Clock::now() < *last_sync_time + interval) continue;
    // A node that was cut off must not apply a configuration that has been replaced since.
    const auto current_configuration = co_await services.directory->ReadConfiguration();
    if (!current_configuration) continue;
    last_sync_time = Clock::now();
    // After a failure, the next interval repeats it.
    std::ignore = co_await EraseExpiredSessions(services.cluster, session_observations);
    const ApiStatus status = co_await SyncAccounts(services, *current_configuration, known_marker);
    if (!status) spdlog::warn("the directory sync failed: {}", status.error().message);
  }
}

}  // namespace seqsplit
