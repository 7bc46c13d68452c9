#include "backup/archive.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using Entries = std::vector<std::string>;  // Serialized.
using Passphrase = std::optional<std::string>;
using testing::HasSubstr;

std::string BuildRecordEntry(const std::string& header) {
  wire::ArchiveEntry entry;
  entry.mutable_record()->set_header(header);
  return entry.SerializeAsString();
}

class ArchiveTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(directory_); }
  void TearDown() override { fs::remove_all(directory_); }

  std::string WriteArchive(const Entries& entries, const Passphrase& passphrase = std::nullopt) {
    ArchiveWriter writer = ArchiveWriter::Create(path_, passphrase).value();
    for (const std::string& bytes : entries) {
      wire::ArchiveEntry entry;
      EXPECT_TRUE(entry.ParseFromString(bytes));
      EXPECT_TRUE(writer.AppendEntry(entry));
    }
    EXPECT_TRUE(writer.Commit());
    return ReadFile(path_).value();
  }

  Result<Entries> ReadArchive(const Passphrase& passphrase = std::nullopt) {
    Entries entries;
    SEQSPLIT_RETURN_IF_ERROR(VisitArchiveEntries(path_, passphrase, [&](wire::ArchiveEntry& entry) {
      entries.push_back(entry.SerializeAsString());
      return Status();
    }));
    return entries;
  }

  void ReplaceFile(const std::string& bytes) {
    fs::remove(path_);
    std::ofstream(path_, std::ios::binary) << bytes;
  }

  std::optional<ErrorCode> GetReadError(const std::string& bytes,
                                        const Passphrase& passphrase = std::nullopt) {
    ReplaceFile(bytes);
    const Result<Entries> entries = ReadArchive(passphrase);
    if (entries) return std::nullopt;
    EXPECT_THAT(entries.error().message, HasSubstr(path_.string()));
    return entries.error().code;
  }

  const fs::path directory_ = fs::path(testing::TempDir()) / EncodeHex(GenerateRandomBytes(8));
  const fs::path path_ = directory_ / "office.backup";
};

TEST_F(ArchiveTest, ReadsWhatWasWritten) {
  for (const Passphrase& passphrase : {Passphrase(), Passphrase("pass phrase")}) {
    // The second list fills one chunk exactly.
    for (const Entries& entries :
         {Entries{}, Entries{BuildRecordEntry(std::string((1 << 20) - 12, 'x'))},
          Entries{BuildRecordEntry("a"), BuildRecordEntry(GenerateRandomBytes(3 << 20)),
                  BuildRecordEntry("b")}}) {
      WriteArchive(entries, passphrase);
      EXPECT_TRUE(ReadArchive(passphrase).value() == entries);
      EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    }
  }
}

TEST_F(ArchiveTest, DetectsEveryTruncationAndEveryChangedByte) {
  const std::string file = WriteArchive({BuildRecordEntry("first"), BuildRecordEntry("second")});
  for (size_t offset = 0; offset < file.size(); ++offset) {
    EXPECT_EQ(GetReadError(file.substr(0, offset)), ErrorCode::kDataCorrupt) << offset;
    std::string damaged_file = file;
    damaged_file[offset] ^= '\x80';
    EXPECT_EQ(GetReadError(damaged_file),
              offset < 16 ? ErrorCode::kInvalidArgument : ErrorCode::kDataCorrupt)
        << offset;
  }
  EXPECT_EQ(GetReadError(file + "\n"), ErrorCode::kDataCorrupt);
}

