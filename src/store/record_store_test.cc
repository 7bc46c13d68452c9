#include "store/record_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "base/file.h"
#include "store/row_table.h"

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
  update.add_locations()->set_node("keeper");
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

  bool HasSecretInFiles() const {
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
      if (ReadFile(file.path())->contains(kSecretText)) return true;
    }
    return false;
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
  EXPECT_EQ(snapshot.records.at(0).token_count(), 3);
  EXPECT_EQ(Execute(ReadStoredRecord{"a"}).copy.value().SerializeAsString(),
            MakeWrite("a", 0, 3).request.copy().SerializeAsString());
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
  {
    Database database = Database::Open(GetPath()).value();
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

TEST_F(RecordStoreTest, ReleaseNeedsGreaterGenerationAndEveryToken) {
  WriteStoredRecord write = MakeWrite("a", 0, 3);
  write.request.mutable_copy()->mutable_metadata()->set_api_metadata(std::string(kSecretText));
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
  ASSERT_TRUE(HasSecretInFiles());
  ASSERT_TRUE(Execute(EraseStoredRecord{"a"}).status);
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
  bytes.at(bytes.find(kSecretText)) ^= 1;
  ASSERT_TRUE(WriteFileAtomically(GetPath(), bytes));
  Reopen();
  const StoreEvent event = Execute(ReadStoredRecord{"a"});
  EXPECT_EQ(event.status.error().code, ErrorCode::kDataCorrupt);
  EXPECT_FALSE(event.copy);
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
  ASSERT_TRUE(Database::Open(GetPath())->Execute("PRAGMA user_version = 3"));
  EXPECT_EQ(RecordStore::Open(directory_).error().code, ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace seqsplit
