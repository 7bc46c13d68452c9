#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <set>

#include "base/file.h"
#include "cluster/listed_metadata.h"
#include "store/record_store.h"
#include "store/row_table.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSlotByteCount = 32;
constexpr size_t kKeyByteCount = 16;
constexpr std::string_view kMarkerPrefix = "secret-";
constexpr size_t kIdByteCount = 8;

// The header and the idempotency key have the prefix and the record's ID.
wire::RecordCopy BuildCopy(const std::string& id, int repeat_count) {
  wire::RecordCopy copy;
  copy.mutable_metadata()->set_response_id(id);
  copy.mutable_metadata()->set_idempotency_key(std::string(kMarkerPrefix) + id);
  for (int count = 0; count < repeat_count; ++count) {
    copy.mutable_header()->append(kMarkerPrefix).append(id);
  }
  copy.add_tokens()->set_token_id(repeat_count);
  return copy;
}

WriteStoredRecord BuildWrite(const wire::RecordCopy& copy) {
  WriteStoredRecord write;
  write.request.set_response_id(copy.metadata().response_id());
  *write.request.mutable_copy() = copy;
  return write;
}

class RecordErasureTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "record_erasure_XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  void TearDown() override { fs::remove_all(directory_); }

  void Reopen() {
    store_.reset();
    store_ = RecordStore::Open(directory_).value();
  }

  StoreEvent Execute(StoreOperation operation) {
    const StoreCommand command{1, std::move(operation)};
    return store_->ExecuteBatch({&command, 1})[0];
  }

  std::string ReadAllFiles() const {
    std::string bytes;
    for (const auto& file : fs::directory_iterator(directory_)) bytes += ReadFile(file).value();
    return bytes;
  }

  std::set<std::string> FindMarkedIds() const {
    const std::string bytes = ReadAllFiles();
    std::set<std::string> ids;
    for (size_t offset = 0; (offset = bytes.find(kMarkerPrefix, offset)) != std::string::npos;) {
      offset += kMarkerPrefix.size();
      ids.insert(bytes.substr(offset, kIdByteCount));
    }
    return ids;
  }

  std::set<std::string> ReadKeys() const {
    const std::string bytes = ReadFile(GetKeyPath()).value();
    std::set<std::string> keys;
    for (size_t offset = 0; offset < bytes.size(); offset += kSlotByteCount) {
      keys.insert(bytes.substr(offset, kKeyByteCount));
    }
    return keys;
  }

  // Adds 100 records in each of 30 rounds, and deletes three quarters of all records in between.
  void RunWorkload(const std::function<void(const wire::RecordCopy&)>& write,
                   const std::function<void(const std::string&)>& erase,
                   const std::function<void()>& commit) {
    std::mt19937 random(1);
    std::vector<std::string> erasable_ids;
    for (int round = 0; round < 30; ++round) {
      for (int index = 0; index < 100; ++index) {
        const std::string id = fmt::format("{:08x}", random());
        const wire::RecordCopy copy = BuildCopy(id, 1 + static_cast<int>(random() % 60));
        write(copy);
        if (index % 4 == 0) {
          kept_copies_[id] = copy;
        } else {
          erasable_ids.push_back(id);
        }
      }
      std::ranges::shuffle(erasable_ids, random);
      for (const size_t count = round == 29 ? 0 : erasable_ids.size() * 9 / 10;
           erasable_ids.size() > count; erasable_ids.pop_back()) {
        erase(erasable_ids.back());
        erased_ids_.insert(erasable_ids.back());
      }
      commit();
    }
  }

  void ExpectKeptRecords() {
    for (const auto& [id, copy] : kept_copies_) {
      ASSERT_EQ(Execute(ReadStoredRecord{id}).copy.value().SerializeAsString(),
                copy.SerializeAsString());
    }
  }

  // Returns a database with the tables and the settings of schemas 1 to 3.
  Database CreateLegacyDatabase(int version) const {
    EXPECT_TRUE(WriteFileAtomically(GetDatabasePath(), ""));
    Database database = Database::Open(GetDatabasePath()).value();
    EXPECT_TRUE(database.Execute("PRAGMA secure_delete = ON"));
    EXPECT_TRUE(database.Execute("PRAGMA synchronous = OFF"));
    EXPECT_TRUE(database.Execute(fmt::format("PRAGMA user_version = {}", version)));
    for (const char* name : {"state", "catalog", "summaries", "headers", "tokens"}) {
      EXPECT_TRUE(RowTable(database, name).Create());
    }
    return database;
  }

  static void PutLegacyRecord(Database& database, const wire::RecordCopy& copy) {
    const std::string& id = copy.metadata().response_id();
    wire::RecordSummary summary;
    *summary.mutable_metadata() = copy.metadata();
    summary.set_token_count(1);
    EXPECT_TRUE(RowTable(database, "summaries").Put(id, 0, summary.SerializeAsString()));
    EXPECT_TRUE(RowTable(database, "headers").Put(id, 0, copy.header()));
    EXPECT_TRUE(RowTable(database, "tokens").Put(id, 0, copy.tokens(0).SerializeAsString()));
  }

  fs::path GetDatabasePath() const { return directory_ / "records.db"; }
  fs::path GetKeyPath() const { return directory_ / "records.db-keys"; }

  fs::path directory_;
  std::unique_ptr<RecordStore> store_;
  std::map<std::string, wire::RecordCopy> kept_copies_;
  std::set<std::string> erased_ids_;
};

