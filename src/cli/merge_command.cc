#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cli/cluster_client.h"
#include "cli/cluster_restore.h"
#include "cli/command.h"
#include "node/storage/state_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kTemporaryNamePrefix = "seqsplit-merge-";
constexpr size_t kRandomByteCount = 8;
constexpr std::chrono::minutes kBatchTimeout(5);
constexpr std::chrono::seconds kVocabularyTimeout(10);
constexpr std::chrono::seconds kRetryTimeout(30);
constexpr std::chrono::milliseconds kRetryDelay(500);

bool IsTemporaryName(const std::string& name) {
  const std::string_view prefix = kTemporaryNamePrefix;
  return name.starts_with(prefix) && name.size() == prefix.size() + 2 * kRandomByteCount &&
         DecodeHex(name.substr(prefix.size()));
}

// Returns an unused path, and erases the copies that this user's interrupted merges have left. An
// empty directory can be that of a merge which has yet to lock it.
fs::path PrepareTemporaryPath() {
  const char* variable = std::getenv("TMPDIR");
  const fs::path parent = variable != nullptr ? variable : "/var/tmp";  // /tmp can be in memory.
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(parent, ignored)) {
    struct stat attributes{};
    if (IsTemporaryName(path.filename()) && lstat(path.c_str(), &attributes) == 0 &&
        S_ISDIR(attributes.st_mode) && attributes.st_uid == geteuid() &&
        !fs::is_empty(path, ignored) && DirectoryLock::Acquire(path)) {
      EraseTemporaryDirectory(path);
    }
  }
  return parent / (kTemporaryNamePrefix + EncodeHex(GenerateRandomBytes(kRandomByteCount)));
}

// A batch is idempotent, so it is repeated after a node's failure.
Result<json> SendBatch(const ClusterEndpoints& endpoints, const wire::MergeBatch& batch) {
  JsonRequest request{"POST", "/v1/admin/merge", nullptr, kBatchTimeout, batch.SerializeAsString()};
  Result<json> reply = RequestJson(endpoints, request);
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  while (!reply && reply.error().code == ErrorCode::kUnavailable &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kRetryDelay);
    reply = RequestJson(endpoints, request);
  }
  // The nodes copy vocabularies only every few seconds, and the one that replied can fail earlier.
  if (reply && !batch.vocabulary_files().empty()) {
    request.timeout = kVocabularyTimeout;
    for (const std::string& url : endpoints.urls)
      std::ignore = RequestJson({{url}, endpoints.api_key, endpoints.ca_file}, request);
  }
  return reply;
}

Status MergeIntoCluster(const RestoreOptions& options, const ClusterEndpoints& endpoints) {
  SEQSPLIT_RETURN_IF_ERROR(ReadClusterStatus(endpoints));
  const fs::path temporary_directory = PrepareTemporaryPath();
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::Acquire(temporary_directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<MergeInputs> inputs,
                            options.OpenInputs(temporary_directory));
  // An archive has the copy of each file that was moved before its markers were read.
  const bool has_directory = std::ranges::any_of(
      inputs->GetInputs(), [](const auto& input) { return !input.description.is_archive; });
  int record_count = 0;
  BatchMerged total;
  std::set<std::string> kept_ids;  // Of the records of blobs that outlast an ambiguous marker.
  SEQSPLIT_RETURN_IF_ERROR(inputs->VisitBatches([&](wire::MergeBatch batch) -> Status {
    auto& entries = *batch.mutable_entries();
    const auto is_kept = [&](const auto& entry) { return kept_ids.contains(entry.key()); };
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_kept), entries.end());
    SEQSPLIT_ASSIGN_OR_RETURN(const json reply, SendBatch(endpoints, batch));
    kept_ids.merge(reply.value("kept_record_ids", std::set<std::string>()));
    const auto omitted_ids = reply.value("omitted_record_ids", std::vector<std::string>());
    for (const std::string& id : omitted_ids) inputs->ReportOmittedRecord(id);
    for (const std::string& warning : reply.value("warnings", std::vector<std::string>()))
      inputs->ReportWarning(warning);
    if (has_directory) {
      for (const std::string& warning :
           reply.value("erased_file_warnings", std::vector<std::string>()))
        inputs->ReportWarning(warning);
    }
    record_count += batch.records_size() - static_cast<int>(omitted_ids.size());
    total.written_count += reply.value("written_count", 0);
    total.erased_count += reply.value("erased_count", 0);
    total.conflict_count += reply.value("conflict_count", 0);
    return {};
  }));
  fmt::print(
      "Merged the deletions, the revocations and {} records: {} are new or longer, and {} are "
      "deleted or expired.\n",
      record_count, total.written_count, total.erased_count);
  if (total.conflict_count > 0) {
    fmt::print("{} records have other tokens in the cluster, which keeps its own.\n",
               total.conflict_count);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const json keys, RequestJson(endpoints, {.path = "/v1/admin/keys"}));
  for (const json& key : keys.value("data", json::array())) {
    if (!key.value("is_disabled", false)) continue;
    fmt::print("The key of {:?} is disabled until `seqsplit keys confirm {}`.\n",
               key.value("name", ""), key.value("id", ""));
  }
  return {};
}

CommandAction DefineMerge(CLI::App& parser) {
  const auto options = std::make_shared<RestoreOptions>();
  options->AddOptions(parser, "paths")->required();
  return BindToCluster(parser, [options](const ClusterEndpoints& endpoints) {
    return MergeIntoCluster(*options, endpoints);
  });
}

const CommandRegistration kMergeCommand(
    {"merge", "Add an archive's or a stopped node's data to the running cluster", DefineMerge});

}  // namespace
}  // namespace seqsplit
