#include "restore/restored_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "backup/archive.h"
#include "base/wall_clock.h"
#include "cluster/merge/merge_rules.h"
#include "store/record_store.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kDayMs = 86'400'000;
constexpr int64_t kCreationUnixMs = 20'000 * kDayMs;

wire::ArchiveEntry BuildRecord(const std::string& response_id, int token_count) {
  wire::ArchiveEntry entry;
  wire::RecordCopy& record = *entry.mutable_record();
  record.set_header("header");
  record.mutable_metadata()->set_response_id(response_id);
  record.mutable_metadata()->set_created_unix_ms(kCreationUnixMs);
  record.mutable_metadata()->set_retention_ms(30 * kDayMs);
  for (int index = 0; index < token_count; ++index) record.add_tokens()->set_index(index);
  return entry;
}

wire::ArchiveEntry BuildCatalogEntry(wire::CatalogEntry::Kind kind, const std::string& key,
                                     const std::string& value) {
  wire::ArchiveEntry entry;
  entry.mutable_catalog_entry()->set_kind(kind);
  entry.mutable_catalog_entry()->set_key(key);
  entry.mutable_catalog_entry()->set_value(value);
  return entry;
}

class RestoredStoreTest : public testing::Test {
 protected:
  RestoredStoreTest() { fs::create_directories(directory_); }
  ~RestoredStoreTest() override { fs::remove_all(directory_); }

  fs::path CreatePath() { return directory_ / std::to_string(++path_count_); }

  fs::path WriteArchive(int64_t cluster_time_ms, std::vector<wire::ArchiveEntry> entries,
                        int64_t latest_unix_ms = 0) {
    fs::path path = CreatePath();
    entries.emplace_back().mutable_cluster()->set_cluster_time_ms(cluster_time_ms);
    entries.back().mutable_cluster()->set_latest_unix_ms(latest_unix_ms);
    ArchiveWriter writer = ArchiveWriter::Create(path, std::nullopt).value();
    for (const wire::ArchiveEntry& entry : entries) EXPECT_TRUE(writer.AppendEntry(entry));
    EXPECT_TRUE(writer.Commit());
    return path;
  }

  StoreSnapshot RestoreArchives(std::vector<fs::path> paths,
                                int64_t unix_ms = kCreationUnixMs + 365 * kDayMs) {
    const auto inputs = MergeInputs::Open({.paths = std::move(paths)}, CreatePath()).value();
    const fs::path output_directory = CreatePath();
    EXPECT_TRUE(
        WriteRestoredStore(*inputs, {"node", "machine", "key", {}, unix_ms}, output_directory));
    return RecordStore::Open(output_directory).value()->LoadSnapshot();
  }

 private:
  const fs::path directory_ =
      fs::path(testing::TempDir()) / fmt::format("restored_store_{}", getpid());
  int path_count_ = 0;
};

TEST_F(RestoredStoreTest, PurgeOfAMatterEmptiesItsEntry) {
  const fs::path archive =
      WriteArchive(kDayMs, {BuildCatalogEntry(wire::CatalogEntry::REGISTRY, "api_key/0", ""),
                            BuildCatalogEntry(wire::CatalogEntry::REGISTRY, "matter/vs_1", "{}"),
                            BuildCatalogEntry(wire::CatalogEntry::PURGE, "vs_1", "")});
  const std::vector<wire::CatalogEntry> entries = RestoreArchives({archive}).catalog;
  const auto matter = std::ranges::find(entries, "matter/vs_1", &wire::CatalogEntry::key);
  ASSERT_NE(matter, entries.end());
  EXPECT_EQ(matter->value(), "");
}

TEST_F(RestoredStoreTest, DISABLED_BatchesOfALargeRegistryFitAMergeRequest) {
  constexpr size_t kMaxRequestBytes = size_t{48} << 20;
  constexpr int kMatterCount = 5400;
  std::vector<wire::ArchiveEntry> entries;
  entries.reserve(kMatterCount);
  for (int index = 0; index < kMatterCount; ++index) {
    entries.push_back(BuildCatalogEntry(
        wire::CatalogEntry::REGISTRY, fmt::format("matter/vs_{}", index), std::string(9400, 'v')));
  }
  const auto inputs =
      MergeInputs::Open({.paths = {WriteArchive(kDayMs, entries)}}, CreatePath()).value();
  EXPECT_TRUE(inputs->VisitBatches([&](const wire::MergeBatch& batch) {
    EXPECT_LE(batch.ByteSizeLong(), kMaxRequestBytes) << "a batch exceeds a request";
    return Status();
  }));
}

