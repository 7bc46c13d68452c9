#include <fcntl.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/file.h"
#include "base/posix_file.h"
#include "cluster/predecessors.h"
#include "cluster/replication/replica.h"
#include "node/administration.h"
#include "node/storage/state_file.h"
#include "restore/merge_source.h"
#include "restore/store_salvage.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// Opening a store replays its log and migrates its schema, so only a copy is opened.
Status CopyStoreFiles(const fs::path& source_directory, const fs::path& destination_directory) {
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(destination_directory));
  for (const char* name : kStoreFileNames) {
    if (!PathExists(source_directory / name)) continue;
    std::error_code error;
    if (fs::copy_file(source_directory / name, destination_directory / name, error)) {
      fs::permissions(destination_directory / name, fs::perms::owner_read | fs::perms::owner_write,
                      error);
    }
    if (error) {
      return MakeError(ErrorCode::kIoFailure, "cannot copy {} to {}: {}", name,
                       destination_directory.string(), error.message());
    }
  }
  return {};
}

void AppendPredecessorEntries(const wire::NodeState& state, SourceDescription& description) {
  // The nodes of `seqsplit up` share a file in their parent directory.
  Result<std::string> secret = ReadFile(description.path / "secret");
  if (!secret) secret = ReadFile(description.path.parent_path() / "secret");
  std::vector<std::string> secrets =
      BuildPeerTrust(boost::trim_copy(secret.value_or("")), state).secrets;
  for (const wire::CatalogEntry& entry : description.entries) {
    if (HasSecret(entry) && entry.key().starts_with(kSecretKeyPrefix))
      secrets.push_back(entry.value());
  }
  std::erase(secrets, "");
  std::ranges::move(
      BuildPredecessorEntries(description.configuration.identity().cluster_id(), secrets),
      std::back_inserter(description.entries));
}

class DirectorySource final : public MergeSource {
 public:
  DirectorySource(fs::path path, fs::path temporary_directory)
      : path_(std::move(path)), temporary_directory_(std::move(temporary_directory)) {}

  Result<SourceDescription> ScanContents(const SummaryHandler& handle_summary) override {
    SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile directory,
                              PosixFile::Open(path_, O_RDONLY | O_DIRECTORY));
    // Some network file systems cannot lock a directory, and no node runs on those.
    if (!directory.TryLock() && errno == EWOULDBLOCK) {
      return MakeError(ErrorCode::kConflict,
                       "another process uses {}; stop that node, or use `seqsplit backup`",
                       path_.string());
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const wire::NodeState state, ReadNodeState(path_));
    SourceDescription description{.path = path_,
                                  .file_directory = path_,
                                  .model_name = state.model().name(),
                                  .weight_bit_count = state.model().weight_bit_count()};
    // A --lend-only node has no store.
    if (std::ranges::none_of(kStoreFileNames,
                             [&](const char* name) { return PathExists(path_ / name); })) {
      return description;
    }
    description.node_id = state.node_id();
    if (const Status status = ScanStore(handle_summary, description); !status)
      return MakeError(status.error().code, "{}: {}", path_.string(), status.error().message);
    AppendPredecessorEntries(state, description);
    return description;
  }

  Status VisitRecords(const RecordFilter& is_selected, const RecordHandler& visit) override {
    for (const auto& [response_id, token_count] : intact_copies_) {
      if (!is_selected(response_id, token_count)) continue;
      SEQSPLIT_ASSIGN_OR_RETURN(wire::RecordCopy record, ReadRecord(response_id));
      SEQSPLIT_RETURN_IF_ERROR(visit(std::move(record)));
    }
    return {};
  }

 private:
  Result<StoreSnapshot> OpenStore(const fs::path& directory) {
    SEQSPLIT_ASSIGN_OR_RETURN(store_, RecordStore::Open(directory));
    SEQSPLIT_RETURN_IF_ERROR(store_->CheckIntegrity());
    StoreSnapshot snapshot = store_->LoadSnapshot();
    if (snapshot.failure) return std::unexpected(*snapshot.failure);
    return snapshot;
  }

  Result<StoreSnapshot> OpenCopy(SourceDescription& description) {
    std::error_code error;
    if (fs::file_size(path_ / "records.db", error) == 0 || error)
      return MakeError(ErrorCode::kDataCorrupt, "records.db is empty or missing");
    const fs::path copy_directory = temporary_directory_ / "copy";
    SEQSPLIT_RETURN_IF_ERROR(CopyStoreFiles(path_, copy_directory));
    Result<StoreSnapshot> snapshot = OpenStore(copy_directory);
    if (snapshot || snapshot.error().code != ErrorCode::kDataCorrupt) return snapshot;
    description.damage_descriptions.push_back(snapshot.error().message);
    store_.reset();
    const fs::path salvage_directory = temporary_directory_ / "salvaged";
    SEQSPLIT_RETURN_IF_ERROR(SalvageStore(copy_directory, salvage_directory));
    return OpenStore(salvage_directory);
  }

  Status ScanStore(const SummaryHandler& handle_summary, SourceDescription& description) {
    SEQSPLIT_ASSIGN_OR_RETURN(StoreSnapshot snapshot, OpenCopy(description));
    description.configuration = snapshot.state.voter().configuration();
    description.cluster_time_ms = snapshot.state.cluster_time_ms();
    description.latest_unix_ms = snapshot.state.latest_unix_ms();
    description.entries = std::move(snapshot.catalog);
    for (wire::CatalogEntry& entry : description.entries) NormalizeStoredEntry(entry);
    for (const wire::RecordSummary& summary : snapshot.records) {
      const std::string& response_id = summary.metadata().response_id();
      if (summary.is_released()) {
        handle_summary(summary.metadata(), nullptr, ProvesCommit(summary));
      } else if (const Result<wire::RecordCopy> record = ReadRecord(response_id)) {
        intact_copies_.emplace_back(response_id, record->tokens_size());
        handle_summary(summary.metadata(), &*record, /*is_committed=*/true);
      } else if (record.error().code == ErrorCode::kDataCorrupt) {
        description.damage_descriptions.push_back(
            fmt::format("the copy of {} is damaged", response_id));
        handle_summary(summary.metadata(), nullptr, /*is_committed=*/true);
      } else {
        return std::unexpected(record.error());
      }
    }
    // The destination's indexes grow fastest in the order of their keys.
    std::ranges::sort(intact_copies_);
    return {};
  }

  Result<wire::RecordCopy> ReadRecord(const std::string& response_id) {
    const StoreCommand command{.operation = ReadStoredRecord{response_id}};
    StoreEvent event = std::move(store_->ExecuteBatch({&command, 1}).front());
    SEQSPLIT_RETURN_IF_ERROR(event.status);
    if (event.copy) return *std::move(event.copy);
    return MakeError(ErrorCode::kDataCorrupt, "the copy of {} is missing", response_id);
  }

  const fs::path path_;
  const fs::path temporary_directory_;
  std::unique_ptr<RecordStore> store_;
  std::vector<std::pair<std::string, int>> intact_copies_;  // Response IDs and token counts.
};

}  // namespace

std::unique_ptr<MergeSource> CreateDirectorySource(fs::path path, fs::path temporary_directory) {
  return std::make_unique<DirectorySource>(std::move(path), std::move(temporary_directory));
}

}  // namespace seqsplit
