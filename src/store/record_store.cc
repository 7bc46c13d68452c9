#include "store/record_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <optional>

#include "base/posix_file.h"
#include "store/legacy_tables.h"
#include "store/store_tables.h"

namespace seqsplit {
namespace {

// Version 2 has the same tables, and adds token blocks and released summaries. Version 3 adds the
// voter state, purges and each record's retention period. Version 4 moves the records to encrypted
// tables; see legacy_tables.h.
constexpr int64_t kSchemaVersion = 5;
constexpr int64_t kTableSchemaVersion = 4;  // The first with the current tables.

template <typename Operation>
bool HasOperation(const StoreCommand& command) {
  return std::holds_alternative<Operation>(command.operation);
}

bool IsRead(const StoreCommand& command) {
  return HasOperation<ReadStoredRecord>(command) || HasOperation<ReadListedMetadata>(command) ||
         HasOperation<ReadSerializedCopies>(command);
}

bool ErasesRecord(const StoreCommand& command) {
  return HasOperation<EraseStoredRecord>(command) || HasOperation<ReleaseStoredRecord>(command);
}

// A registry entry can replace confidential text, such as the documents for calibration.
bool ErasesText(const StoreCommand& command) {
  if (const auto* save = std::get_if<SaveCatalogEntries>(&command.operation)) {
    return std::ranges::any_of(save->entries, [](const wire::CatalogEntry& entry) {
      return entry.kind() == wire::CatalogEntry::REGISTRY;
    });
  }
  return ErasesRecord(command);
}

// SQLite gives the write-ahead log the mode of the database file.
Status CreatePrivateFile(const std::filesystem::path& path) {
  if (!PathExists(path.parent_path())) {
    SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
    std::error_code error;
    std::filesystem::permissions(path.parent_path(), std::filesystem::perms::owner_all, error);
  }
  // O_EXCL: closing a descriptor of an open database would release its POSIX locks.
  const int descriptor = open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600);
  if (descriptor >= 0) {
    close(descriptor);
  } else if (errno != EEXIST) {
    return MakeError(ErrorCode::kIoFailure, "cannot create {}: {}", path.string(),
                     std::strerror(errno));
  }
  return {};
}

}  // namespace

struct RecordStore::State {
  explicit State(Database opened) : database(std::move(opened)), tables(database, keys) {}

  static Result<std::unique_ptr<State>> Open(const std::string& path, const std::string& key_path) {
    SEQSPLIT_ASSIGN_OR_RETURN(Database database, Database::Open(path));
    auto state = std::make_unique<State>(std::move(database));
    SEQSPLIT_RETURN_IF_ERROR(state->database.Execute("PRAGMA locking_mode = EXCLUSIVE"));
    // A backup that is copied over the directory of a crashed node leaves that node's log.
    SEQSPLIT_ASSIGN_OR_RETURN(const bool had_foreign_log, state->database.DiscardForeignLog());
    if (had_foreign_log) {
      state.reset();
      return Open(path, key_path);
    }
    SEQSPLIT_RETURN_IF_ERROR(state->database.CheckLogIsComplete());
    SEQSPLIT_ASSIGN_OR_RETURN(const int64_t version,
                              state->database.QueryInteger("PRAGMA user_version"));
    if (version > kSchemaVersion) {
      return MakeError(ErrorCode::kUnsupported,
                       "{} has schema version {}, and this release reads versions up to {}", path,
                       version, kSchemaVersion);
    }
    for (const char* sql :
         {"PRAGMA journal_mode = WAL", "PRAGMA synchronous = FULL", "PRAGMA secure_delete = ON",
          "PRAGMA temp_store = MEMORY", "PRAGMA cell_size_check = ON", "BEGIN EXCLUSIVE"}) {
      SEQSPLIT_RETURN_IF_ERROR(state->database.Execute(sql));
    }
    if (version < kTableSchemaVersion) {
      SEQSPLIT_RETURN_IF_ERROR(state->tables.Create());
      SEQSPLIT_RETURN_IF_ERROR(
          state->database.Execute(fmt::format("PRAGMA user_version = {}", kTableSchemaVersion)));
    }
    SEQSPLIT_RETURN_IF_ERROR(state->database.Execute("COMMIT"));
    // A process that was killed can leave a transaction in the log that was never synced, or erased
    // rows. The checkpoint syncs the one and removes the others before any row is acknowledged.
    state->has_erased_rows_in_log = true;
    state->EraseLog();
    SEQSPLIT_RETURN_IF_ERROR(state->tables.LoadKeys(key_path));
    SEQSPLIT_ASSIGN_OR_RETURN(state->has_erased_rows_in_log,
                              MigrateLegacyTables(state->database, state->tables));
    if (version < kSchemaVersion) {
      SEQSPLIT_RETURN_IF_ERROR(state->database.Execute("BEGIN"));
      SEQSPLIT_RETURN_IF_ERROR(state->tables.AddFirstMessageHashes());
      SEQSPLIT_RETURN_IF_ERROR(
          state->database.Execute(fmt::format("PRAGMA user_version = {}", kSchemaVersion)));
      SEQSPLIT_RETURN_IF_ERROR(state->database.Execute("COMMIT"));
    }
    state->EraseLog();
    SEQSPLIT_RETURN_IF_ERROR(state->database.ReplaceLogId());
    return state;
  }

