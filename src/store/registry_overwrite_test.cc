#include "store/registry_overwrite.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>

#include "base/file.h"
#include "store/record_store.h"
#include "store/row_table.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

using Values = std::map<std::string, std::string>;

class RegistryOverwriteTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "registry_overwrite_XXXXXX";
    directory_ = mkdtemp(pattern.data());
  }
  void TearDown() override { fs::remove_all(directory_); }

  void SaveValues(const Values& values) const {
    SaveCatalogEntries save;
    for (const auto& [key, value] : values) {
      wire::CatalogEntry& entry = save.entries.emplace_back();
      entry.set_key(key);
      entry.set_value(value);
      entry.set_version(1);
    }
    const StoreCommand command{.operation = std::move(save)};
    ASSERT_TRUE(RecordStore::Open(directory_).value()->ExecuteBatch({&command, 1})[0].status);
  }

  // Fills the value of each key that starts with "edited" with "-".
  void OverwriteValues() const {
    EXPECT_TRUE(OverwriteRegistryValues(directory_, [](std::vector<wire::CatalogEntry>& entries) {
      for (wire::CatalogEntry& entry : entries) {
        if (entry.key().starts_with("edited")) std::ranges::fill(*entry.mutable_value(), '-');
      }
      return Status();
    }));
  }

  Values ReadValues() const {
    const std::unique_ptr<RecordStore> store = RecordStore::Open(directory_).value();
    EXPECT_TRUE(store->CheckIntegrity());
    const StoreSnapshot snapshot = store->LoadSnapshot();
    EXPECT_FALSE(snapshot.failure);
    Values values;
    for (const wire::CatalogEntry& entry : snapshot.catalog) values[entry.key()] = entry.value();
    return values;
  }

  fs::path directory_;
};

TEST_F(RegistryOverwriteTest, EditsRowsOfEverySizeAndKeepsRowsWithEqualOverflowPages) {
  Values values;
  Values expected_values;
  for (size_t size = 0; size < 13'000; size += size / 100 == 40 ? 1 : 97) {
    const std::string suffix = std::to_string(size);
    values["kept" + suffix] = expected_values["kept" + suffix] = std::string(size, 's');
    values["edited" + suffix] = std::string(size, 's');
    expected_values["edited" + suffix] = std::string(size, '-');
  }
  SaveValues(values);
  OverwriteValues();
  EXPECT_TRUE(ReadValues() == expected_values);
}

TEST_F(RegistryOverwriteTest, KeepsARowWhosePageIsInTheLog) {
  const Values values = {{"edited", std::string(9000, 's')}};
  SaveValues(values);
  {
    const fs::path log_path = directory_ / "records.db-wal";
    std::optional<Database> database = Database::Open(directory_ / "records.db").value();
    ASSERT_TRUE(RowTable(*database, "catalog").Put("other", 0, ""));
    const std::string log = ReadFile(log_path).value();
    const std::string contents = ReadFile(directory_ / "records.db").value();
    database.reset();
    ASSERT_TRUE(WriteFileAtomically(log_path, log));
    ASSERT_TRUE(WriteFileAtomically(directory_ / "records.db", contents));
  }
  OverwriteValues();
  Values stored_values = ReadValues();
  EXPECT_EQ(stored_values.erase(""), 1);  // The entry of the log's row.
  EXPECT_TRUE(stored_values == values);
}

}  // namespace
}  // namespace seqsplit
