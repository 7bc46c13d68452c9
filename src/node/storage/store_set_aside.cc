#include "node/storage/store_set_aside.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "base/file.h"
#include "base/posix_file.h"
#include "cluster/catalog/offline_changes.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRootName = "set-aside";
constexpr const char* kPendingName = ".pending";
constexpr const char* kReasonFileName = "reason.txt";
// Has RejoinRequest::identity. It is written last, so it marks a complete request.
constexpr const char* kIdentityFileName = "next-identity";
// A failing disk would otherwise fill with corrupt stores.
constexpr size_t kMaxCorruptStoreCount = 3;

Status MoveStoreFiles(const fs::path& source_directory, const fs::path& target_directory) {
  for (const char* suffix : {"", "-wal", "-shm", "-journal", "-keys", "-origin"}) {
    const std::string name = fmt::format("records.db{}", suffix);
    if (!PathExists(source_directory / name)) continue;
    if (PathExists(target_directory / name)) {
      return MakeError(ErrorCode::kConflict,
                       "{} and {} both have {}; move the latter directory elsewhere",
                       source_directory.string(), target_directory.string(), name);
    }
    SEQSPLIT_RETURN_IF_ERROR(RenamePath(source_directory / name, target_directory / name));
  }
  SEQSPLIT_RETURN_IF_ERROR(SyncParentDirectory(target_directory / "records.db"));
  return SyncParentDirectory(source_directory / "records.db");
}

fs::path SelectUnusedPath(const fs::path& root) {
  for (std::time_t time = std::time(nullptr);; ++time) {
    fs::path path = root / fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));
    if (!PathExists(path)) return path;
  }
}

}  // namespace

std::vector<fs::path> ListSetAsideStores(const fs::path& data_directory) {
  std::vector<fs::path> directories;
  std::error_code error;
  for (fs::directory_iterator entry(data_directory / kRootName, error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().filename() != kPendingName && PathExists(entry->path() / "records.db"))
      directories.push_back(entry->path());
  }
  std::ranges::sort(directories);
  return directories;
}

std::string ReadSetAsideReason(const fs::path& directory) {
  const std::string text = ReadFile(directory / kReasonFileName).value_or("");
  return text.substr(0, text.find('\n'));
}

Status PrepareSetAside(const fs::path& data_directory, const RejoinRequest& request) {
  const fs::path root = data_directory / kRootName;
  if (request.is_store_corrupt &&
      ListSetAsideStores(data_directory).size() >= kMaxCorruptStoreCount) {
    return MakeError(ErrorCode::kConflict, "{} has {} stores already; replace the disk",
                     root.string(), kMaxCorruptStoreCount);
  }
  const fs::path pending = root / kPendingName;
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(pending));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(pending / kReasonFileName, request.reason + '\n'));
  if (const Result<std::string> state = ReadFile(data_directory / "state"))
    SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(pending / "state", *state));
  return WriteFileAtomically(pending / kIdentityFileName, request.identity.SerializeAsString());
}

Status FinishSetAside(const fs::path& data_directory) {
  const fs::path pending = data_directory / kRootName / kPendingName;
  if (!PathExists(pending / kIdentityFileName)) return {};
  wire::ClusterIdentity identity;
  if (!identity.ParseFromString(ReadFile(pending / kIdentityFileName).value_or("")))
    identity.Clear();
  SEQSPLIT_RETURN_IF_ERROR(MoveStoreFiles(data_directory, pending));
  const fs::path directory = SelectUnusedPath(pending.parent_path());
  SEQSPLIT_RETURN_IF_ERROR(RenamePath(pending, directory));
  SEQSPLIT_RETURN_IF_ERROR(SyncParentDirectory(directory));
  spdlog::warn("the store is set aside in {}, and this node rejoins with an empty one: {}",
               directory.string(), ReadSetAsideReason(directory));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<RecordStore> store,
                            RecordStore::Open(data_directory));
  // If this fails, the node takes the identity of the first member that it hears.
  const StoreCommand command{.operation = SaveStoreState{BuildRejoiningState(identity)}};
  store->ExecuteBatch({&command, 1});
  return {};
}

}  // namespace seqsplit
