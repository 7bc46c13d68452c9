#include "node/storage/store_origin.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>

#include "base/file.h"
#include "base/posix_file.h"
#include "cluster/catalog/offline_changes.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// Returns an empty string if `path` does not exist. Some file systems keep no creation time.
std::string ReadFileIdentity(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_INO, &status) != 0) return "";
  return (status.stx_mask & STATX_BTIME) != 0
             ? fmt::format("{}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec)
             : fmt::format("inode {}", status.stx_ino);
}

Status SaveOriginIds(RecordStore& store, wire::StoreState& state,
                     std::initializer_list<std::string> origin_ids) {
  state.mutable_voter()->mutable_origin_ids()->Assign(origin_ids.begin(), origin_ids.end());
  const StoreCommand command{.operation = SaveStoreState{state}};
  return store.ExecuteBatch({&command, 1}).front().status;
}

// After a crash or a failure at any step, the store has the identity of the file at `path`.
Status ReplaceOriginFile(RecordStore& store, wire::StoreState& state, const fs::path& path) {
  const fs::path next_path = path.string() + "-next";
  // The contents differ at each start, so that a copying tool does not skip the file.
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(next_path, fmt::format("{}\n", state.version())));
  const std::string next_id = ReadFileIdentity(next_path);
  SEQSPLIT_RETURN_IF_ERROR(SaveOriginIds(store, state, {ReadFileIdentity(path), next_id}));
  if (std::rename(next_path.c_str(), path.c_str()) != 0) return MakeSystemError("replace", path);
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile directory,
                            PosixFile::Open(path.parent_path(), O_RDONLY | O_DIRECTORY));
  SEQSPLIT_RETURN_IF_ERROR(directory.Sync());
  return SaveOriginIds(store, state, {next_id});
}

}  // namespace

StoreSnapshot LoadSnapshotAndCheckOrigin(RecordStore& store, const fs::path& data_directory) {
  StoreSnapshot snapshot = store.LoadSnapshot();
  if (snapshot.failure) return snapshot;
  const fs::path path = data_directory / "records.db-origin";
  const std::string origin_id = ReadFileIdentity(path);
  const auto& saved_ids = snapshot.state.voter().origin_ids();
  // Earlier releases have neither the file nor an ID.
  const bool is_copy =
      saved_ids.empty() ? !origin_id.empty() : std::ranges::count(saved_ids, origin_id) == 0;
  if (is_copy && snapshot.state.disk_id() != 0) {
    spdlog::warn(
        "{} is a copy, so it can be older than what this node acknowledged. It catches up before "
        "it votes",
        (data_directory / "records.db").string());
    MarkStoreAsCopy(snapshot.state);
  }
  if (const Status status = ReplaceOriginFile(store, snapshot.state, path); !status)
    spdlog::error("{}", status.error().message);
  return snapshot;
}

}  // namespace seqsplit