  // The result holds no file, and fails every command.
  static std::unique_ptr<State> CreateFailed(const Error& error) {
    std::unique_ptr<State> state = Open(":memory:", /*key_path=*/"").value();
    state->permanent_failure = error;
    state->has_transient_open_failure = error.code != ErrorCode::kDataCorrupt;
    return state;
  }

  Status RunTransaction(std::span<const StoreCommand> commands, std::span<StoreEvent> events) {
    if (permanent_failure) return std::unexpected(*permanent_failure);
    SEQSPLIT_RETURN_IF_ERROR(database.ReplaceLogId());
    SEQSPLIT_RETURN_IF_ERROR(database.Execute("BEGIN"));
    for (size_t index = 0; index < commands.size(); ++index) {
      if (write_failure && HasOperation<SaveStoreState>(commands[index])) {
        events[index].status = std::unexpected(*write_failure);
        continue;
      }
      SEQSPLIT_RETURN_IF_ERROR(tables.Apply(commands[index].operation, events[index]));
    }
    return database.CommitWithLogId();
  }

  // Earlier frames of the log still hold erased rows. A failure is retried after the next batch.
  void EraseLog() {
    if (has_erased_rows_in_log && database.EraseLog()) {
      has_erased_rows_in_log = false;
    }
  }

  Database database;
  KeyFile keys;
  StoreTables tables;
  std::optional<Error> permanent_failure;  // Fails every command.
  std::optional<Error> write_failure;      // Of a transaction since the last successful probe.
  bool has_erased_rows_in_log = false;
  bool has_transient_open_failure = false;
};

RecordStore::RecordStore(std::unique_ptr<State> state) : state_(std::move(state)) {}

// SQLite unlinks the log when it closes, which would leave its rows in free blocks.
RecordStore::~RecordStore() {
  state_->has_erased_rows_in_log = true;
  state_->EraseLog();
}

Result<std::unique_ptr<RecordStore>> RecordStore::Open(
    const std::filesystem::path& data_directory) {
  const std::filesystem::path path = std::filesystem::absolute(data_directory) / "records.db";
  const Status created = CreatePrivateFile(path);
  Result<std::unique_ptr<State>> state = created
                                             ? State::Open(path.string(), path.string() + "-keys")
                                             : std::unexpected(created.error());
  if (state) return std::unique_ptr<RecordStore>(new RecordStore(*std::move(state)));
  if (state.error().code == ErrorCode::kConflict || state.error().code == ErrorCode::kUnsupported) {
    return std::unexpected(state.error());
  }
  return std::unique_ptr<RecordStore>(new RecordStore(State::CreateFailed(state.error())));
}

std::unique_ptr<RecordStore> RecordStore::OpenInMemory() {
  return std::unique_ptr<RecordStore>(
      new RecordStore(State::Open(":memory:", /*key_path=*/"").value()));
}

