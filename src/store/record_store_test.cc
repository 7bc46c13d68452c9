#include "store/record_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <random>
#include <ranges>
#include <set>

#include "base/file.h"
#include "cluster/listed_metadata.h"
#include "plan/record.pb.h"
#include "store/row_table.h"
#include "store/rows.pb.h"

namespace seqsplit {
namespace {

constexpr std::string_view kSecretText = "confidential clause";

WriteStoredRecord MakeWrite(const std::string& id, int begin, int end, int token_id_offset = 0) {
  WriteStoredRecord write;
  write.request.set_response_id(id);
  write.request.set_first_index(begin);
  wire::RecordCopy& copy = *write.request.mutable_copy();
  if (begin == 0) {
    copy.mutable_metadata()->set_response_id(id);
    copy.set_header(std::string(20'000, 'x') + std::string(kSecretText) + std::string(10'000, 'y'));
  }
  for (int index = begin; index < end; ++index) {
    copy.add_tokens()->set_token_id(index + token_id_offset);
  }
  return write;
}

wire::LocationUpdate MakeUpdate(const std::string& id, int token_count, uint64_t generation) {
  wire::LocationUpdate update;
  update.set_response_id(id);
  update.set_token_count(token_count);
  update.set_generation(generation);
  update.add_locations()->set_node("replica");
  return update;
}

class RecordStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "record_store_XXXXXX";
    directory_ = mkdtemp(pattern.data());
    Reopen();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void Reopen() {
    store_.reset();
    store_ = RecordStore::Open(directory_).value();
  }

  StoreEvent Execute(StoreOperation operation) {
    const std::vector<StoreCommand> commands = {{1, std::move(operation)}};
    return store_->ExecuteBatch(commands)[0];
  }

  bool HasSecretInFiles(std::string_view secret = kSecretText) const {
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
      if (ReadFile(file.path())->contains(secret)) return true;
    }
    return false;
  }

  // A record's rows are encrypted, so its text is erased only when its key is.
  std::set<std::string> ReadKeys() const {
    const std::string bytes = ReadFile(directory_ / "records.db-keys").value();
    std::set<std::string> keys;
    for (size_t offset = 0; offset < bytes.size(); offset += 32)
      keys.insert(bytes.substr(offset, 16));
    return keys;
  }

  // Returns the keys that `commands` removed from the key file.
  std::vector<std::string> ExecuteErasures(const std::vector<StoreCommand>& commands) {
    const std::set<std::string> earlier_keys = ReadKeys();
    store_->ExecuteBatch(commands);
    std::vector<std::string> keys;
    std::ranges::set_difference(earlier_keys, ReadKeys(), std::back_inserter(keys));
    return keys;
  }

  // Requires that the store is closed.
  std::string ReadRowStart(const std::string& table_name, const std::string& key) const {
    Database database = Database::Open(GetPath()).value();
    return RowTable(database, table_name).Find(key).value().value().substr(0, 16);
  }

  std::filesystem::path GetPath() const { return directory_ / "records.db"; }

  std::filesystem::path directory_;
  std::unique_ptr<RecordStore> store_;
};

TEST_F(RecordStoreTest, ContentSurvivesReopening) {
  wire::StoreState state;
  state.set_disk_id(7);
  Execute(SaveStoreState{state});
  Execute(SaveCatalogEntries{{wire::CatalogEntry()}});
  Execute(MakeWrite("a", 0, 3));
  Reopen();
  const StoreSnapshot snapshot = store_->LoadSnapshot();
  EXPECT_EQ(snapshot.state.disk_id(), 7);
  EXPECT_EQ(snapshot.catalog.size(), 1);
  EXPECT_EQ(snapshot.records.Unpack(0).token_count(), 3);
  EXPECT_EQ(Execute(ReadStoredRecord{"a"}).copy.value().SerializeAsString(),
            MakeWrite("a", 0, 3).request.copy().SerializeAsString());
}

// The bytes that SQLite has returned to the file system, as a raw image of the disk would show
// them.
std::string freed_bytes;

int TruncateAndCapture(int descriptor, off_t length) {
  const std::string content = ReadFile(fmt::format("/proc/self/fd/{}", descriptor)).value_or("");
  freed_bytes += content.substr(std::min<size_t>(length, content.size()));
  return ftruncate(descriptor, length);
}

