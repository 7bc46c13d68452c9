#pragma once

// What an indexer or a route reads of the library: matters and their files.
// See docs/internals/library.md.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster/context_tags.h"
#include "cluster/library_keys.h"
#include "cluster/registry_reader.h"

namespace seqsplit {

enum class MatterRole : uint8_t { kRead, kEdit };

// The sender of a request. The first two fields are as in Principal.
struct LibraryUser {
  std::string person_id;
  int first_readable_rotation = 0;
  AccessCheck check_access;         // Must pass where each of their changes commits.
  std::string preferred_matter_id;  // FindFile searches it first.
};

struct Matter {
  std::string id;  // "vs_" and 24 hexadecimal digits.
  std::string name;
  std::string description;
  std::string metadata_json = "{}";
  int64_t created_unix_ms = 0;
  int64_t retention_ms = 0;  // From the last activity to the erasure. 0 is unlimited.
  int64_t last_active_unix_ms = 0;
  MatterRole role = MatterRole::kRead;  // Of the user for whom it was read, if any.
};

struct FileText {
  std::string text;  // As in Document.
  std::vector<std::string> warnings;
};

// The purposes of the files in which the server keeps its own objects.
inline constexpr char kReviewPurpose[] = "seqsplit.review";
inline constexpr char kReviewResultsPurpose[] = "seqsplit.review_results";
inline constexpr char kChecklistPurpose[] = "seqsplit.checklist";
inline constexpr char kBatchPurpose[] = "seqsplit.batch";

inline bool IsInternalPurpose(std::string_view purpose) {
  return purpose == kReviewPurpose || purpose == kReviewResultsPurpose ||
         purpose == kChecklistPurpose || purpose == kBatchPurpose;
}

// The bytes and text of an ID never change, and are the same under each of its owners.
struct FileInfo {
  std::string id;        // "file-" and 24 hexadecimal digits.
  std::string owner_id;  // A matter's ID, or a person's for an upload outside any matter.
  std::string name;
  std::string purpose = "assistants";
  std::string sha256;  // Of the bytes, in hexadecimal.
  std::string uploader_id;
  std::string attributes_json = "{}";
  std::string sync_sources_json;  // See api/library/sync_sources.h.
  int rename_count = 0;
  std::string text_encoding;  // The one that its upload named, if any.
  std::string batch_id;       // Of the batch that added it to its matter.
  // Of the latest requests with an Idempotency-Key that set its attributes; see creation_key.h.
  std::vector<std::string> request_digests;
  int64_t created_unix_ms = 0;
  int64_t first_attached_unix_ms = 0;  // Set only if its matter has had the file before.
  size_t byte_count = 0;
  size_t text_byte_count = 0;  // 0 if the file has no text, so there is nothing to index.
  size_t token_count = 0;      // With the model at the time of the upload.
  int page_count = 0;
  std::string error_code;  // These two are set if the conversion failed.
  std::string error_message;

  // The remaining fields locate the file's records.
  std::string blob_id;
  std::string manifest_id;
  int64_t restore_version = 0;  // Of the cluster that wrote the manifest. It outranks `revision`.
  int64_t revision = 0;
  std::vector<std::string> replaced_blob_ids;  // An internal file makes these blobs obsolete.
  std::string incarnation_id;                  // Of an internal file; see object_deletions.h.
  std::string first_version_id;   // Of the earliest file that this one has replaced, if any.
  std::string successor_blob_id;  // This blob is obsolete if that one is stored or has a marker.
  int first_readable_rotation = 0;
  std::vector<std::string> byte_part_ids;
  std::vector<std::string> text_part_ids;

  bool operator==(const FileInfo&) const = default;
};

// Returns the time by which a matter's files are ordered.
inline int64_t GetListTime(const FileInfo& file) {
  return file.first_attached_unix_ms != 0 ? file.first_attached_unix_ms : file.created_unix_ms;
}

using FilesById = std::map<std::string, std::shared_ptr<const FileInfo>>;

struct ObsoleteFile {
  std::shared_ptr<const FileInfo> file;
  std::string successor_blob_id;  // Empty if the file is of a deleted object.
};

// An immutable snapshot of one owner's files. A file is the latest of its blobs that are not
// obsolete.
struct FileTable {
  FilesById files;
  FilesById internal_files;  // No route of files reads or changes these.
  // One for each blob, by file ID. They await their erasure.
  std::multimap<std::string, ObsoleteFile> obsolete_files;

  bool IsObsolete(const FileInfo& file) const {
    const auto [begin, end] = obsolete_files.equal_range(file.id);
    return std::any_of(
        begin, end, [&](const auto& entry) { return entry.second.file->blob_id == file.blob_id; });
  }
};

struct ReachableFiles {
  std::shared_ptr<const FileTable> table;
  // If false, `table` can lack files, and its attributes can be outdated.
  bool is_complete = true;
};

// Every function blocks, and is thread-safe. None may run on the core's thread or on an I/O thread.
// After the check of a request's key, results include every change that was confirmed before that
// request. A failure with kUnavailable is transient.
class LibraryReader {
 public:
  virtual ~LibraryReader() = default;

  // Fails with kNotFound unless `user` is a member, exactly as for an unknown ID, and with
  // kPermissionDenied if `required_role` is kEdit and the member only reads.
  virtual Result<Matter> CheckAccess(const LibraryUser& user, const std::string& matter_id,
                                     MatterRole required_role) = 0;

  // Returns the matters of which `user` is a member, newest first.
  virtual Result<std::vector<Matter>> ListMatters(const LibraryUser& user) = 0;

  // Searches the matters of `user`, and then their own uploads. Fails with kNotFound. The result
  // can be from an incomplete table.
  virtual Result<FileInfo> FindFile(const LibraryUser& user, const std::string& file_id) = 0;

  // The functions below check no access.

  // A matter that a successful result lacks has been erased.
  virtual Result<std::vector<Matter>> ListAllMatters() = 0;

  // Returns the same pointer, without a network round trip, until a file of `owner_id` changes.
  virtual Result<ReachableFiles> ListReachableFiles(const std::string& owner_id) = 0;

  // The same, but fails with kUnavailable unless the table is complete.
  virtual Result<std::shared_ptr<const FileTable>> ListFiles(const std::string& owner_id) = 0;

  // Both fail with kNotFound if `file` has been deleted.
  virtual Result<FileText> ReadText(const FileInfo& file) = 0;
  virtual Result<std::string> ReadBytes(const FileInfo& file) = 0;

  // Calls `listener`, which must not block, within about a second after a matter or a file has been
  // added, changed or erased through any node. The calls end when the result is destroyed.
  [[nodiscard]] virtual std::shared_ptr<void> WatchChanges(std::function<void()> listener) = 0;
};

// Returns the ResponseHeader::context_tags of a prompt that contains text of `file`. Its cached
// context is then erased with the file, and with its owner.
inline std::vector<std::string> ListContextTags(const FileInfo& file) {
  return {file.owner_id, FormatBlobTag({file.owner_id, file.blob_id}),
          file.owner_id + "/" + file.id};
}

// Returns the text that replaces a request's file part. `name` can be empty.
inline std::string FormatFilePart(const std::string& name, const std::string& text) {
  // Parts are joined with one newline, so a blank line follows the document, as on the page.
  return (name.empty() ? "" : "Document: " + name + "\n\n") + text + "\n";
}

}  // namespace seqsplit
