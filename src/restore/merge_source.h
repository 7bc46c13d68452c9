#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/archive.pb.h"
#include "base/error.h"
#include "cluster/replication.pb.h"

namespace seqsplit {

// All that a source has except its records.
struct SourceDescription {
  std::filesystem::path path;
  std::filesystem::path file_directory;  // Has the CA and the vocabularies, as a node's does.
  bool is_archive = false;
  wire::ArchivedCluster archived_cluster;  // Empty unless `is_archive`.
  std::string node_id;                     // Empty unless the source has a state file.
  wire::Configuration configuration;
  int64_t cluster_time_ms = 0;
  int64_t latest_unix_ms = 0;
  std::vector<wire::CatalogEntry> entries;
  std::string model_name;  // Empty if it is unknown.
  int weight_bit_count = 0;
  std::vector<std::string> damage_descriptions;  // Of the parts that are left out.
};

// An archive, or a stopped node's directory of any release. It is never modified. Not thread-safe.
class MergeSource {
 public:
  // `copy` is an intact one, or null. The summary then only has key votes, and `is_committed` tells
  // whether it proves that the record has existed.
  using SummaryHandler = std::function<void(const wire::RecordMetadata& metadata,
                                            const wire::RecordCopy* copy, bool is_committed)>;
  using RecordFilter = std::function<bool(const std::string& response_id, int token_count)>;
  using RecordHandler = std::function<Status(wire::RecordCopy record)>;

  virtual ~MergeSource() = default;

  // Reads and verifies everything. Call it once, before VisitRecords.
  virtual Result<SourceDescription> ScanContents(const SummaryHandler& handle_summary) = 0;

  virtual Status VisitRecords(const RecordFilter& is_selected, const RecordHandler& visit) = 0;
};

// Each source keeps its temporary files in `temporary_directory`, which the caller deletes.
std::unique_ptr<MergeSource> CreateArchiveSource(std::filesystem::path path,
                                                 std::optional<std::string> passphrase,
                                                 std::filesystem::path temporary_directory);
std::unique_ptr<MergeSource> CreateDirectorySource(std::filesystem::path path,
                                                   std::filesystem::path temporary_directory);

}  // namespace seqsplit