int UnlinkAndCapture(const char* path) {
  freed_bytes += ReadFile(path).value_or("");
  return unlink(path);
}

TEST_F(RecordStoreTest, ErasedRecordsLeaveNoTraceInFilesOrFreedBlocks) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "ftruncate", reinterpret_cast<sqlite3_syscall_ptr>(TruncateAndCapture));
  vfs->xSetSystemCall(vfs, "unlink", reinterpret_cast<sqlite3_syscall_ptr>(UnlinkAndCapture));
  // Records of many sizes share pages with records that stay, so that pages are rebalanced.
  std::mt19937 random(1);
  std::vector<StoreCommand> erasures;
  for (int round = 0; round < 20; ++round) {
    std::vector<StoreCommand> writes;
    for (int index = 0; index < 100; ++index) {
      const std::string id = std::to_string(random());
      const bool is_erased = random() % 3 != 0;
      WriteStoredRecord write = MakeWrite(id, 0, 1);
      std::string& header = *write.request.mutable_copy()->mutable_header();
      const size_t byte_count = 40 + random() % (random() % 4 == 0 ? 9000 : 900);
      for (header.clear(); header.size() < byte_count;)
        header += is_erased ? kSecretText : "public";
      writes.push_back({1, std::move(write)});
      if (is_erased) erasures.push_back({1, EraseStoredRecord{id}});
    }
    store_->ExecuteBatch(writes);
    if (round % 2 == 0) Reopen();
    std::ranges::shuffle(erasures, random);
    const std::vector<std::string> erased_keys = ExecuteErasures(erasures);
    EXPECT_EQ(erased_keys.size(), std::exchange(erasures, {}).size()) << round;
    for (const std::string& key : erased_keys | std::views::take(3))
      EXPECT_FALSE(HasSecretInFiles(key) || freed_bytes.contains(key)) << round;
    EXPECT_FALSE(HasSecretInFiles()) << round;
  }
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  EXPECT_FALSE(freed_bytes.empty());
  EXPECT_FALSE(freed_bytes.contains(kSecretText));
}

// A search for a record's text shows only that it is encrypted. This searches for what the files
// do have: its encrypted rows, and a registry value.
TEST_F(RecordStoreTest, ErasedRowsLeaveNoTraceInFilesOrFreedBlocks) {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "ftruncate", reinterpret_cast<sqlite3_syscall_ptr>(TruncateAndCapture));
  vfs->xSetSystemCall(vfs, "unlink", reinterpret_cast<sqlite3_syscall_ptr>(UnlinkAndCapture));
  wire::CatalogEntry entry;
  entry.set_key("setting/calibration");
  entry.set_value(std::string(kSecretText));
  Execute(SaveCatalogEntries{{entry}});
  Execute(MakeWrite("deleted", 0, 3));
  Execute(MakeWrite("released", 0, 3));
  store_.reset();
  const std::string deleted_row = ReadRowStart("record_headers", "deleted");
  const std::string released_row = ReadRowStart("record_headers", "released");
  Reopen();

  const auto expect_erasure = [&](std::string_view bytes, StoreOperation operation) {
    EXPECT_TRUE(HasSecretInFiles(bytes));
    EXPECT_TRUE(Execute(std::move(operation)).status);
    EXPECT_FALSE(HasSecretInFiles(bytes));
    EXPECT_FALSE(freed_bytes.contains(bytes));
  };
  entry.set_value("none");
  expect_erasure(kSecretText, SaveCatalogEntries{{entry}});
  expect_erasure(deleted_row, EraseStoredRecord{"deleted"});
  expect_erasure(released_row, ReleaseStoredRecord{MakeUpdate("released", 3, 1)});
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
}

TEST_F(RecordStoreTest, StateIsNotSavedAfterALostWriteUntilAProbeSucceeds) {
  ASSERT_TRUE(store_->SetSizeLimit(1));
  ASSERT_FALSE(Execute(MakeWrite("a", 0, 3)).status);
  ASSERT_TRUE(store_->SetSizeLimit(1 << 30));
  EXPECT_FALSE(Execute(SaveStoreState{}).status);
  EXPECT_TRUE(Execute(ProbeStore{}).status);
  EXPECT_TRUE(Execute(SaveStoreState{}).status);
}

