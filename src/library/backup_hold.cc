#include "library/backup_hold.h"

#include <sstream>

#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"

namespace seqsplit {
namespace {

// Has the cluster time of the hold's expiry, a space, and that from which it has been
// uninterrupted.
constexpr const char* kHoldKey = "library_log/backup_hold";
constexpr int64_t kMinHoldMinutes = 10;
constexpr int64_t kMaxHoldMinutes = 15;
constexpr int64_t kMinuteMs = 60'000;
// Two backups can start a hold at once. One that follows an expiry starts kMinHoldMinutes later.
constexpr int64_t kMaxStartDelayMs = 5 * kMinuteMs;

}  // namespace

Status RenewBackupHold(ClusterClient& client, bool is_first_page,
                       std::optional<int64_t> first_page_time_ms) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client.RunCall<RegistryRead>(ReadRegistryCall{kHoldKey}));
  const std::string value = FindExactValue(read.entries, kHoldKey);
  int64_t expiry_time_ms = 0;
  int64_t start_time_ms = 0;
  std::istringstream(value) >> expiry_time_ms >> start_time_ms;
  const int64_t remaining_ms = expiry_time_ms - read.cluster_time_ms;
  // Without an entry, nodes of release 0.3.0 have sent the earlier pages.
  if (!is_first_page && !value.empty()) {
    if (remaining_ms <= 0 ||
        (first_page_time_ms && start_time_ms - kMaxStartDelayMs > *first_page_time_ms)) {
      return MakeError(ErrorCode::kConflict,
                       "The backup read no page for over {} minutes, so it could lack files that "
                       "were replaced meanwhile. Start it again.",
                       kMinHoldMinutes);
    }
    if (remaining_ms >= kMinHoldMinutes * kMinuteMs) return {};
  }
  if (remaining_ms <= 0) start_time_ms = read.cluster_time_ms;
  const Result<ChangeApplied> applied = client.RunCall<ChangeApplied>(WriteRegistryCall{
      kHoldKey,
      fmt::format("{} {}", read.cluster_time_ms + kMaxHoldMinutes * kMinuteMs, start_time_ms)});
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

std::string FormatDeferredMarkerKey(const std::string& owner_id, const std::string& blob_id) {
  return FormatConversationKey(owner_id + std::string(kDeferredMarkerPrincipalSuffix),
                               HashConversation(blob_id));
}

}  // namespace seqsplit