TEST_F(ArchiveTest, DetectsDroppedAndReorderedChunks) {
  for (const Passphrase& passphrase : {Passphrase(), Passphrase("pass phrase")}) {
    const std::string file =
        WriteArchive({BuildRecordEntry(GenerateRandomBytes(3 << 20))}, passphrase);
    const size_t chunk_size = 4 + (1 << 20) + (passphrase ? 17 : 32);
    const size_t second_offset = 56 + (passphrase ? 57 : 0) + chunk_size;
    std::string changed_file = file;
    changed_file.erase(second_offset, chunk_size);
    EXPECT_EQ(GetReadError(changed_file, passphrase), ErrorCode::kDataCorrupt);
    changed_file.insert(second_offset + chunk_size, file, second_offset, chunk_size);
    EXPECT_EQ(GetReadError(changed_file, passphrase), ErrorCode::kDataCorrupt);
    EXPECT_EQ(GetReadError(file.substr(0, second_offset), passphrase), ErrorCode::kDataCorrupt);
  }
}

TEST_F(ArchiveTest, DistinguishesAWrongPassphraseFromDamage) {
  std::string file = WriteArchive({BuildRecordEntry("confidential")}, "right");
  EXPECT_FALSE(file.contains("confidential"));
  EXPECT_EQ(GetReadError(file), ErrorCode::kUnauthenticated);
  EXPECT_EQ(GetReadError(file, "wrong"), ErrorCode::kUnauthenticated);
  file[30] ^= 1;  // In the salt.
  EXPECT_EQ(GetReadError(file, "right"), ErrorCode::kDataCorrupt);
}

TEST_F(ArchiveTest, SkipsAnUnknownKindOnlyIfItIsOptional) {
  const std::string unknown_kind = "\xA2\x06\x01x";  // Field 100.
  WriteArchive({"\x08\x01" + unknown_kind, BuildRecordEntry("a")});
  EXPECT_EQ(ReadArchive().value(), Entries{BuildRecordEntry("a")});
  EXPECT_EQ(GetReadError(WriteArchive({unknown_kind})), ErrorCode::kUnsupported);
}

TEST_F(ArchiveTest, RefusesALaterFormatVersion) {
  std::string preamble = WriteArchive({}).substr(0, 24);
  preamble[16] = 2;
  EXPECT_EQ(GetReadError(preamble + ComputeSha256(preamble)), ErrorCode::kUnsupported);
}

TEST_F(ArchiveTest, RefusesAFileNameWithADirectory) {
  wire::ArchiveEntry entry;
  entry.mutable_vocabulary_file()->set_name("../state");
  EXPECT_EQ(GetReadError(WriteArchive({entry.SerializeAsString()})), ErrorCode::kDataCorrupt);
}

TEST_F(ArchiveTest, KeepsTheEarlierArchiveUntilTheCommit) {
  std::ofstream(path_.string() + ".partial") << "from a killed process";
  const std::string file = WriteArchive({BuildRecordEntry("earlier")});
  {
    ArchiveWriter writer = ArchiveWriter::Create(path_, std::nullopt).value();
    wire::ArchiveEntry entry;
    entry.mutable_record()->set_header(std::string(2 << 20, 'x'));
    ASSERT_TRUE(writer.AppendEntry(entry));
    EXPECT_EQ(ArchiveWriter::Create(path_, std::nullopt).error().code, ErrorCode::kConflict);
  }
  EXPECT_EQ(ReadFile(path_).value(), file);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), fs::directory_iterator()), 1);
  EXPECT_EQ(ArchiveWriter::Create(directory_, std::nullopt).error().code,
            ErrorCode::kInvalidArgument);
}

TEST_F(ArchiveTest, ReadsThePassphraseAsEditorsSaveIt) {
  for (const char* text :
       {"s p\xC3\xA4ss", "s p\xC3\xA4ss\n", "\xEF\xBB\xBFs p\xC3\xA4ss\r\n\r\n"}) {
    ReplaceFile(text);
    EXPECT_EQ(ReadPassphraseFile(path_).value(), "s p\xC3\xA4ss");
  }
  for (const std::string& text :
       {std::string(), std::string("\nx"), std::string("\xFF\xFEp\0", 4)}) {
    ReplaceFile(text);
    EXPECT_FALSE(ReadPassphraseFile(path_));
  }
}

}  // namespace
}  // namespace seqsplit