TEST_F(RecordStoreTest, AcceptsOverlapAndRejectsGapAndDifferentToken) {
  EXPECT_EQ(Execute(MakeWrite("a", 1, 2)).outcome, wire::WriteReply::REJECTED);
  EXPECT_EQ(Execute(MakeWrite("a", 0, 3)).outcome, wire::WriteReply::SYNCED);
  EXPECT_EQ(Execute(MakeWrite("a", 4, 5)).outcome, wire::WriteReply::REJECTED);
  EXPECT_EQ(Execute(MakeWrite("a", 2, 9, 50)).outcome, wire::WriteReply::CONFLICT);
  EXPECT_EQ(Execute(MakeWrite("a", 1, 5)).summary.value().token_count(), 5);
  EXPECT_EQ(Execute(MakeWrite("a", 0, 1)).summary.value().token_count(), 5);
}

TEST_F(RecordStoreTest, OverlappingWritesCrossRowBoundaries) {
  for (const auto& [begin, end] :
       {std::pair(0, 31), {31, 32}, {32, 33}, {5, 100}, {64, 96}, {96, 128}, {128, 128}}) {
    ASSERT_EQ(Execute(MakeWrite("a", begin, end)).outcome, wire::WriteReply::SYNCED) << begin;
  }
  EXPECT_EQ(Execute(MakeWrite("a", 127, 130, 1)).outcome, wire::WriteReply::CONFLICT);
  EXPECT_EQ(Execute(ReadStoredRecord{"a"}).copy.value().SerializeAsString(),
            MakeWrite("a", 0, 128).request.copy().SerializeAsString());
}

TEST_F(RecordStoreTest, CopyWithOneTokenInEachRowIsReadAndExtended) {
  store_.reset();
  ASSERT_TRUE(WriteFileAtomically(GetPath(), ""));
  {
    Database database = Database::Open(GetPath()).value();
    for (const char* name : {"state", "catalog", "summaries", "headers", "tokens"}) {
      ASSERT_TRUE(RowTable(database, name).Create());
    }
    const wire::RecordCopy copy = MakeWrite("a", 0, 40).request.copy();
    wire::RecordSummary summary;
    *summary.mutable_metadata() = copy.metadata();
    summary.set_token_count(40);
    ASSERT_TRUE(RowTable(database, "summaries").Put("a", 0, summary.SerializeAsString()));
    ASSERT_TRUE(RowTable(database, "headers").Put("a", 0, copy.header()));
    for (int index = 0; index < 40; ++index) {
      ASSERT_TRUE(
          RowTable(database, "tokens").Put("a", index, copy.tokens(index).SerializeAsString()));
    }
    ASSERT_TRUE(database.Execute("PRAGMA user_version = 1"));
  }
  Reopen();
  EXPECT_EQ(Execute(MakeWrite("a", 39, 41, 1)).outcome, wire::WriteReply::CONFLICT);
  EXPECT_EQ(Execute(MakeWrite("a", 35, 70)).outcome, wire::WriteReply::SYNCED);
  EXPECT_EQ(Execute(ReadStoredRecord{"a"}).copy.value().SerializeAsString(),
            MakeWrite("a", 0, 70).request.copy().SerializeAsString());
}

TEST_F(RecordStoreTest, SummaryOfAnEarlierReleaseGetsItsTurnIndexFlag) {
  for (const std::string id : {"other", "turn_index"}) {
    wire::ResponseHeader header;
    header.set_api_metadata(fmt::format(R"({{"metadata":{{"conversation":"a","{}":"0"}}}})", id));
    WriteStoredRecord write = MakeWrite(id, 0, 1);
    write.request.mutable_copy()->set_header(header.SerializeAsString());
    Execute(write);
    store_.reset();
    {
      Database database = Database::Open(GetPath()).value();
      RowTable summaries(database, "record_summaries");
      wire::SummaryRow row;
      ASSERT_TRUE(row.ParseFromString(summaries.Find(id).value().value()));
      row.mutable_summary()->mutable_metadata()->clear_has_turn_index();
      ASSERT_TRUE(summaries.Put(id, 0, row.SerializeAsString()));
    }
    Reopen();
  }
  const StoreSnapshot snapshot = store_->LoadSnapshot();
  ASSERT_EQ(snapshot.records.size(), 2);
  for (const wire::RecordSummary& summary : snapshot.records) {
    EXPECT_TRUE(summary.metadata().has_has_turn_index());
    EXPECT_EQ(summary.metadata().has_turn_index(),
              summary.metadata().response_id() == "turn_index");
  }
}

