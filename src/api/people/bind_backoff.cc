#include "api/people/bind_backoff.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cluster/directory_key.h"

namespace seqsplit {

Status BindBackoff::CheckIsOver(const DirectoryConfiguration& configuration,
                                int64_t unix_ms) const {
  constexpr double kGrowthFactor = 8;
  constexpr double kMaxDelayS = 86'400;
  const double delay_s = std::min(
      configuration.sync_interval_s * std::pow(kGrowthFactor, rejection_count), kMaxDelayS);
  // The clock of the node that wrote the time can be ahead.
  const double remaining_s = delay_s - std::abs(unix_ms - last_rejection_unix_ms) / 1000.0;
  if (rejection_count == 0 || remaining_s <= 0) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "The directory rejects bind_dn {:?} or its password. To avoid a lockout, the next "
      "attempt is in {:.0f} s; `seqsplit directory set` makes one at once.",
      configuration.bind_dn, std::ceil(remaining_s));
}

Result<BindBackoff> ReadBindBackoff(ClusterClient& client) {
  return client.QueryRegistry([](const RegistryReader& read_registry) -> Result<BindBackoff> {
    BindBackoff backoff;
    std::istringstream(ReadExactValue(read_registry, kBindBackoffKey)) >> backoff.rejection_count >>
        backoff.last_rejection_unix_ms;
    return backoff;
  });
}

void WriteBindBackoff(ClusterClient& client, const DirectoryConfiguration& configuration,
                      const BindBackoff& backoff) {
  const auto build_change = [backoff, value = FormatDirectoryConfiguration(configuration).dump()](
                                const RegistryReader& read_registry) -> Result<RegistryChange> {
    if (ReadExactValue(read_registry, kDirectoryConfigurationKey) != value)
      return MakeError(ErrorCode::kConflict, "The directory's configuration was replaced.");
    RegistryChange change{.is_ordered = true};
    change.writes.push_back({kBindBackoffKey, fmt::format("{} {}", backoff.rejection_count,
                                                          backoff.last_rejection_unix_ms)});
    return change;
  };
  std::ignore = client.ChangeRegistry(nullptr, build_change);
}

}  // namespace seqsplit
