#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "base/file.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// While it exists, SQLite saves each database file's contents at its latest sync in `synced_bytes`.
class SyncRecorder {
 public:
  SyncRecorder() {
    vfs_.zName = "sync_recorder";
    vfs_.xOpen = OpenFile;
    sqlite3_vfs_register(&vfs_, /*makeDflt=*/1);
  }
  SyncRecorder(const SyncRecorder&) = delete;
  SyncRecorder& operator=(const SyncRecorder&) = delete;
  ~SyncRecorder() {
    sqlite3_vfs_unregister(&vfs_);
    sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1);
  }

  static inline std::string synced_bytes;

 private:
  static int OpenFile(sqlite3_vfs*, const char* name, sqlite3_file* file, int flags,
                      int* output_flags) {
    static sqlite3_io_methods methods;
    static decltype(methods.xSync) sync_file;
    sqlite3_vfs* original_vfs = sqlite3_vfs_find("unix");
    const int code = original_vfs->xOpen(original_vfs, name, file, flags, output_flags);
    if (code != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return code;
    methods = *file->pMethods;
    sync_file = std::exchange(methods.xSync, [](sqlite3_file* synced_file, int sync_flags) {
      sqlite3_int64 byte_count = 0;
      methods.xFileSize(synced_file, &byte_count);
      synced_bytes.resize(byte_count);
      methods.xRead(synced_file, synced_bytes.data(), static_cast<int>(byte_count), 0);
      return sync_file(synced_file, sync_flags);
    });
    file->pMethods = &methods;
    return code;
  }

  sqlite3_vfs vfs_ = *sqlite3_vfs_find("unix");
};

class LogOwnershipTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "log_ownership_XXXXXX";
    root_ = mkdtemp(pattern.data());
  }
  void TearDown() override { fs::remove_all(root_); }

  static void WriteRecords(RecordStore& store, int begin, int end) {
    for (int index = begin; index < end; ++index) {
      WriteStoredRecord write;
      write.request.set_response_id(std::to_string(index));
      write.request.mutable_copy()->mutable_metadata()->set_response_id(std::to_string(index));
      write.request.mutable_copy()->set_header(std::string(3000, 'x'));
      const StoreCommand command{.operation = write};
      ASSERT_TRUE(store.ExecuteBatch({&command, 1}).front().status);
    }
  }

  void CopyDirectory(const char* source, const char* target) const {
    fs::copy(root_ / source, root_ / target,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  // Leaves 20 records in "backup", and 40 in "crashed", of which the log has the last 20.
  void CreateBackupAndCrash() const {
    WriteRecords(*RecordStore::Open(root_ / "node").value(), 0, 20);
    CopyDirectory("node", "backup");
    const std::unique_ptr<RecordStore> store = RecordStore::Open(root_ / "node").value();
    WriteRecords(*store, 20, 40);
    CopyDirectory("node", "crashed");
  }

  size_t CountRecords(const char* directory) const {
    const std::unique_ptr<RecordStore> store = RecordStore::Open(root_ / directory).value();
    EXPECT_TRUE(store->CheckIntegrity());
    const StoreSnapshot snapshot = store->LoadSnapshot();
    EXPECT_FALSE(snapshot.failure) << snapshot.failure->message;
    return snapshot.records.size();
  }

  // Opens the store twice, because a checkpoint at the first close would hide the loss.
  void ExpectLogFailure(const char* directory) const {
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Status status = RecordStore::Open(root_ / directory).value()->CheckIntegrity();
      ASSERT_FALSE(status);
      EXPECT_EQ(status.error().code, ErrorCode::kDataCorrupt);
      EXPECT_TRUE(status.error().message.contains("records.db-wal")) << status.error().message;
    }
  }

  fs::path root_;
};

TEST_F(LogOwnershipTest, BackupOverACrashedDirectoryIgnoresTheOldLog) {
  CreateBackupAndCrash();
  CopyDirectory("backup", "crashed");
  EXPECT_EQ(CountRecords("crashed"), 20);
}