TEST_F(RecordStoreTest, FollowUpOfSchema4GetsItsFirstMessageHash) {
  wire::ResponseHeader header;
  header.set_api_metadata(R"({"messages":[{"role":"system","byte_count":9},)"
                          R"({"role":"user","byte_count":4,"suffix":" "},{"role":"assistant"}]})");
  WriteStoredRecord write = MakeWrite("a", 0, 1);
  write.request.mutable_copy()->set_header(header.SerializeAsString());
  Execute(write);
  for (const int schema_version : {5, 4}) {
    store_.reset();
    {
      Database database = Database::Open(GetPath()).value();
      RowTable summaries(database, "record_summaries");
      wire::SummaryRow row;
      ASSERT_TRUE(row.ParseFromString(summaries.Find("a").value().value()));
      // The hash is the only private field, and takes 10 bytes.
      if (schema_version == 5)
        row.mutable_private_fields()->resize(row.private_fields().size() - 10);
      ASSERT_TRUE(summaries.Put("a", 0, row.SerializeAsString()));
      ASSERT_TRUE(database.Execute(fmt::format("PRAGMA user_version = {}", schema_version)));
    }
    Reopen();
    EXPECT_EQ(store_->LoadSnapshot().records.Unpack(0).metadata().first_message_hash(),
              schema_version == 5 ? 0 : HashPromptKey(FormatLegacyFirstMessageKey(5)));
  }
}

TEST_F(RecordStoreTest, ReleaseKeepsOnlyThePrivateFieldsThatAKeyVoteNeeds) {
  for (const std::string key : {"", "key"}) {
    const std::string id = "a" + key;
    WriteStoredRecord write = MakeWrite(id, 0, 3);
    wire::RecordMetadata& metadata = *write.request.mutable_copy()->mutable_metadata();
    metadata.set_principal("ann");
    metadata.set_idempotency_key(key);
    metadata.set_prompt_key_hash(1);
    metadata.mutable_context_erasure()->set_response_id(id);
    Execute(write);
    ASSERT_TRUE(Execute(ReleaseStoredRecord{MakeUpdate(id, 3, 1)}).has_released_copy);
    const wire::RecordMetadata released = Execute(ReadStoredRecord{id}).summary.value().metadata();
    EXPECT_EQ(released.principal(), key.empty() ? "" : "ann");
    EXPECT_EQ(released.idempotency_key(), key);
    EXPECT_EQ(released.prompt_key_hash(), 0);
    EXPECT_FALSE(released.has_context_erasure());
  }
}

TEST_F(RecordStoreTest, ReleaseErasesTheApiMetadataAndTheKeyOfTheRows) {
  wire::ResponseHeader header;
  header.set_api_metadata(fmt::format(R"({{"metadata":{{"title":"{}"}}}})", kSecretText));
  for (const std::string idempotency_key : {"", "key"}) {
    const std::string id = "a" + idempotency_key;
    WriteStoredRecord write = MakeWrite(id, 0, 3);
    write.request.mutable_copy()->set_header(header.SerializeAsString());
    write.request.mutable_copy()->mutable_metadata()->set_idempotency_key(idempotency_key);
    Execute(write);
    const auto has_listed_secret = [&] {
      return Execute(ReadListedMetadata{{id}})
          .listed_metadata.at(0)
          .value_or("")
          .contains(kSecretText);
    };
    ASSERT_TRUE(has_listed_secret());
    store_.reset();
    const std::string listed_row = ReadRowStart("record_listed_metadata", id);
    Reopen();
    ASSERT_TRUE(HasSecretInFiles(listed_row));

    const std::vector<std::string> erased_keys =
        ExecuteErasures({{1, ReleaseStoredRecord{MakeUpdate(id, 3, 1)}}});
    ASSERT_EQ(erased_keys.size(), 1);
    EXPECT_FALSE(HasSecretInFiles(erased_keys[0]));
    EXPECT_FALSE(HasSecretInFiles(listed_row));
    EXPECT_FALSE(has_listed_secret());
    EXPECT_FALSE(
        Execute(ReadStoredRecord{id}).summary.value().SerializeAsString().contains(kSecretText));
  }
}