TEST_F(RecordErasureTest, MixedWritesAndDeletionsLeaveNoTextAndNoKey) {
  Reopen();
  std::vector<StoreCommand> writes;
  std::vector<StoreCommand> erasures;
  std::set<std::string> erased_keys;
  RunWorkload([&](const wire::RecordCopy& copy) { writes.push_back({1, BuildWrite(copy)}); },
              [&](const std::string& id) { erasures.push_back({1, EraseStoredRecord{id}}); },
              [&] {
                store_->ExecuteBatch(std::exchange(writes, {}));
                const std::set<std::string> earlier_keys = ReadKeys();
                store_->ExecuteBatch(std::exchange(erasures, {}));
                std::ranges::set_difference(earlier_keys, ReadKeys(),
                                            std::inserter(erased_keys, erased_keys.end()));
              });
  EXPECT_THAT(FindMarkedIds(), testing::IsEmpty());
  EXPECT_EQ(erased_keys.size(), erased_ids_.size());
  const std::string bytes = ReadAllFiles();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_FALSE(erased_keys.contains(bytes.substr(offset, kKeyByteCount)));
  }
  Reopen();
  ExpectKeptRecords();
}

TEST_F(RecordErasureTest, KeyVoteSurvivesARestartAndIsUnreadableAfterItsDeletion) {
  Reopen();
  for (const char* id : {"deleted", "kept"}) {
    SaveKeyVote save{BuildCopy(id, 0).metadata()};
    save.record.mutable_key_vote()->set_accepted_ballot(7);
    Execute(save);
  }
  Reopen();
  const std::string earlier_database = ReadFile(GetDatabasePath()).value();
  EXPECT_FALSE(earlier_database.contains(kMarkerPrefix));
  Execute(EraseStoredRecord{"deleted"});
  const std::string later_keys = ReadFile(GetKeyPath()).value();
  store_.reset();
  ASSERT_TRUE(WriteFileAtomically(GetDatabasePath(), earlier_database));
  ASSERT_TRUE(WriteFileAtomically(GetKeyPath(), later_keys));
  Reopen();
  const auto read_metadata = [&](const std::string& id) {
    return Execute(ReadStoredRecord{id}).summary.value().metadata();
  };
  EXPECT_EQ(read_metadata("deleted").idempotency_key(), "");
  EXPECT_EQ(read_metadata("kept").idempotency_key(), "secret-kept");
  EXPECT_EQ(Execute(BuildWrite(BuildCopy("kept", 1))).outcome, wire::WriteReply::SYNCED);
  EXPECT_EQ(read_metadata("kept").key_vote().accepted_ballot(), 7);
}

