#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/merge.pb.h"
#include "restore/file_index.h"
#include "restore/merge_source.h"

namespace seqsplit {

struct MergeInputOptions {
  // Archives, and directories that are or contain the data directories of stopped nodes.
  std::vector<std::filesystem::path> paths;
  std::optional<std::string> passphrase;
  bool accepts_loss = false;  // Leaves the damaged parts of a store out.
  // Receives progress and warnings, as whole sentences, on any thread.
  std::function<void(const std::string&)> report = [](const std::string&) {};
};

// Overwrites the encryption keys of the stores under `directory`, and deletes it.
void EraseTemporaryDirectory(const std::filesystem::path& directory);

// The verified inputs of a restore or a merge. Memory holds their catalogs and the metadata of each
// record, the manifests of files, and no more than two batches of headers and tokens. Not
// thread-safe.
class MergeInputs {
 public:
  using BatchHandler = std::function<Status(wire::MergeBatch batch)>;

  struct Input {
    std::unique_ptr<MergeSource> source;
    SourceDescription description;
    int64_t restore_version = 0;
    int64_t complete_time_ms = 0;  // As in FileIndex::AddEntries.
  };

  // Reads every input completely. Fails with kDataCorrupt if one is truncated or damaged. It copies
  // each store to `temporary_directory`, which is erased after a failure and by the destructor.
  static Result<std::unique_ptr<MergeInputs>> Open(MergeInputOptions options,
                                                   std::filesystem::path temporary_directory);
  ~MergeInputs();

  // Not empty. The input with the latest state of the latest cluster is the first.
  const std::vector<Input>& GetInputs() const { return inputs_; }

  // Passes on every input's catalog and vocabularies, and then the longest copy of each record.
  // `visit` runs on another thread, for one batch at a time. Call this once.
  Status VisitBatches(const BatchHandler& visit);

  // Warns if the record, one of a batch's `partial_file_record_ids`, is a manifest. Only `visit`
  // may call this.
  void ReportOmittedRecord(const std::string& response_id);

  // Reports `warning` unless this has done so. Only `visit` may call it.
  void ReportWarning(const std::string& warning);

  // Returns the records that an input knows of, and that no input has an intact copy of.
  std::vector<wire::RecordMetadata> ListRecordsWithoutCopy() const;

 private:
  class BatchWriter;

  struct IndexedRecord {
    std::string metadata;  // Serialized, with the key votes and the activity time of all inputs.
    int token_count = -1;  // Of the longest copy.
    bool is_visited = false;
    bool is_committed = false;
  };

  MergeInputs(MergeInputOptions options, std::filesystem::path temporary_directory)
      : options_(std::move(options)), temporary_directory_(std::move(temporary_directory)) {}

  Status ScanInput(const std::filesystem::path& path, size_t index);
  Status WriteVocabularies(BatchWriter& writer) const;
  Status WriteRecords(BatchWriter& writer);
  Status WriteLateMarkers(BatchWriter& writer);
  // True if `entry` is the marker of one record, which no input has. A store of release 0.3.0 can
  // have added it to an ambiguous marker, so it must follow those.
  bool IsAmbiguousRecordMarker(const Input& input, const wire::CatalogEntry& entry) const;

  const MergeInputOptions options_;
  const std::filesystem::path temporary_directory_;
  std::vector<Input> inputs_;
  std::mutex scan_mutex_;                         // Guards `records_` while the inputs are scanned.
  std::map<std::string, IndexedRecord> records_;  // By response ID.
  FileIndex files_;                               // Guarded likewise.
  std::set<std::string> reported_warnings_;
};

}  // namespace seqsplit