TEST_F(RecordStoreTest, ReleaseNeedsGreaterGenerationAndEveryToken) {
  WriteStoredRecord write = MakeWrite("a", 0, 3);
  write.request.mutable_copy()->mutable_metadata()->set_idempotency_key(std::string(kSecretText));
  Execute(write);
  Execute(SaveLocations{MakeUpdate("a", 3, 0)});
  write.request.set_generation(5);
  EXPECT_THAT(Execute(write).summary.value().locations(), testing::IsEmpty());
  Execute(SaveLocations{MakeUpdate("a", 3, 4)});
  EXPECT_THAT(Execute(ReadStoredRecord{"a"}).summary.value().locations(), testing::IsEmpty());
  EXPECT_FALSE(Execute(ReleaseStoredRecord{MakeUpdate("a", 3, 5)}).summary);
  EXPECT_FALSE(Execute(ReleaseStoredRecord{MakeUpdate("a", 2, 6)}).summary);

  EXPECT_TRUE(Execute(ReleaseStoredRecord{MakeUpdate("a", 3, 6)}).summary.value().is_released());
  EXPECT_FALSE(HasSecretInFiles());
  EXPECT_EQ(Execute(ReadStoredRecord{"a"}).summary.value().metadata().idempotency_key(),
            kSecretText);
  EXPECT_FALSE(Execute(ReadStoredRecord{"a"}).copy);
  EXPECT_EQ(Execute(MakeWrite("a", 3, 4)).outcome, wire::WriteReply::REJECTED);
  const wire::RecordSummary rewritten = Execute(MakeWrite("a", 0, 1)).summary.value();
  EXPECT_EQ(rewritten.token_count(), 1);
  EXPECT_EQ(rewritten.generation(), 6);
  EXPECT_EQ(rewritten.released_length(), 4);
}

TEST_F(RecordStoreTest, FilesLevelOffWhileOldRecordsAreErased) {
  constexpr int kStoredRecordCount = 10;
  constexpr int kTokenCount = 2000;
  const auto format_id = [](int index) { return fmt::format("resp_{:032}", index * 7919 % 1000); };
  for (int index = 0; index < 6 * kStoredRecordCount; ++index) {
    ASSERT_TRUE(Execute(MakeWrite(format_id(index), 0, kTokenCount)).status);
    if (index < kStoredRecordCount) continue;
    ASSERT_TRUE(Execute(EraseStoredRecord{format_id(index - kStoredRecordCount)}).status);
    uintmax_t byte_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
      byte_count += file.file_size();
    }
    ASSERT_LT(byte_count, (kStoredRecordCount + 1) * (40'000 + 15 * kTokenCount));
  }
}

TEST_F(RecordStoreTest, FilesArePrivateAndErasureLeavesNoBytes) {
  Execute(MakeWrite("a", 0, 3));
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    EXPECT_EQ(file.status().permissions(), std::filesystem::perms(0600)) << file.path();
  }
  const std::string key = ReadFile(directory_ / "records.db-keys")->substr(0, 16);
  ASSERT_TRUE(Execute(EraseStoredRecord{"a"}).status);
  EXPECT_FALSE(ReadFile(directory_ / "records.db-keys")->contains(key));
  EXPECT_FALSE(HasSecretInFiles());
}

TEST_F(RecordStoreTest, FullDiskFailsTheWholeBatchButNotItsReads) {
  Execute(MakeWrite("a", 0, 3));
  ASSERT_TRUE(store_->SetSizeLimit(1));
  const std::vector<StoreCommand> commands = {
      {1, MakeWrite("a", 3, 4)}, {2, ReadStoredRecord{"a"}}, {3, MakeWrite("b", 0, 1)}};
  const std::vector<StoreEvent> events = store_->ExecuteBatch(commands);
  EXPECT_EQ(events[0].status.error().code, ErrorCode::kIoFailure);
  EXPECT_EQ(events[0].outcome, wire::WriteReply::REJECTED);
  EXPECT_EQ(events[1].copy.value().tokens_size(), 3);
  EXPECT_FALSE(Execute(ProbeStore{}).status);
  ASSERT_TRUE(store_->SetSizeLimit(1 << 30));
  EXPECT_TRUE(Execute(ProbeStore{}).status);
}

