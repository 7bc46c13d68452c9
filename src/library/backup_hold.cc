#include "library/backup_hold.h"

namespace seqsplit {
namespace {

constexpr const char* kHoldKey = "library_log/backup_hold";  // Has its expiry in cluster time.
constexpr int64_t kMinHoldMinutes = 10;
constexpr int64_t kMaxHoldMinutes = 15;
constexpr int64_t kMinuteMs = 60'000;

}  // namespace

Status RenewBackupHold(ClusterClient& client, bool is_first_page) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client.RunCall<RegistryRead>(ReadRegistryCall{kHoldKey}));
  const std::string expiry = FindExactValue(read.entries, kHoldKey);
  // Without an entry, nodes of release 0.3.0 have sent the earlier pages.
  if (!is_first_page && !expiry.empty()) {
    const int64_t remaining_ms = std::stoll(expiry) - read.cluster_time_ms;
    if (remaining_ms >= kMinHoldMinutes * kMinuteMs) return {};
    if (remaining_ms <= 0) {
      return MakeError(ErrorCode::kConflict,
                       "The backup read no page for over {} minutes, so it could lack files that "
                       "were replaced meanwhile. Start it again.",
                       kMinHoldMinutes);
    }
  }
  const Result<ChangeApplied> applied = client.RunCall<ChangeApplied>(WriteRegistryCall{
      kHoldKey, std::to_string(read.cluster_time_ms + kMaxHoldMinutes * kMinuteMs)});
  if (applied) return {};
  // A backup must also work while fewer than two machines can sync a change. No file can be
  // replaced then, and every later change first merges the catalogs of a majority, which have this
  // entry.
  return client.QueryRegistry([&](const RegistryReader& read_registry) -> Status {
    if (HasBackupHold(read_registry, read.cluster_time_ms + kMinHoldMinutes * kMinuteMs)) return {};
    return std::unexpected(applied.error());
  });
}

Result<bool> QueryBackupHold(ClusterClient& client) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client.RunCall<RegistryRead>(ReadRegistryCall{kHoldKey}));
  return HasBackupHold([&](const std::string&) { return read.entries; }, read.cluster_time_ms);
}

bool HasBackupHold(const RegistryReader& read_registry, int64_t cluster_time_ms) {
  const std::string expiry = ReadExactValue(read_registry, kHoldKey);
  return !expiry.empty() && cluster_time_ms < std::stoll(expiry);
}

}  // namespace seqsplit
