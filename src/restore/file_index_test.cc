#include "restore/file_index.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"
#include "library/moved_files.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Role = FileIndex::RecordRole;

constexpr const char* kPrincipal = "vs_1/files";

std::string FormatMarkerKey(const std::string& blob_id) {
  return FormatConversationKey(kPrincipal, HashConversation(blob_id));
}

std::string FormatCopyKey(const std::string& blob_id) { return FormatBlobTag({"vs_1", blob_id}); }

class FileIndexTest : public testing::Test {
 protected:
  void AddRecord(const std::string& blob_id, const std::string& response_id,
                 const wire::ResponseHeader& header) {
    wire::RecordCopy record;
    record.mutable_metadata()->set_response_id(response_id);
    record.mutable_metadata()->set_principal(kPrincipal);
    record.mutable_metadata()->set_conversation_hash(HashConversation(blob_id));
    record.set_header(header.SerializeAsString());
    index_.AddRecord(record);
  }

  void AddManifest(const std::string& blob_id) {
    json metadata;
    metadata["metadata"]["file"] = {{"name", blob_id}, {"text_part_ids", {blob_id + "/part"}}};
    wire::ResponseHeader header;
    header.set_api_metadata(metadata.dump());
    AddRecord(blob_id, blob_id + "/manifest", header);
  }

  void AddPart(const std::string& blob_id) {
    wire::ResponseHeader header;
    header.set_blob_part("text");
    AddRecord(blob_id, blob_id + "/part", header);
  }

  void AddFile(const std::string& blob_id) {
    AddManifest(blob_id);
    AddPart(blob_id);
  }

  // An empty `successor_id` makes it a person's deletion.
  void AddMarker(const std::string& blob_id, const std::string& successor_id) {
    wire::CatalogEntry marker;
    marker.set_kind(wire::CatalogEntry::DELETION);
    marker.set_key(FormatMarkerKey(blob_id));
    if (!successor_id.empty()) AppendSuccessor(HashConversation(successor_id), marker);
    index_.AddEntries({&marker, 1});
  }

  // The marker is from after the time up to which the inputs are complete.
  void AddMove(const std::string& blob_id, const std::string& copy_key) {
    wire::CatalogEntry marker;
    marker.set_kind(wire::CatalogEntry::DELETION);
    marker.set_key(FormatMarkerKey(blob_id));
    marker.set_version(2);
    AppendCopyKey(copy_key, marker);
    AppendNoSuccessorFlag(marker);
    index_.AddEntries({&marker, 1}, /*complete_time_ms=*/1);
  }

  bool IsKept(const std::string& blob_id) {
    return index_.ClassifyRecord(blob_id + "/manifest") == Role::kManifest;
  }

  FileIndex index_;
};

TEST_F(FileIndexTest, FileIsWholeOnlyWithItsManifestAndParts) {
  AddFile("whole");
  AddManifest("manifest only");
  AddPart("part only");
  EXPECT_EQ(index_.ClassifyRecord("whole/manifest"), Role::kManifest);
  EXPECT_EQ(index_.ClassifyRecord("whole/part"), Role::kOrdinary);
  EXPECT_EQ(index_.ClassifyRecord("manifest only/manifest"), Role::kPartial);
  EXPECT_EQ(index_.ClassifyRecord("part only/part"), Role::kPartial);
  EXPECT_EQ(index_.DescribeFile("manifest only/manifest"), R"(the file "manifest only" of vs_1)");
}

TEST_F(FileIndexTest, LastWholeVersionOutlastsItsMarker) {
  AddFile("1");
  AddFile("3");
  AddManifest("4");
  for (int version = 1; version <= 4; ++version)
    AddMarker(std::to_string(version), std::to_string(version + 1));
  EXPECT_EQ(index_.ClassifyRecord("1/manifest"), Role::kReplaced);
  EXPECT_TRUE(index_.IsReplacementApplicable(FormatMarkerKey("2")));
  EXPECT_EQ(index_.ClassifyRecord("3/manifest"), Role::kManifest);
  EXPECT_FALSE(index_.IsReplacementApplicable(FormatMarkerKey("3")));
}

TEST_F(FileIndexTest, OnlyTheReplacementsOnACycleAreIgnored) {
  for (const char* blob_id : {"0", "1", "3", "4", "5"}) AddFile(blob_id);
  for (int version = 0; version < 3; ++version)
    AddMarker(std::to_string(version), std::to_string(version + 1));
  AddMarker("3", "1");
  AddMarker("4", "4");
  AddMarker("4", "5");
  index_.KeepLastVersions();
  for (const std::string blob_id : {"0", "4"})
    EXPECT_EQ(index_.ClassifyRecord(blob_id + "/manifest"), Role::kReplaced);
  for (const std::string blob_id : {"1", "3", "5"}) {
    EXPECT_EQ(index_.ClassifyRecord(blob_id + "/manifest"), Role::kManifest);
    EXPECT_FALSE(index_.IsReplacementApplicable(FormatMarkerKey(blob_id)));
  }
}

TEST_F(FileIndexTest, CycleWithADeletionOrAFurtherVersionKeepsNoMember) {
  for (const std::string successor_id : {"", "further"}) {
    for (const char* prefix : {"a", "b"}) AddFile(prefix + successor_id);
    AddMarker("a" + successor_id, "b" + successor_id);
    AddMarker("b" + successor_id, "a" + successor_id);
    AddMarker("a" + successor_id, successor_id);
  }
  AddFile("further");
  index_.KeepLastVersions();
  for (const std::string blob_id : {"b", "afurther", "bfurther"})
    EXPECT_EQ(index_.ClassifyRecord(blob_id + "/manifest"), Role::kReplaced) << blob_id;
  EXPECT_EQ(index_.ClassifyRecord("further/manifest"), Role::kManifest);
}

