#include "store/registry_overwrite.h"

#include <endian.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "base/bytes.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "store/row_table.h"

namespace seqsplit {
namespace {

// See https://sqlite.org/fileformat2.html#b_tree_pages and #record_format.
constexpr size_t kPageNumberByteCount = sizeof(uint32_t);
constexpr std::string_view kRegistryRowPrefix = "0/";  // Of a row's key; see CatalogTables.

struct RowEdit {
  std::string old_bytes;
  std::string new_bytes;
};
// By the key and the checksum of the old row. SQLite never moves those to an overflow page.
using RowEdits = std::map<std::string, RowEdit, std::less<>>;

struct FileRange {
  uint64_t offset = 0;
  size_t byte_count = 0;
};

// Returns the body of the row's record, in which the index 0 has no bytes. SQLite stores one
// checksum in 65,536 with fewer than 8 bytes, and such a row is not found.
std::string EncodeRow(const std::string& key, const std::string& value) {
  const uint64_t checksum = htobe64(ComputeRowChecksum(key, /*index=*/0, value));
  return key + std::string(ViewAsBytes(std::span(&checksum, 1))) + value;
}

Result<RowEdits> BuildRowEdits(Database& database, const RegistryEditor& edit_entries) {
  std::vector<std::pair<std::string, std::string>> rows;
  std::vector<wire::CatalogEntry> entries;
  SEQSPLIT_RETURN_IF_ERROR(
      RowTable(database, "catalog").VisitIntactRows([&](const DatabaseRow& row) {
        wire::CatalogEntry entry;
        if (row.GetBytes(0).starts_with(kRegistryRowPrefix) &&
            ParseRowValue(row.GetBytes(3), entry)) {
          rows.emplace_back(row.GetBytes(0), row.GetBytes(3));
          entries.push_back(std::move(entry));
        }
        return Status();
      }));
  SEQSPLIT_RETURN_IF_ERROR(edit_entries(entries));
  RowEdits edits;
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto& [key, old_value] = rows[index];
    const std::string new_value = entries.at(index).SerializeAsString();
    if (new_value == old_value || new_value.size() != old_value.size()) continue;
    const std::string old_bytes = EncodeRow(key, old_value);
    edits[old_bytes.substr(0, key.size() + sizeof(uint64_t))] = {old_bytes,
                                                                 EncodeRow(key, new_value)};
  }
  return edits;
}

// Returns an empty string for an unreadable page. The first page has the index 0.
std::string ReadPage(const PosixFile& file, uint64_t page_index, size_t page_size) {
  std::string page(page_size, '\0');
  return file.ReadAt(page_index * page_size, std::as_writable_bytes(std::span(page))) ? page : "";
}

// `page_suffix` is the part of a page from the file offset `offset` on. Returns the ranges that
// have `bytes` from there, in order, or none if a byte differs.
std::vector<FileRange> LocateRow(const PosixFile& file, size_t page_size, uint64_t offset,
                                 std::string_view page_suffix, std::string_view bytes) {
  // The number of the first overflow page starts with a null byte, which no JSON value has.
  const size_t local_byte_count = std::ranges::mismatch(bytes, page_suffix).in1 - bytes.begin();
  std::vector<FileRange> ranges{{offset, local_byte_count}};
  bytes.remove_prefix(local_byte_count);
  for (std::string link(page_suffix.substr(local_byte_count)); !bytes.empty();) {
    uint32_t page_number = 0;
    if (link.size() >= kPageNumberByteCount)
      std::memcpy(&page_number, link.data(), kPageNumberByteCount);
    if (page_number == 0) return {};
    const uint64_t page_index = be32toh(page_number) - 1;
    link = ReadPage(file, page_index, page_size);
    const std::string_view part = bytes.substr(0, page_size - kPageNumberByteCount);
    if (link.empty() || link.compare(kPageNumberByteCount, part.size(), part) != 0) return {};
    ranges.push_back({page_index * page_size + kPageNumberByteCount, part.size()});
    bytes.remove_prefix(part.size());
  }
  return ranges;
}

Status OverwriteRows(const PosixFile& file, size_t page_size, const RowEdits& edits) {
  SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  for (uint64_t page_index = 0; page_index < file_size / page_size; ++page_index) {
    const std::string page = ReadPage(file, page_index, page_size);
    for (size_t offset = 0; (offset = page.find(kRegistryRowPrefix, offset)) != std::string::npos;
         ++offset) {
      const std::string_view suffix = std::string_view(page).substr(offset);
      const auto next_edit = edits.upper_bound(suffix);
      if (next_edit == edits.begin()) continue;
      const auto edit = std::prev(next_edit);
      if (!suffix.starts_with(edit->first)) continue;
      std::string_view new_bytes = edit->second.new_bytes;
      for (const FileRange& range : LocateRow(file, page_size, page_index * page_size + offset,
                                              suffix, edit->second.old_bytes)) {
        SEQSPLIT_RETURN_IF_ERROR(file.WriteAt(range.offset, new_bytes.substr(0, range.byte_count)));
        new_bytes.remove_prefix(range.byte_count);
      }
    }
  }
  return file.Sync();
}

}  // namespace

Status OverwriteRegistryValues(const std::filesystem::path& store_directory,
                               const RegistryEditor& edit_entries) {
  const std::string path = store_directory / "records.db";
  SEQSPLIT_ASSIGN_OR_RETURN(Database database, Database::OpenReadOnly(path));
  SEQSPLIT_RETURN_IF_ERROR(TolerateCorruption(database));
  SEQSPLIT_ASSIGN_OR_RETURN(RowEdits edits, BuildRowEdits(database, edit_entries));
  if (!edits.empty() && PathExists(path + "-wal")) {
    // The log's copy of such a row can share its overflow pages with the database file's.
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string log, ReadFile(path + "-wal"));
    std::erase_if(edits, [&](const auto& edit) { return log.contains(edit.first); });
  }
  if (edits.empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t page_size, database.QueryInteger("PRAGMA page_size"));
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile file, PosixFile::Open(path, O_RDWR));
  return OverwriteRows(file, page_size, edits);
}

}  // namespace seqsplit
