#include "node/storage/store_setup.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "cluster/catalog/offline_changes.h"
#include "cluster/catalog/storage_set.h"
#include "cluster/spans/span_identity.h"
#include "node/bootstrap.h"
#include "node/storage/state_file.h"
#include "store/record_store.h"
#include "store/span_store.h"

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
    const bool has_legacy_catalog =
        std::ranges::count(snapshot.catalog, wire::CatalogEntry::LEGACY_STORAGE_NODE,
                           &wire::CatalogEntry::kind) > 0;
    const bool is_empty =
        snapshot.state.ByteSizeLong() == 0 && snapshot.records.empty() && snapshot.catalog.empty();
    return LoadedStore{std::move(store), std::move(snapshot.state), has_legacy_catalog, is_empty};
  }

  Status SaveState() const {
    const StoreCommand command{.operation = SaveStoreState{state}};
    return store->ExecuteBatch({&command, 1}).front().status;
  }

  std::unique_ptr<RecordStore> store;
  wire::StoreState state;
  bool has_legacy_catalog = false;  // Written with schema 1 or 2.
  bool is_empty = false;            // Neither `init` nor a node has written to it.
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

Status PrepareLendOnlyDirectory(const fs::path& data_directory) {
  for (const char* name : {"records.db", "records.db-wal", "records.db-keys"}) {
    if (!PathExists(data_directory / name)) continue;
    return MakeError(ErrorCode::kConflict,
                     "a lend-only node keeps no records, but {} has {}. Remove this node from the "
                     "cluster, erase the directory and the configuration file, and join again",
                     data_directory.string(), name);
  }
  const SpanStore store(data_directory / "spans");
  for (const wire::SpanFileMetadata& file : store.ListSpans())
    SEQSPLIT_RETURN_IF_ERROR(store.EraseSpan(ComputeSpanName(file.identity())));
  return {};
}

uint64_t ReadClusterId(const fs::path& data_directory) {
  const Result<LoadedStore> store = LoadedStore::Open(data_directory, /*must_exist=*/true);
  return store ? store->state.voter().configuration().identity().cluster_id() : 0;
}

Result<std::vector<std::string>> MarkStoreAsBackup(const fs::path& data_directory,
                                                   bool accepts_loss) {
  SEQSPLIT_ASSIGN_OR_RETURN(LoadedStore store,
                            LoadedStore::Open(data_directory, /*must_exist=*/true));
  if (store.is_empty) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "records.db is empty; empty the data directory and copy the backup again");
  }
  if (Status status = store.store->CheckIntegrity(); !status) {
    status.error().message += "; empty the data directory and copy the backup again";
    return std::unexpected(status.error());
  }
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<std::string> damaged_ids,
                            store.store->ListDamagedRecords());
  if (!damaged_ids.empty() && !accepts_loss) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "records.db has {} damaged records, such as {}; empty the data directory and "
                     "copy the backup again, or add --accept-loss to erase these copies",
                     damaged_ids.size(), damaged_ids.front());
  }
  AnnounceBackup(store.state);
  std::vector<StoreCommand> commands{{.operation = SaveStoreState{store.state}}};
  for (const std::string& id : damaged_ids)
    commands.push_back({.operation = EraseStoredRecord{id}});
  SEQSPLIT_RETURN_IF_ERROR(store.store->ExecuteBatch(commands).back().status);
  return damaged_ids;
}

Result<std::set<NodeId>> RecoverCluster(const fs::path& data_directory,
                                        const std::set<NodeId>& lost_nodes, bool is_dry_run) {
  SEQSPLIT_ASSIGN_OR_RETURN(LoadedStore store,
                            LoadedStore::Open(data_directory, /*must_exist=*/true));
  SEQSPLIT_ASSIGN_OR_RETURN(const wire::NodeState node_state, ReadNodeState(data_directory));
  if (node_state.node_id().empty()) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "{} is missing or corrupt. Start and stop the node, and repeat the command. "
                     "If no peer runs, first set `model` in its configuration and delete `seed`",
                     (data_directory / "state").string());
  }
  SEQSPLIT_RETURN_IF_ERROR(CheckNodeIsNotRemoved(data_directory));
  wire::Configuration& configuration = *store.state.mutable_voter()->mutable_configuration();
  if (configuration.identity().cluster_id() == 0 && store.has_legacy_catalog) {
    // The upgrade lacks the nodes to choose a configuration.
    for (const wire::Member& member : node_state.members()) {
      if (member.stores_records())
        AddStorageNode(configuration, member.node_id(), member.machine_id());
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(
      StartNextEpoch(store.state, node_state.node_id(), lost_nodes, GenerateRandomNumber() | 1));
  if (!is_dry_run) SEQSPLIT_RETURN_IF_ERROR(store.SaveState());
  const auto& surviving_nodes = configuration.identity().surviving_nodes();
  return std::set<NodeId>(surviving_nodes.begin(), surviving_nodes.end());
}

}  // namespace seqsplit