bool RecordStore::HasTransientOpenFailure() const { return state_->has_transient_open_failure; }

Result<std::unique_ptr<RecordStore>> RecordStore::CopyToMemory() {
  std::unique_ptr<RecordStore> copy = OpenInMemory();
  SEQSPLIT_RETURN_IF_ERROR(copy->state_->database.CopyFrom(state_->database));
  copy->state_->keys.CopyFrom(state_->keys);
  return copy;
}

StoreSnapshot RecordStore::LoadSnapshot() {
  if (state_->permanent_failure) return {.failure = state_->permanent_failure};
  Result<StoreSnapshot> snapshot = state_->tables.LoadSnapshot();
  if (snapshot) return *std::move(snapshot);
  // The caller starts from an empty snapshot, so its writes would replace newer rows.
  state_ = State::CreateFailed(snapshot.error());
  return {.failure = snapshot.error()};
}

std::vector<StoreEvent> RecordStore::ExecuteBatch(std::span<const StoreCommand> commands) {
  std::vector<StoreEvent> events(commands.size());
  const Status status = state_->RunTransaction(commands, events);
  if (state_->database.IsInTransaction() && !state_->database.Execute("ROLLBACK")) {
    state_->permanent_failure = status.error();
  }
  state_->tables.FinishTransaction(/*is_committed=*/status.has_value());
  if (!status) {
    state_->write_failure = status.error();
  } else if (std::ranges::any_of(commands, HasOperation<ProbeStore>)) {
    state_->write_failure.reset();
  }
  for (size_t index = 0; index < commands.size(); ++index) {
    StoreEvent& event = events[index];
    if (!status) {
      event = {.status = status};
      if (IsRead(commands[index]) && !state_->permanent_failure) {
        event.status = state_->tables.Apply(commands[index].operation, event);
      }
      const auto* erase = std::get_if<EraseStoredRecord>(&commands[index].operation);
      if (erase != nullptr && !state_->permanent_failure)
        state_->tables.EraseKey(erase->response_id);
    }
    event.command_id = commands[index].command_id;
  }
  if (const Status synced = state_->keys.Sync(); !synced) {
    for (size_t index = 0; index < commands.size(); ++index) {
      if (ErasesRecord(commands[index]) || HasOperation<ProbeStore>(commands[index]))
        events[index].status = synced;
    }
  }
  state_->has_erased_rows_in_log |= std::ranges::any_of(commands, ErasesText);
  state_->EraseLog();
  return events;
}

Status RecordStore::CheckIntegrity() {
  if (state_->permanent_failure) return std::unexpected(*state_->permanent_failure);
  return state_->database.Execute(
      "PRAGMA integrity_check(1)", {}, [](const DatabaseRow& row) -> Status {
        if (row.GetBytes(0) == "ok") return {};
        return MakeError(ErrorCode::kDataCorrupt, "records.db is corrupt: {}", row.GetBytes(0));
      });
}

Result<std::vector<std::string>> RecordStore::ListDamagedRecords() {
  const StoreSnapshot snapshot = LoadSnapshot();
  if (snapshot.failure) return std::unexpected(*snapshot.failure);
  std::vector<std::string> damaged_ids;
  for (const wire::RecordSummary& summary : snapshot.records) {
    const std::string& id = summary.metadata().response_id();
    StoreEvent event;
    Status status = state_->tables.Apply(ReadStoredRecord{id}, event);
    if (status) status = state_->tables.Apply(ReadListedMetadata{{id}}, event);
    if (status) continue;
    if (status.error().code != ErrorCode::kDataCorrupt) return std::unexpected(status.error());
    damaged_ids.push_back(id);
  }
  return damaged_ids;
}

Status RecordStore::SetSizeLimit(int64_t byte_count) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t page_size,
                            state_->database.QueryInteger("PRAGMA page_size"));
  return state_->database.Execute(
      fmt::format("PRAGMA max_page_count = {}", std::max<int64_t>(1, byte_count / page_size)));
}

}  // namespace seqsplit