TEST_F(FileIndexTest, DeletionCoversEveryEarlierVersion) {
  constexpr int kVersionCount = 100'000;
  AddFile("0");
  for (int version = 0; version < kVersionCount; ++version)
    AddMarker(std::to_string(version), std::to_string(version + 1));
  AddMarker(std::to_string(kVersionCount), "");
  EXPECT_EQ(index_.ClassifyRecord("0/manifest"), Role::kReplaced);
}

TEST_F(FileIndexTest, UnflaggedMarkerKeepsOnlyTheLastVersionOfASyncedFile) {
  int64_t unix_ms = 0;
  const auto add_deleted_file = [&](const std::string& blob_id, const std::string& path,
                                    const std::string& sha256, bool is_flagged = false) {
    json attributes = {{"path", path}};
    if (blob_id != "uploaded" && blob_id != "updated") attributes["volume_id"] = "volume";
    attributes["directory"] = blob_id == "other directory" ? "/b" : "/a";
    json metadata;
    metadata["metadata"]["file"] = {{"name", blob_id},
                                    {"blob_id", blob_id},
                                    {"sha256", sha256},
                                    {"sync_sources_json", blob_id == "updated" ? "[]" : ""},
                                    {"created_unix_ms", ++unix_ms},
                                    {"attributes_json", attributes.dump()}};
    wire::ResponseHeader header;
    header.set_api_metadata(metadata.dump());
    AddRecord(blob_id, blob_id, header);
    wire::CatalogEntry marker;
    marker.set_kind(wire::CatalogEntry::DELETION);
    marker.set_key(FormatMarkerKey(blob_id));
    marker.set_version(unix_ms);
    if (is_flagged) AppendNoSuccessorFlag(marker);
    index_.AddEntries({&marker, 1}, /*complete_time_ms=*/1);
  };
  add_deleted_file("certain", "certain.txt", "1");
  add_deleted_file("edited", "a.txt", "2");
  add_deleted_file("moved", "a.txt", "3");
  add_deleted_file("last", "b.txt", "3");
  add_deleted_file("other directory", "b.txt", "3", /*is_flagged=*/true);
  add_deleted_file("flagged", "flagged.txt", "4", /*is_flagged=*/true);
  add_deleted_file("uploaded", "uploaded.txt", "5");
  add_deleted_file("updated", "updated.txt", "6");
  const std::vector<std::string> warnings = index_.KeepLastVersions();
  ASSERT_EQ(warnings.size(), 1);
  EXPECT_TRUE(warnings[0].contains(R"("b.txt")"));
  EXPECT_EQ(index_.ClassifyRecord("last"), Role::kManifest);
  for (const std::string blob_id : {"certain", "edited", "moved", "flagged", "uploaded"})
    EXPECT_EQ(index_.ClassifyRecord(blob_id), Role::kOrdinary) << blob_id;
}

TEST_F(FileIndexTest, MoveNeedsASubstituteUnlessItLeadsToAWholeOrDeletedBlob) {
  for (const std::string outcome : {"partial", "whole", "deleted", "replaced", "renamed"}) {
    AddFile("source/" + outcome);
    AddMove("source/" + outcome, FormatCopyKey("first copy/" + outcome));
    AddMove("first copy/" + outcome, FormatCopyKey(outcome));
  }
  AddManifest("partial");
  AddFile("whole");
  AddMove("deleted", kNoCopyKey);
  AddMarker("replaced", "whole");
  AddMove("renamed", kUnknownCopyKey);
  EXPECT_EQ(index_.KeepLastVersions().size(), 2);
  for (const std::string outcome : {"partial", "renamed"}) {
    EXPECT_TRUE(IsKept("source/" + outcome)) << outcome;
    wire::RecordCopy part;
    part.mutable_metadata()->set_response_id("source/" + outcome + "/part");
    wire::ResponseHeader header;
    header.set_blob_part("text");
    part.set_header(header.SerializeAsString());
    index_.ConvertToSubstitute(part);
    EXPECT_EQ(part.metadata().conversation_hash(),
              HashConversation(DeriveSubstituteBlobId({"vs_1", outcome})));
  }
  for (const std::string outcome : {"whole", "deleted", "replaced"})
    EXPECT_FALSE(IsKept("source/" + outcome)) << outcome;
}

TEST_F(FileIndexTest, FileThatWasReplacedAndThenMovedKeepsItsLastWholeVersion) {
  AddFile("1");
  AddFile("2");
  AddMarker("1", "2");
  AddMarker("2", "3");
  AddMove("3", FormatCopyKey("copy"));
  EXPECT_EQ(index_.KeepLastVersions().size(), 1);
  EXPECT_FALSE(IsKept("1"));
  EXPECT_TRUE(IsKept("2"));
}

TEST_F(FileIndexTest, CopiesThatNameEachOtherAreBothDeleted) {
  AddFile("first");
  AddMove("first", FormatCopyKey("second"));
  AddMove("second", FormatCopyKey("first"));
  EXPECT_TRUE(index_.KeepLastVersions().empty());
  EXPECT_FALSE(IsKept("first"));
}

TEST_F(FileIndexTest, MarkerOfAnInterruptedWriteErasesNoWholeCopy) {
  AddFile("1");
  AddMarker("1", "1");
  EXPECT_EQ(index_.ClassifyRecord("1/manifest"), Role::kManifest);
}

}  // namespace
}  // namespace seqsplit
