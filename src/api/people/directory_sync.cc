#include "api/people/directory_sync.h"

#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/directory_service.h"
#include "api/routes/route.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

// Each completed sync writes a random number here.
constexpr const char* kSyncMarkerKey = "directory/sync_marker";
constexpr std::chrono::seconds kPollInterval(1);
constexpr size_t kMaxBatchSize = 50;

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
    const auto applied = co_await CallCluster<ChangeApplied>(services.cluster, call);
    if (!applied) co_return std::unexpected(applied.error());
    for (const AccountState& state : batch) {
      spdlog::info("the directory has {} the person {}", state.MaySignIn() ? "changed" : "disabled",
                   state.key.id);
    }
  }
  co_return ApiStatus();
}

Awaitable<void> RunDirectorySync(ApiServices& services) {
  using Clock = std::chrono::steady_clock;
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  std::optional<Clock::time_point> last_sync_time;
  std::string known_marker;
  while (true) {
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
    const auto configuration =
        co_await services.directory->ReadConfiguration(/*requires_lease=*/false);
    if (!configuration) continue;
    const std::chrono::seconds interval(configuration->sync_interval_s);
    if (last_sync_time && Clock::now() < *last_sync_time + interval) continue;
    // A node that was cut off must not apply a configuration that has been replaced since.
    const auto current_configuration = co_await services.directory->ReadConfiguration();
    if (!current_configuration) continue;
    last_sync_time = Clock::now();
    const ApiStatus status = co_await SyncAccounts(services, *current_configuration, known_marker);
    if (!status) spdlog::warn("the directory sync failed: {}", status.error().message);
  }
}

}  // namespace seqsplit