TEST_F(RestoredStoreTest, RecordsExpireByTheGreatestClusterTimeAndNotByTheAgeOfTheBackup) {
  const fs::path archive = WriteArchive(kDayMs, {BuildRecord("record", 1)});
  EXPECT_THAT(RestoreArchives({archive}).records, testing::SizeIs(1));
  EXPECT_THAT(RestoreArchives({archive, WriteArchive(29 * kDayMs, {})}).records,
              testing::SizeIs(1));
  EXPECT_THAT(RestoreArchives({archive, WriteArchive(31 * kDayMs, {})}).records,
              testing::IsEmpty());
}

TEST_F(RestoredStoreTest, ClockThatWasAheadCountsOnlyUpToNowOrToItsLatestRecord) {
  const int64_t unix_ms = ReadWallClockMs();
  wire::ArchiveEntry record = BuildRecord("record", 1);
  wire::RecordMetadata& metadata = *record.mutable_record()->mutable_metadata();
  metadata.set_created_unix_ms(unix_ms - kDayMs);
  const auto restore_record = [&] {
    return RestoreArchives({WriteArchive(100 * kDayMs, {record}, unix_ms + 400 * kDayMs)}, unix_ms);
  };
  // By both of the archive's times, the record is older than its markers' lifetime.
  const StoreSnapshot snapshot = restore_record();
  EXPECT_THAT(snapshot.records, testing::SizeIs(1));
  EXPECT_LE(snapshot.state.latest_unix_ms(), ReadWallClockMs());

  metadata.set_generation_id(8);
  metadata.set_created_unix_ms(unix_ms + 10 * kDayMs);
  EXPECT_EQ(restore_record().state.latest_unix_ms(), metadata.created_unix_ms() + 1);
}

TEST_F(RestoredStoreTest, TheLongestCopyGetsTheKeyDecisionOfAShorterOne) {
  wire::ArchiveEntry decided = BuildRecord("record", 2);
  decided.mutable_record()->mutable_metadata()->mutable_key_vote()->set_is_decided(true);
  const StoreSnapshot snapshot =
      RestoreArchives({WriteArchive(2, {decided}),
                       WriteArchive(1, {BuildRecord("record", 3), BuildRecord("record", 40)})});
  ASSERT_THAT(snapshot.records, testing::SizeIs(1));
  EXPECT_EQ(snapshot.records.Unpack(0).token_count(), 40);
  EXPECT_TRUE(snapshot.records.Unpack(0).metadata().key_vote().is_decided());
}

TEST_F(RestoredStoreTest, AFinalLengthCutsTheCopiesOfItsOwnClusterOnly) {
  const fs::path cancelled =
      WriteArchive(2, {BuildRecord("record", 5),
                       BuildCatalogEntry(wire::CatalogEntry::CANCELLATION, "record", "5")});
  const fs::path stale = WriteArchive(1, {BuildRecord("record", 9)});
  EXPECT_EQ(RestoreArchives({cancelled, stale}).records.Unpack(0).token_count(), 5);

  const fs::path continued = WriteArchive(
      1, {BuildRecord("record", 9),
          BuildCatalogEntry(wire::CatalogEntry::REGISTRY, "restore/00000000000000000007", "7")});
  const StoreSnapshot snapshot = RestoreArchives({cancelled, continued});
  EXPECT_EQ(snapshot.records.Unpack(0).token_count(), 9);
  const auto marker = std::ranges::find(snapshot.catalog, "record", &wire::CatalogEntry::key);
  ASSERT_NE(marker, snapshot.catalog.end());
  EXPECT_EQ(ParseFinalLength(*marker), std::nullopt);
}

TEST_F(RestoredStoreTest, TheRestoreVersionGrowsIfTheWallClockIsLate) {
  const StoreSnapshot first = RestoreArchives({WriteArchive(kDayMs, {BuildRecord("record", 1)})});
  std::vector<wire::ArchiveEntry> entries;
  for (const wire::CatalogEntry& entry : first.catalog)
    *entries.emplace_back().mutable_catalog_entry() = entry;
  const StoreSnapshot second = RestoreArchives({WriteArchive(2 * kDayMs, entries)}, /*unix_ms=*/0);
  EXPECT_GT(FindRestoreVersion(second.catalog), FindRestoreVersion(first.catalog));
}

}  // namespace
}  // namespace seqsplit