TEST_F(LogOwnershipTest, LogAfterAStartOnAFullDiskIsNotReplayedOverTheBackup) {
  WriteRecords(*RecordStore::Open(root_ / "node").value(), 0, 20);
  CopyDirectory("node", "backup");
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit page_limit{4096, original_limit.rlim_max};  // No frame fits in the log.
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &page_limit);
  const auto store = RecordStore::Open(root_ / "node");
  setrlimit(RLIMIT_FSIZE, &original_limit);
  WriteRecords(*store.value(), 20, 40);
  CopyDirectory("node", "crashed");
  CopyDirectory("backup", "crashed");
  EXPECT_EQ(CountRecords("crashed"), 20);
}

TEST_F(LogOwnershipTest, CopyOfACrashedDirectoryKeepsItsOwnLog) {
  CreateBackupAndCrash();
  CopyDirectory("crashed", "backup");
  EXPECT_EQ(CountRecords("backup"), 40);
  EXPECT_EQ(CountRecords("crashed"), 40);
}

TEST_F(LogOwnershipTest, MissingOrForeignLogOfACrashedStoreIsCorruption) {
  CreateBackupAndCrash();
  fs::remove(root_ / "crashed/records.db-wal");
  ExpectLogFailure("crashed");

  const std::unique_ptr<RecordStore> store = RecordStore::Open(root_ / "node").value();
  WriteRecords(*store, 40, 80);
  fs::copy(root_ / "node/records.db-wal", root_ / "crashed", fs::copy_options::overwrite_existing);
  ExpectLogFailure("crashed");
}

TEST_F(LogOwnershipTest, TruncatedOrDamagedLogIsCorruption) {
  CreateBackupAndCrash();
  const fs::path path = root_ / "crashed/records.db-wal";
  const std::string log = ReadFile(path).value();
  // The header's magic number, page size and checksum, a frame's salt, and two pages.
  for (const size_t offset : {0uz, 8uz, 24uz, 40uz, log.size() / 2, log.size() - 1}) {
    SCOPED_TRACE(offset);
    std::string flipped_log = log;
    flipped_log[offset] ^= 1;
    for (const std::string& damaged_log : {flipped_log, log.substr(0, offset)}) {
      ASSERT_TRUE(WriteFileAtomically(path, damaged_log));
      ExpectLogFailure("crashed");
    }
  }
  // A crash during a commit leaves a partial frame.
  ASSERT_TRUE(WriteFileAtomically(path, log + std::string(5000, 'x')));
  EXPECT_EQ(CountRecords("crashed"), 40);
}

TEST_F(LogOwnershipTest, DamagedLastCommitAfterAPowerLossIsCorruption) {
  {
    const SyncRecorder recorder;
    const std::unique_ptr<RecordStore> store = RecordStore::Open(root_ / "node").value();
    WriteRecords(*store, 0, 20);
    CopyDirectory("node", "crashed");
    ASSERT_TRUE(WriteFileAtomically(root_ / "crashed/records.db", SyncRecorder::synced_bytes));
  }
  CopyDirectory("crashed", "intact");
  EXPECT_EQ(CountRecords("intact"), 20);
  const fs::path path = root_ / "crashed/records.db-wal";
  fs::resize_file(path, fs::file_size(path) - 1);
  ExpectLogFailure("crashed");
}

TEST_F(LogOwnershipTest, CrashAfterAnyCommitAroundACheckpointLeavesAnIntactStore) {
  const std::unique_ptr<RecordStore> store = RecordStore::Open(root_ / "node").value();
  uintmax_t log_size = 0;
  // The log stops growing once a checkpoint has reset it.
  for (int index = 0, reuse_count = 0; reuse_count < 3; ++index) {
    ASSERT_LT(index, 500);
    WriteRecords(*store, index, index + 1);
    const uintmax_t size = fs::file_size(root_ / "node/records.db-wal");
    if (std::exchange(log_size, size) == size) ++reuse_count;
    if (size < uintmax_t{950} * 4096) continue;
    CopyDirectory("node", "crashed");
    ASSERT_EQ(CountRecords("crashed"), index + 1);
  }
}

TEST_F(LogOwnershipTest, IntegrityCheckFindsADamagedPage) {
  WriteRecords(*RecordStore::Open(root_).value(), 0, 20);
  std::string bytes = ReadFile(root_ / "records.db").value();
  bytes.replace(bytes.size() - 4096, 4096, 4096, 'z');
  ASSERT_TRUE(WriteFileAtomically(root_ / "records.db", bytes));
  EXPECT_FALSE(RecordStore::Open(root_).value()->CheckIntegrity());
}

}  // namespace
}  // namespace seqsplit
