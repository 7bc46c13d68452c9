#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "backup/archive.pb.h"
#include "cluster/merge.pb.h"
#include "library/library_reader.h"

namespace seqsplit {

// Knows which files of the library are whole in the inputs of a restore or a merge, and which
// replacements apply. The records of a file have their own replicas, so an input can have only
// some, and it can have the marker of a replaced file without its successor. Not thread-safe.
class FileIndex {
 public:
  enum class RecordRole : uint8_t {
    kOrdinary,  // Also a part of a whole file, or any record of a deleted one.
    kManifest,  // Of a whole file. It must follow the parts.
    kPartial,   // The inputs lack another record of its file.
    kReplaced,  // IsReplacementApplicable or IsAmbiguousMarker accepts the marker of its file.
  };

  // Call these two with the contents of all inputs before the others. The inputs have every version
  // that the cluster of `entries` stored up to the cluster time `complete_time_ms`.
  void AddRecord(const wire::RecordCopy& record);
  void AddEntries(std::span<const wire::CatalogEntry> entries,
                  int64_t complete_time_ms = INT64_MAX);

  // True if AddRecord has received a manifest and all parts of the blob with `marker_key`. Further
  // calls of AddRecord can follow.
  bool HasAllRecords(const std::string& marker_key) const;

  // Call it after AddRecord, for each input that has the record.
  void AddHolder(const std::string& response_id, size_t input_index);

  // Call these three after all calls of the above, in this order. The first ignores cyclic
  // replacements, incomplete moves and the ambiguous markers of last versions, and returns the
  // warnings. The third takes each input's `entries`.
  std::vector<std::string> KeepLastVersions();
  void GroupVersions();
  void MarkKeptFiles(std::span<const wire::CatalogEntry> entries, size_t input_index);

  // Release 0.3.0 erased an edited object's earlier version during a backup too, whose archive can
  // then have neither. Returns the warnings for the input that has `cluster` and `entries`. Call it
  // after KeepLastVersions.
  std::set<std::string> ListLostVersionWarnings(const wire::ArchivedCluster& cluster,
                                                std::span<const wire::CatalogEntry> entries,
                                                size_t input_index);

  // Returns a warning for each whole, ordinary file that an uncertain marker in `entries` erases.
  // Call it after KeepLastVersions.
  std::set<std::string> ListErasedFileWarnings(std::span<const wire::CatalogEntry> entries);

  RecordRole ClassifyRecord(const std::string& response_id);

  // True if `entry` is the marker of a replaced blob, or of one record of a blob. A store of
  // release 0.3.0 writes the second kind without kBlobRecordMarkerValue. Also true if it is
  // ambiguous or ignored.
  bool IsDependentMarker(const wire::CatalogEntry& entry) const;

  // True if `entry` is an ambiguous marker, and the inputs lack a record of its blob. Only the
  // cluster into which they are merged can know that.
  bool IsAmbiguousMarker(const wire::CatalogEntry& entry) const;

  // Returns the marker of a move if `entry` is that of an incomplete one, or of a version whose
  // successors lead only to one. The cluster into which the inputs are merged can have the copy.
  std::optional<wire::CatalogEntry> BuildIncompleteMoveMarker(wire::CatalogEntry entry) const;

  // Turns a record of a moved file whose copy is lost into one of its substitute, and leaves any
  // other unchanged. A blob's parts must precede its manifests.
  void ConvertToSubstitute(wire::RecordCopy& record);

  // Fills the batch's `lost_copy_keys`.
  void AddLostCopyKeys(wire::MergeBatch& batch) const;

  // True if the successors of the blob with `marker_key` lead to a whole or a deleted one.
  bool IsReplacementApplicable(const std::string& marker_key);

  // Fills the batch's `file_identity_keys`, `file_versions`, `file_ids` and `successor_blob_ids`.
  void AddIdentityKeys(wire::MergeBatch& batch) const;

  // Returns a description of the file if `response_id` is a manifest, and otherwise an empty
  // string.
  std::string DescribeFile(const std::string& response_id) const;

 private:
  struct Blob {
    std::string description;   // Empty without a manifest.
    std::string identity_key;  // Of a replaced blob, it becomes that of its successor.
    std::string file_id;       // Of an ordinary file of a matter.
    std::string blob_id;
    std::string id;  // These two are as in FileInfo.
    std::string name;
    std::unique_ptr<FileInfo> internal_file;
    std::unique_ptr<FileInfo> synced_file;
    std::vector<std::string> part_ids;
    Blob* successor =
        nullptr;  // Of a replaced blob. After GroupVersions, the last one of its chain.
    std::set<std::string> successor_keys;
    // Of the uncertain markers of its move. After KeepLastVersions, only of an incomplete move.
    std::set<std::string> copy_keys;
    // The copy for which this blob can be the substitute. The blob is deleted if it is whole.
    std::optional<BlobTag> lost_copy;
    std::set<size_t> input_indices;  // Of the inputs with a manifest.
    bool is_deleted = false;
    bool has_certain_marker = false;
    bool has_no_successor_flag = false;
    bool is_marker_ignored = false;
    bool is_on_cycle = false;      // Of replacements.
    std::optional<bool> is_whole;  // These two are computed at their first use.
    std::optional<bool> is_replaced;
  };
  struct IndexedRecord {
    Blob* blob = nullptr;
    bool is_manifest = false;
    bool names_successor = false;  // The manifest would make its blob obsolete.
  };

  static bool IsAmbiguous(const Blob& blob);
  bool HasAllRecords(const Blob& blob) const;
  bool IsWhole(Blob& blob) const;
  bool IsReplaced(Blob& blob);
  // These four are in file_index_moves.cc.
  bool IsMoveComplete(const std::string& marker_key);
  std::optional<BlobTag> FindLastCopy(const Blob& blob);
  std::vector<std::string> ResolveMoves();
  void KeepLastVersionsOfMovedFiles(std::vector<std::string>& warnings);

  std::map<std::string, Blob> blobs_;                   // By the key of their marker.
  std::map<std::string, IndexedRecord> records_;        // By response ID.
  std::map<std::string, wire::FileVersions> versions_;  // By identity key.
  // The keys of the markers of conversations, and those of deleted objects up to their last slash.
  std::set<std::string> deletion_keys_;
  std::set<std::string> purged_principals_;
  // These two map the IDs of a substitute's records to those of its source's, and back.
  std::map<std::string, std::string> source_record_ids_;
  std::map<std::string, std::string> substitute_record_ids_;
};

}  // namespace seqsplit
