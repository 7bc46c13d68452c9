#include "audit/audit_query.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace seqsplit {
namespace {

AuditPart BuildPart(const std::vector<AuditEntry>& entries) {
  const auto [first, last] = std::ranges::minmax_element(entries, {}, &AuditEntry::unix_ms);
  return {first->unix_ms(), last->unix_ms(),
          [bytes = EncodeAuditEntries(entries)] { return DecodeAuditEntries(bytes); }};
}

std::vector<std::string> ListIdsOfAllPages(const AuditPartList& list, AuditQuery query) {
  std::vector<std::string> ids;
  do {
    const AuditPage page = SelectAuditEntries(list, query).value();
    EXPECT_LE(page.entries.size(), query.limit);
    for (const AuditEntry& entry : page.entries) ids.push_back(entry.id());
    query.cursor = page.next_cursor;
  } while (!query.cursor.empty());
  return ids;
}

TEST(AuditQueryTest, PagesHaveEachEntryOnceWithItsOutcomeAlthoughPartsOverlap) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    AuditQuery query{.since_unix_ms = 10, .until_unix_ms = 90, .limit = 1 + random() % 20};
    if (seed % 2 == 0) query.max_duration = {};
    if (seed % 3 > 0) query.outcome = seed % 3 == 1 ? AuditEntry::UNKNOWN : AuditEntry::SUCCEEDED;
    std::map<size_t, std::vector<AuditEntry>> entries_by_part;
    std::vector<std::string> expected_ids;
    for (int index = 0; index < 200; ++index) {
      AuditEntry entry;
      entry.set_unix_ms(index / 2);
      entry.set_id(fmt::format("{}{:03x}", FormatAuditIdPrefix(entry.unix_ms()), index));
      for (int copy_index = 0; copy_index < 3; ++copy_index) {
        if (random() % 4 == 0) {
          entry.set_status(200);
          entry.set_outcome(AuditEntry::SUCCEEDED);
        }
        entries_by_part[(index + random() % 30) / 10].push_back(entry);
      }
      if (entry.unix_ms() >= 10 && entry.unix_ms() < 90 &&
          query.outcome.value_or(entry.outcome()) == entry.outcome()) {
        expected_ids.insert(expected_ids.begin(), entry.id());
      }
    }
    AuditPartList list;
    for (const auto& [index, entries] : entries_by_part) list.parts.push_back(BuildPart(entries));
    std::ranges::sort(list.parts, std::greater(), &AuditPart::last_unix_ms);
    ASSERT_EQ(ListIdsOfAllPages(list, query), expected_ids) << "seed " << seed;
  }
}

TEST(AuditQueryTest, EntryExpiresOnlyIfItPrecedesBothTimes) {
  AuditEntry entry = CreateAuditEntry("file.add", "node0");
  const auto is_listed = [&](int64_t expiry_unix_ms, int64_t expiry_cluster_time_ms) {
    const AuditQuery query{.expiry_unix_ms = expiry_unix_ms,
                           .expiry_cluster_time_ms = expiry_cluster_time_ms};
    return !ListIdsOfAllPages({{BuildPart({entry})}}, query).empty();
  };
  EXPECT_TRUE(is_listed(entry.unix_ms() + 1, 11));  // As release 0.3.0 packed it.
  entry.set_cluster_time_ms(10);
  EXPECT_TRUE(is_listed(entry.unix_ms() + 1, 10));
  EXPECT_TRUE(is_listed(entry.unix_ms(), 11));
  EXPECT_FALSE(is_listed(entry.unix_ms() + 1, 11));
}

TEST(AuditQueryTest, ActionSelectsWholeWords) {
  const AuditPartList list{{BuildPart(
      {CreateAuditEntry("file.add", "node0"), CreateAuditEntry("file.add_batch", "node0")})}};
  EXPECT_EQ(ListIdsOfAllPages(list, {.action = "file"}).size(), 2);
  EXPECT_EQ(ListIdsOfAllPages(list, {.action = "file.add"}).size(), 1);
  EXPECT_EQ(ListIdsOfAllPages(list, {.action = "fil"}).size(), 0);
}

TEST(AuditQueryTest, DamagedPartFailsToDecode) {
  std::string bytes = EncodeAuditEntries(std::vector{CreateAuditEntry("file.add", "node0")});
  bytes.back() ^= 1;
  EXPECT_EQ(DecodeAuditEntries(bytes).error().code, ErrorCode::kDataCorrupt);
}

}  // namespace
}  // namespace seqsplit
