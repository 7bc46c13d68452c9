#include "node/storage/store_setup.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "cluster/catalog/offline_changes.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// The migration to schema 4 creates records.db-keys. These commands run as root, and the node does
// not. SQLite sets the owner of the write-ahead log itself.
Status CopyOwnerToKeyFile(const fs::path& data_directory) {
  const fs::path key_path = data_directory / "records.db-keys";
  if (geteuid() != 0 || !PathExists(key_path)) return {};
  struct stat status{};
  if (stat((data_directory / "records.db").c_str(), &status) != 0 ||
      lchown(key_path.c_str(), status.st_uid, status.st_gid) != 0) {
    return MakeSystemError("set the owner of", key_path);
  }
  return {};
}

struct LoadedStore {
  static Result<LoadedStore> Open(const fs::path& data_directory, bool must_exist) {
    if (must_exist && !fs::exists(data_directory / "records.db")) {
      return MakeError(ErrorCode::kNotFound, "{} has no records.db", data_directory.string());
    }
    SEQSPLIT_ASSIGN_OR_RETURN(std::unique_ptr<RecordStore> store,
                              RecordStore::Open(data_directory));
    SEQSPLIT_RETURN_IF_ERROR(CopyOwnerToKeyFile(data_directory));
    StoreSnapshot snapshot = store->LoadSnapshot();
    if (snapshot.failure) return std::unexpected(*snapshot.failure);
    return LoadedStore{std::move(store), std::move(snapshot.state)};
  }

  Status SaveState() const {
    const StoreCommand command{.operation = SaveStoreState{state}};
    return store->ExecuteBatch({&command, 1}).front().status;
  }

  std::unique_ptr<RecordStore> store;
  wire::StoreState state;
};

}  // namespace

Status CreateCluster(const fs::path& data_directory, const NodeId& node,
                     const std::string& machine_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(LoadedStore store,
                            LoadedStore::Open(data_directory, /*must_exist=*/false));
  if (store.state.version() != 0) {
    return MakeError(ErrorCode::kConflict, "{} has the records.db of an existing cluster",
                     data_directory.string());
  }
  store.state = BuildFounderState(node, machine_id, GenerateRandomNumber() | 1);
  return store.SaveState();
}

uint64_t ReadClusterId(const fs::path& data_directory) {
  const Result<LoadedStore> store = LoadedStore::Open(data_directory, /*must_exist=*/true);
  return store ? store->state.voter().configuration().identity().cluster_id() : 0;
}

}  // namespace seqsplit