TEST_F(RecordErasureTest, RowsThatOutlastTheirDeletionAreUnreadable) {
  Reopen();
  for (const char* id : {"deleted", "released", "kept"}) Execute(BuildWrite(BuildCopy(id, 5)));
  Reopen();
  const std::string earlier_database = ReadFile(GetDatabasePath()).value();
  Execute(EraseStoredRecord{"deleted"});
  wire::LocationUpdate update;
  update.set_response_id("released");
  update.set_token_count(1);
  update.set_generation(1);
  Execute(ReleaseStoredRecord{update});
  const std::string later_keys = ReadFile(GetKeyPath()).value();
  store_.reset();
  ASSERT_TRUE(WriteFileAtomically(GetDatabasePath(), earlier_database));
  ASSERT_TRUE(WriteFileAtomically(GetKeyPath(), later_keys));
  Reopen();
  EXPECT_TRUE(Execute(ReadStoredRecord{"kept"}).copy);
  for (const char* id : {"deleted", "released"}) {
    const StoreEvent event = Execute(ReadStoredRecord{id});
    EXPECT_FALSE(event.copy);
    EXPECT_EQ(event.summary.value().released_length(), 2);
    EXPECT_EQ(Execute(BuildWrite(BuildCopy(id, 6))).outcome, wire::WriteReply::SYNCED);
    EXPECT_EQ(Execute(ReadStoredRecord{id}).copy.value().header(), BuildCopy(id, 6).header());
  }
}

TEST_F(RecordErasureTest, FullDiskDoesNotKeepADeletedRecordReadable) {
  Reopen();
  Execute(BuildWrite(BuildCopy("deleted", 5)));
  ASSERT_TRUE(store_->SetSizeLimit(1));
  const std::vector<StoreCommand> commands = {{1, EraseStoredRecord{"deleted"}}, {2, ProbeStore{}}};
  ASSERT_FALSE(store_->ExecuteBatch(commands)[0].status);
  Reopen();
  EXPECT_FALSE(Execute(ReadStoredRecord{"deleted"}).copy);
}

TEST_F(RecordErasureTest, OnlyAFailedDeletionLeavesASummaryWithoutAReleasedLength) {
  Reopen();
  Execute(BuildWrite(BuildCopy("deleted", 5)));
  Execute(BuildWrite(BuildCopy("released", 5)));
  store_.reset();
  const std::filesystem::path database_path = GetKeyPath().replace_extension("db");
  const std::string earlier_database = ReadFile(database_path).value();
  Reopen();
  Execute(EraseStoredRecord{"released"});
  Execute(BuildWrite(BuildCopy("later", 5)));  // It reuses the key slot of "released".
  ASSERT_TRUE(store_->SetSizeLimit(1));
  const std::vector<StoreCommand> commands = {
      {1, EraseStoredRecord{"deleted"}}, {2, EraseStoredRecord{"later"}}, {3, ProbeStore{}}};
  ASSERT_FALSE(store_->ExecuteBatch(commands)[0].status);
  for (int start_count = 0; start_count < 2; ++start_count) {
    Reopen();
    EXPECT_EQ(Execute(ReadStoredRecord{"deleted"}).summary.value().released_length(), 0);
  }
  // A database with a later key file has lost this copy, and the audit has to check it.
  store_.reset();
  ASSERT_TRUE(WriteFileAtomically(database_path, earlier_database));
  Reopen();
  EXPECT_EQ(Execute(ReadStoredRecord{"released"}).summary.value().released_length(), 2);
}

TEST_F(RecordErasureTest, KeyThatACrashLeftIsErasedAtTheNextStart) {
  Reopen();
  Execute(BuildWrite(BuildCopy("deleted", 5)));
  const std::string earlier_keys = ReadFile(GetKeyPath()).value();
  Execute(EraseStoredRecord{"deleted"});
  store_.reset();
  ASSERT_TRUE(WriteFileAtomically(GetKeyPath(), earlier_keys));
  const std::set<std::string> keys = ReadKeys();
  Reopen();
  for (const std::string& key : ReadKeys()) EXPECT_FALSE(keys.contains(key));
}

TEST_F(RecordErasureTest, MissingOlderOrDamagedKeyFileIsReportedAndLeftUntouched) {
  Reopen();
  Execute(BuildWrite(BuildCopy("first", 5)));
  const std::string older_keys = ReadFile(GetKeyPath()).value();
  Execute(EraseStoredRecord{"first"});
  Execute(BuildWrite(BuildCopy("second", 5)));
  const std::string keys = ReadFile(GetKeyPath()).value();
  std::string damaged_keys = keys;
  damaged_keys[0] ^= 1;
  for (const std::string& bytes : {std::string(), older_keys, damaged_keys}) {
    store_.reset();
    ASSERT_TRUE(WriteFileAtomically(GetKeyPath(), bytes));
    Reopen();
    EXPECT_THAT(store_->LoadSnapshot().failure.value().message,
                testing::HasSubstr("records.db-keys lacks the key"));
    EXPECT_EQ(ReadFile(GetKeyPath()).value(), bytes);
  }
  ASSERT_TRUE(WriteFileAtomically(GetKeyPath(), keys));
  Reopen();
  EXPECT_TRUE(Execute(ReadStoredRecord{"second"}).copy);
}

