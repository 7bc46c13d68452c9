#include "node/storage/set_aside_erasure.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <condition_variable>
#include <future>
#include <set>

#include "node/storage/registry_redaction.h"
#include "node/storage/store_set_aside.h"
#include "store/record_key_erasure.h"
#include "store/registry_overwrite.h"

namespace seqsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinPassInterval(2);
constexpr int kIdleTimeFactor = 50;  // The pause between passes, as a multiple of a pass's time.
constexpr std::chrono::minutes kMaxPassInterval(10);
constexpr std::chrono::milliseconds kStopPollInterval(100);

}  // namespace

SetAsideErasure::SetAsideErasure(std::filesystem::path data_directory,
                                 boost::asio::io_context& event_loop, const NodeCore& core)
    : data_directory_(std::move(data_directory)),
      event_loop_(event_loop),
      core_(core),
      thread_(std::bind_front(&SetAsideErasure::RunLoop, this)) {}

template <typename Item>
Result<std::vector<bool>> SetAsideErasure::QueryCore(bool (NodeCore::*predicate)(const Item&) const,
                                                     std::vector<Item> items,
                                                     const std::stop_token& stop_token) const {
  std::packaged_task<Result<std::vector<bool>>()> task(
      [&core = core_, predicate, items = std::move(items)]() -> Result<std::vector<bool>> {
        // Until then, the empty store can lack the cluster's retention period and time.
        if (!core.HasLease()) return MakeError(ErrorCode::kUnavailable, "this node has no lease");
        std::vector<bool> flags;
        flags.reserve(items.size());
        for (const Item& item : items) flags.push_back((core.*predicate)(item));
        return flags;
      });
  std::future<Result<std::vector<bool>>> result = task.get_future();
  boost::asio::post(event_loop_, [task = std::move(task)]() mutable { task(); });
  while (result.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (stop_token.stop_requested()) return MakeError(ErrorCode::kUnavailable, "this node stops");
  }
  return result.get();
}

Status SetAsideErasure::RedactPurgedEntries(std::vector<wire::CatalogEntry>& entries,
                                            const std::stop_token& stop_token) const {
  std::vector<wire::CatalogEntry*> owned_entries;
  std::vector<std::string> owner_ids;
  for (wire::CatalogEntry& entry : entries) {
    std::string owner_id = FindEntryOwner(entry);
    if (owner_id.empty()) continue;
    owned_entries.push_back(&entry);
    owner_ids.push_back(std::move(owner_id));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<bool> flags,
                            QueryCore(&NodeCore::IsPurged, std::move(owner_ids), stop_token));
  for (size_t index = 0; index < flags.size(); ++index) {
    if (flags[index]) RedactEntry(*owned_entries[index]);
  }
  return {};
}

// The two steps read different tables, and either can be corrupt.
Status SetAsideErasure::ApplyDeletions(const std::filesystem::path& directory,
                                       const std::stop_token& stop_token) const {
  const Status key_status = EraseRecordKeys(directory, [&](auto records) {
    return QueryCore(&NodeCore::IsErasedOrExpired, std::move(records), stop_token);
  });
  const Status registry_status = OverwriteRegistryValues(
      directory, [&](auto& entries) { return RedactPurgedEntries(entries, stop_token); });
  return key_status ? registry_status : key_status;
}

void SetAsideErasure::RunLoop(const std::stop_token& stop_token) const {
  std::set<std::filesystem::path> reported_directories;
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    const Clock::time_point start_time = Clock::now();
    bool is_complete = true;
    for (const std::filesystem::path& directory : ListSetAsideStores(data_directory_)) {
      const Status status = ApplyDeletions(directory, stop_token);
      if (status) continue;
      if (status.error().code == ErrorCode::kUnavailable) {
        is_complete = false;
      } else if (reported_directories.insert(directory).second) {
        spdlog::warn("deletions cannot reach the set-aside store {}: {}", directory.string(),
                     status.error().message);
      }
    }
    const Clock::duration pass_time = is_complete ? Clock::now() - start_time : Clock::duration();
    std::unique_lock lock(mutex);
    stop_condition.wait_for(lock, stop_token,
                            std::clamp<Clock::duration>(kIdleTimeFactor * pass_time,
                                                        kMinPassInterval, kMaxPassInterval),
                            [] { return false; });
  }
}

}  // namespace seqsplit
