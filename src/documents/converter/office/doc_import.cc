// Edits a .doc file in place. The container follows [MS-CFB], and its streams follow [MS-DOC].

#include <algorithm>
#include <set>
#include <stdexcept>
#include <vector>

#include "documents/converter/office/office_import.h"

namespace seqsplit {
namespace {

// A stream's bytes, as blocks within the file. Any access outside it throws std::out_of_range.
struct Stream {
  std::string& file;
  size_t block_size;
  std::vector<size_t> block_offsets;

  size_t GetFileOffset(size_t offset) const {
    return block_offsets.at(offset / block_size) + offset % block_size;
  }

  uint32_t ReadInteger(size_t offset, int byte_count = 4) const {
    uint32_t value = 0;
    while (byte_count-- > 0)
      value = value << 8 | static_cast<unsigned char>(file.at(GetFileOffset(offset + byte_count)));
    return value;
  }

  void WriteByte(size_t offset, uint32_t value) const {
    file.at(GetFileOffset(offset)) = static_cast<char>(value);
  }
};

// Returns the stream `name` of the root storage.
Stream OpenStream(std::string& file, std::string_view name) {
  constexpr uint32_t kMaxSectorNumber = 0xFFFFFFFA;
  constexpr size_t kHeaderTableEntryCount = 109, kEntryBytes = 128, kMiniSectorBytes = 64;
  const Stream header{file, file.size(), {0}};
  const size_t sector_size = header.ReadInteger(0x1E, 2) == 12 ? 4096 : 512;
  const auto get_sector_offset = [&](size_t sector) { return (sector + 1) * sector_size; };
  const auto append_block = [&](Stream& stream, size_t offset) {
    if (stream.block_offsets.size() > file.size() / stream.block_size)
      throw std::out_of_range("cyclic sector chain");
    stream.block_offsets.push_back(offset);
  };
  Stream allocation_table{file, sector_size, {}};
  for (size_t index = 0; index < kHeaderTableEntryCount; ++index)
    allocation_table.block_offsets.push_back(
        get_sector_offset(header.ReadInteger(0x4C + 4 * index)));
  for (uint32_t sector = header.ReadInteger(0x44); sector <= kMaxSectorNumber;
       sector = header.ReadInteger(get_sector_offset(sector) + sector_size - 4)) {
    for (size_t offset = 0; offset + 4 < sector_size; offset += 4) {
      append_block(allocation_table,
                   get_sector_offset(header.ReadInteger(get_sector_offset(sector) + offset)));
    }
  }
  const auto open_chain = [&](size_t sector) {
    Stream stream{file, sector_size, {}};
    for (; sector <= kMaxSectorNumber; sector = allocation_table.ReadInteger(4 * sector))
      append_block(stream, get_sector_offset(sector));
    return stream;
  };
  const Stream directory = open_chain(header.ReadInteger(0x30));
  std::set<size_t> visited_ids;
  for (std::vector<size_t> ids = {directory.ReadInteger(0x4C)}; !ids.empty();) {
    const size_t id = ids.back(), entry = id * kEntryBytes;
    ids.pop_back();
    if (id > kMaxSectorNumber || !visited_ids.insert(id).second) continue;
    ids.insert(ids.end(),
               {directory.ReadInteger(entry + 0x44), directory.ReadInteger(entry + 0x48)});
    std::string entry_name;
    for (size_t offset = 0; offset < 64 && directory.ReadInteger(entry + offset, 2); offset += 2)
      entry_name += static_cast<char>(directory.ReadInteger(entry + offset, 1));
    if (entry_name != name) continue;
    size_t sector = directory.ReadInteger(entry + 0x74);
    if (directory.ReadInteger(entry + 0x78) >= header.ReadInteger(0x38)) return open_chain(sector);
    const Stream mini_table = open_chain(header.ReadInteger(0x3C));
    const Stream container = open_chain(directory.ReadInteger(0x74));
    Stream stream{file, kMiniSectorBytes, {}};
    for (; sector <= kMaxSectorNumber; sector = mini_table.ReadInteger(4 * sector))
      append_block(stream, container.GetFileOffset(sector * kMiniSectorBytes));
    return stream;
  }
  throw std::out_of_range("missing stream");
}

// Changes the type of each field that LibreOffice would recompute to one that it imports as its
// result. `offset` and `byte_count` locate a Plcfld.
void FreezeFields(const Stream& table, size_t offset, size_t byte_count) {
  // The flt values of REF, STYLEREF, SEQ, INFO to NUMCHARS except NUMPAGES, FILENAME to TIME,
  // PAGEREF, FILLIN, EQ, MERGEFIELD, USERNAME, NOTEREF, DOCVARIABLE and DOCPROPERTY.
  static const std::set<uint32_t> kComputedTypes = {2,  3,  5,  10, 12, 14, 15, 16, 17, 18, 19,
                                                    20, 21, 22, 23, 24, 25, 27, 28, 29, 30, 31,
                                                    32, 37, 39, 49, 59, 60, 64, 72, 85};
  constexpr uint32_t kFieldBegin = 0x13, kAutoTextListType = 89;
  const size_t count = byte_count < 4 ? 0 : (byte_count - 4) / 6;
  for (size_t index = 0; index < count; ++index) {
    const size_t field = offset + 4 * (count + 1) + 2 * index;
    if ((table.ReadInteger(field, 1) & 0x1F) == kFieldBegin &&
        kComputedTypes.contains(table.ReadInteger(field + 1, 1))) {
      table.WriteByte(field + 1, kAutoTextListType);
    }
  }
}

// Encodes the LVL at `offset`, and returns its end.
size_t EncodeLevel(const Stream& table, size_t offset) {
  constexpr uint32_t kAlignmentMask = 3, kLegalFlag = 4, kNoRestartFlag = 8;
  const uint32_t flags = table.ReadInteger(offset + 5, 1);
  const bool never_restarts = (flags & kNoRestartFlag) && table.ReadInteger(offset + 26, 1) == 0;
  table.WriteByte(offset + 5,
                  (flags & ~kAlignmentMask) | (flags & kLegalFlag ? kLegalLevelAlignment : 0));
  table.WriteByte(offset + 15, never_restarts ? kContinuousLevelSuffix : 0);
  offset += 28 + table.ReadInteger(offset + 24, 1) + table.ReadInteger(offset + 25, 1);
  return offset + 2 + size_t{2} * table.ReadInteger(offset, 2);
}

// `offset` locates the PlfLst, which the levels of all lists follow.
void EncodeLists(const Stream& table, size_t offset) {
  constexpr size_t kListBytes = 28;
  const size_t list_count = table.ReadInteger(offset, 2);
  size_t level_offset = offset + 2 + list_count * kListBytes;
  for (size_t index = 0; index < list_count; ++index) {
    const bool is_simple = table.ReadInteger(offset + 2 + index * kListBytes + 26, 1) & 1;
    for (int level = 0; level < (is_simple ? 1 : 9); ++level)
      level_offset = EncodeLevel(table, level_offset);
  }
}

// `offset` locates the PlfLfo.
void EncodeListOverrides(const Stream& table, size_t offset) {
  constexpr size_t kOverrideBytes = 16;
  constexpr uint32_t kFormattingFlag = 0x20;
  const size_t override_count = table.ReadInteger(offset);
  size_t data_offset = offset + 4 + override_count * kOverrideBytes;
  for (size_t index = 0; index < override_count; ++index) {
    data_offset += 4;
    for (uint32_t count = table.ReadInteger(offset + 4 + index * kOverrideBytes + 12, 1); count > 0;
         --count) {
      const bool has_level = table.ReadInteger(data_offset + 4, 1) & kFormattingFlag;
      data_offset = has_level ? EncodeLevel(table, data_offset + 8) : data_offset + 8;
    }
  }
}

}  // namespace

std::optional<PreparedImport> PrepareDocImport(std::string_view bytes) try {
  constexpr uint32_t kWord97Version = 0xC0, kEncryptedFlag = 0x100, kTableFlag = 0x200;
  // Offsets in the FIB of pairs of an offset in the table stream and a size.
  constexpr size_t kListsEntry = 0x2E2, kListOverridesEntry = 0x2EA;
  constexpr size_t kFieldEntries[] = {0x11A, 0x122, 0x12A, 0x132, 0x21A, 0x262, 0x272};
  std::string file(bytes);
  const Stream main = OpenStream(file, "WordDocument");
  const uint32_t flags = main.ReadInteger(0x0A, 2);
  if (main.ReadInteger(2, 2) < kWord97Version || (flags & kEncryptedFlag)) return std::nullopt;
  const Stream table = OpenStream(file, flags & kTableFlag ? "1Table" : "0Table");
  for (const size_t entry : kFieldEntries)
    FreezeFields(table, main.ReadInteger(entry), main.ReadInteger(entry + 4));
  if (main.ReadInteger(kListsEntry + 4) > 0) EncodeLists(table, main.ReadInteger(kListsEntry));
  if (main.ReadInteger(kListOverridesEntry + 4) > 0)
    EncodeListOverrides(table, main.ReadInteger(kListOverridesEntry));
  return PreparedImport{std::move(file)};
} catch (const std::out_of_range&) {
  return std::nullopt;
}

}  // namespace seqsplit