TEST_F(RecordErasureTest, UpgradeErasesTheDeletedTextThatSchema3Left) {
  {
    Database database = CreateLegacyDatabase(3);
    RunWorkload([&](const wire::RecordCopy& copy) { PutLegacyRecord(database, copy); },
                [&](const std::string& id) {
                  for (const char* name : {"summaries", "headers", "tokens"}) {
                    ASSERT_TRUE(RowTable(database, name).Erase(id));
                  }
                },
                [] {});
  }
  ASSERT_THAT(FindMarkedIds(), testing::Contains(testing::AnyOfArray(erased_ids_)));
  Reopen();
  EXPECT_THAT(FindMarkedIds(), testing::IsEmpty());
  EXPECT_EQ(store_->LoadSnapshot().records.size(), kept_copies_.size());
  ExpectKeptRecords();
}

// The documents for calibration are a registry value.
TEST_F(RecordErasureTest, ReplacedRegistryValuesLeaveNoText) {
  Reopen();
  SaveCatalogEntries save;
  const auto add_entry = [&](const std::string& key, const std::string& value) {
    wire::CatalogEntry& entry = save.entries.emplace_back();
    entry.set_key(key);
    entry.set_value(value);
  };
  RunWorkload(
      [&](const wire::RecordCopy& copy) {
        add_entry(copy.metadata().response_id(), copy.header());
      },
      [&](const std::string& id) {
        add_entry(id, std::string(std::stoul(id, nullptr, 16) % 1500, 'p'));
      },
      [&] { ASSERT_TRUE(Execute(std::exchange(save, {})).status); });
  EXPECT_THAT(FindMarkedIds(), testing::Not(testing::Contains(testing::AnyOfArray(erased_ids_))));
  EXPECT_EQ(store_->LoadSnapshot().catalog.size(), kept_copies_.size() + erased_ids_.size());
}

TEST_F(RecordErasureTest, InterruptedUpgradeContinues) {
  {
    Database database = CreateLegacyDatabase(3);
    for (int index = 0; index < 600; ++index) {
      const std::string id = fmt::format("{:08}", index);
      PutLegacyRecord(database, kept_copies_[id] = BuildCopy(id, 5));
    }
    ASSERT_TRUE(database.Execute("UPDATE summaries SET checksum = ~checksum WHERE rowid = 590"));
  }
  Reopen();
  ASSERT_TRUE(store_->LoadSnapshot().failure);
  {
    Database database = Database::Open(GetDatabasePath()).value();
    ASSERT_LT(database.QueryInteger("SELECT count(*) FROM summaries").value(), 600);
    ASSERT_TRUE(database.Execute("UPDATE summaries SET checksum = ~checksum WHERE rowid = 590"));
  }
  Reopen();
  ExpectKeptRecords();
}

TEST_F(RecordErasureTest, UpgradeMovesTheMetadataOfListsOutOfTheSummary) {
  wire::ResponseHeader header;
  header.set_api_metadata(
      R"({"echoed_parameters":"tools","metadata":{"a":"b"},"model":"m","prompt_time":{"prompt_key":"k"}})");
  wire::RecordCopy copy = BuildCopy("a", 1);
  copy.set_header(header.SerializeAsString());
  constexpr int kApiMetadataFieldNumber = 6;
  wire::RecordMetadata::GetReflection()
      ->MutableUnknownFields(copy.mutable_metadata())
      ->AddLengthDelimited(kApiMetadataFieldNumber, header.api_metadata());
  {
    Database database = CreateLegacyDatabase(3);
    PutLegacyRecord(database, copy);
  }
  Reopen();
  const wire::RecordSummary summary = store_->LoadSnapshot().records.Unpack(0);
  EXPECT_FALSE(summary.SerializeAsString().contains("tools"));
  EXPECT_EQ(summary.metadata().prompt_key_hash(), HashPromptKey("k"));
  EXPECT_EQ(Execute(ReadListedMetadata{{"a"}}).listed_metadata.at(0),
            R"({"metadata":{"a":"b"},"model":"m","prompt_time":{"prompt_key":"k"}})");
}

}  // namespace
}  // namespace seqsplit
