// `seqsplit sync` makes a matter equal to a directory, once or after each change.

#include <algorithm>
#include <thread>

#include "cli/sync_pass.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

// A node converts two uploads at a time, while it stores a third.
constexpr size_t kJobCountPerNode = 3;
constexpr size_t kMaxJobCount = 16;
constexpr std::chrono::seconds kMinScanInterval(2);
constexpr int kIdleTimeFactor = 10;  // The pause between scans, as a multiple of a scan's time.
constexpr std::chrono::seconds kConnectTimeout(30);

// A pass that left something undone is repeated after a delay that doubles up to this one.
constexpr std::chrono::seconds kMaxRetryDelay(30);
// Repairs changes on the matter's side, such as a file that a colleague has deleted.
constexpr std::chrono::minutes kIdlePassInterval(5);

// Returns only for a failure that no retry ends, such as the removal from the matter.
Status WatchDirectory(const fs::path& directory, DirectorySync& sync) {
  Result<DirectoryScan> previous_scan = MakeError(ErrorCode::kIoFailure, "no scan has run");
  Clock::time_point pass_time;
  Clock::duration retry_delay{};
  std::string reported_failure;
  while (true) {
    const Clock::time_point start_time = Clock::now();
    Result<DirectoryScan> scan = ScanDirectory(directory);
    const Clock::time_point end_time = Clock::now();
    Result<PassResult> outcome = scan ? Result<PassResult>() : std::unexpected(scan.error());
    const bool has_changed = !scan || !previous_scan || *scan != *previous_scan;
    // Only a file that is equal in two scans with an interval between them is complete.
    if (scan && previous_scan && end_time >= pass_time) {
      outcome = sync.RunPass(*previous_scan);
      const bool is_final = outcome && outcome->is_final;
      retry_delay =
          is_final ? Clock::duration()
                   : std::min<Clock::duration>(2 * retry_delay + kMinScanInterval, kMaxRetryDelay);
      pass_time = Clock::now() + (is_final ? kIdlePassInterval : retry_delay);
      if (outcome) reported_failure.clear();
    }
    if (has_changed) pass_time = {};
    previous_scan = std::move(scan);
    if (!outcome) {
      const auto& [code, message] = outcome.error();
      if (code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
          code == ErrorCode::kNotFound)
        return std::unexpected(outcome.error());
      if (std::exchange(reported_failure, message) != message)
        fmt::print(stderr, "seqsplit: retrying: {}\n", message);
    }
    std::this_thread::sleep_for(
        std::max<Clock::duration>(kMinScanInterval, kIdleTimeFactor * (end_time - start_time)));
  }
}

Status RunSync(SyncOptions options, ClusterEndpoints endpoints) {
  options.directory = (fs::absolute(options.directory) / "").lexically_normal().parent_path();
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryScan scan, ScanDirectory(options.directory));
  SEQSPLIT_ASSIGN_OR_RETURN(endpoints.urls, ListFailoverUrls(endpoints, kConnectTimeout));
  SEQSPLIT_ASSIGN_OR_RETURN(const json person,
                            RetryRequest(endpoints, {.path = "/v1/me"}, kConnectTimeout));
  options.person_id = person.value("person_id", "");
  MatterClient client(endpoints);
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_new,
                            client.OpenMatter(ReplaceInvalidUtf8(options.matter_name)));
  if (is_new) fmt::print("Created the matter {}\n", options.matter_name);
  DirectorySync sync(options, client,
                     std::min(kJobCountPerNode * endpoints.urls.size(), kMaxJobCount));
  if (options.watches) return WatchDirectory(options.directory, sync);
  SEQSPLIT_ASSIGN_OR_RETURN(const PassResult result, sync.RunPass(scan));
  if (result.failure_count > 0) {
    return MakeError(ErrorCode::kIoFailure, "{} of {} files were not stored", result.failure_count,
                     scan.size());
  }
  if (result.is_final) return {};
  return MakeError(ErrorCode::kConflict,
                   "the directory or the matter changed during the sync; run it again");
}

CommandAction DefineSyncCommand(CLI::App& parser) {
  const auto options = std::make_shared<SyncOptions>();
  const auto reject_empty = [](const std::string& value) {
    return value.empty() ? "must not be empty" : "";
  };
  parser.add_option("DIRECTORY", options->directory, "The documents, also in subdirectories")
      ->required()
      ->check(reject_empty);
  parser
      .add_option("--matter", options->matter_name,
                  "The matter's name or ID; a new name creates one")
      ->required()
      ->check(reject_empty);
  parser.add_flag("--watch", options->watches, "Keep running, and sync each change");
  parser.add_flag("--prune", options->prunes,
                  "Also delete the files of missing and emptied subdirectories");
  parser.add_option("--encoding", options->text_encoding,
                    "The encoding of text files; default: UTF-8");
  return BindToCluster(parser, [options](const ClusterEndpoints& endpoints) {
    // A watcher can start before the cluster, as after a power failure. Each attempt takes at
    // least kConnectTimeout.
    Status status = RunSync(*options, endpoints);
    while (options->watches && !status && status.error().code == ErrorCode::kUnavailable)
      status = RunSync(*options, endpoints);
    return status;
  });
}

const CommandRegistration kSyncCommand({"sync",
                                        "Upload a directory into a matter, and keep it up to date",
                                        DefineSyncCommand});

}  // namespace
}  // namespace seqsplit