TEST_F(RecordStoreTest, ChangedByteFailsItsChecksum) {
  Execute(MakeWrite("a", 0, 3));
  store_.reset();
  std::string bytes = ReadFile(GetPath()).value();
  bytes.at(bytes.find(ReadRowStart("record_headers", "a"))) ^= 1;
  ASSERT_TRUE(WriteFileAtomically(GetPath(), bytes));
  Reopen();
  const StoreEvent event = Execute(ReadStoredRecord{"a"});
  EXPECT_EQ(event.status.error().code, ErrorCode::kDataCorrupt);
  EXPECT_FALSE(event.copy);
}

TEST_F(RecordStoreTest, StoreThatFailedToLoadIsNeverWritten) {
  wire::CatalogEntry entry;
  entry.set_key("key/revoked");
  entry.set_value(std::string(kSecretText));
  Execute(SaveCatalogEntries{{entry}});
  store_.reset();
  std::string bytes = ReadFile(GetPath()).value();
  bytes.at(bytes.find(kSecretText)) ^= 1;
  ASSERT_TRUE(WriteFileAtomically(GetPath(), bytes));
  Reopen();
  ASSERT_TRUE(store_->LoadSnapshot().failure);
  entry.set_value("a stale peer's value");
  EXPECT_FALSE(Execute(SaveCatalogEntries{{entry}}).status);
  EXPECT_FALSE(Execute(ProbeStore{}).status);
  Reopen();
  EXPECT_TRUE(store_->LoadSnapshot().failure);
}

ssize_t FailRead(int, void*, size_t, off_t) {
  errno = EIO;
  return -1;
}

sqlite3_vfs* InjectReadErrors() {
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  for (const char* name : {"pread", "pread64"}) {
    if (vfs->xGetSystemCall(vfs, name) == nullptr) continue;
    vfs->xSetSystemCall(vfs, name, reinterpret_cast<sqlite3_syscall_ptr>(FailRead));
  }
  return vfs;
}

TEST_F(RecordStoreTest, ReadErrorWhileLoadingIsTransientAndReleasesTheFiles) {
  wire::CatalogEntry entry;
  entry.set_value(std::string(100'000, 'x'));
  Execute(SaveCatalogEntries{{entry}});
  Reopen();
  sqlite3_vfs* vfs = InjectReadErrors();
  const StoreSnapshot snapshot = store_->LoadSnapshot();
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  ASSERT_TRUE(snapshot.failure);
  EXPECT_TRUE(store_->HasTransientOpenFailure());
  EXPECT_FALSE(Execute(ProbeStore{}).status);
  const auto second_store = RecordStore::Open(directory_);
  ASSERT_TRUE(second_store);
  EXPECT_EQ((*second_store)->LoadSnapshot().catalog.size(), 1);
}

TEST_F(RecordStoreTest, ReadErrorIsAnIoFailureAndNoCorruption) {
  Execute(MakeWrite("a", 0, 3));
  Reopen();
  sqlite3_vfs* vfs = InjectReadErrors();
  const Status status = Execute(ReadStoredRecord{"a"}).status;
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kIoFailure);
  EXPECT_TRUE(Execute(ProbeStore{}).status);
  EXPECT_TRUE(Execute(ReadStoredRecord{"a"}).copy);
}

TEST_F(RecordStoreTest, CorruptFileIsReportedAndLeftUntouched) {
  store_.reset();
  const std::string garbage(8192, 'z');
  ASSERT_TRUE(WriteFileAtomically(GetPath(), garbage));
  Reopen();
  EXPECT_THAT(store_->LoadSnapshot().failure.value().message,
              testing::HasSubstr("records.db is corrupt"));
  EXPECT_FALSE(Execute(MakeWrite("a", 0, 1)).status);
  EXPECT_FALSE(Execute(ReadStoredRecord{"a"}).status);
  EXPECT_EQ(ReadFile(GetPath()).value(), garbage);
}

TEST_F(RecordStoreTest, RefusesSecondOpenAndLaterSchema) {
  EXPECT_EQ(RecordStore::Open(directory_).error().code, ErrorCode::kConflict);
  store_.reset();
  ASSERT_TRUE(Database::Open(GetPath())->Execute("PRAGMA user_version = 6"));
  EXPECT_EQ(RecordStore::Open(directory_).error().code, ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace seqsplit
