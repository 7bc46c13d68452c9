#include "restore/merge_inputs.h"

#include <fcntl.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <future>
#include <ranges>
#include <set>

#include "backup/chunk_file.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "base/wall_clock.h"
#include "cluster/library_keys.h"
#include "cluster/merge/merge_rules.h"
#include "cluster/replication/store_directory.h"
#include "library/backup_hold.h"
#include "node/node_settings.h"
#include "restore/store_salvage.h"
#include "tokenizer/vocabulary_id.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBatchByteCount = size_t{1} << 20;
constexpr int kBatchItemCount = 2048;
constexpr size_t kMaxConcurrentScanCount = 3;
constexpr std::chrono::seconds kProgressInterval(5);

bool IsNodeDirectory(const fs::path& path) {
  const auto has_file = [&](const char* name) { return PathExists(path / name); };
  return has_file("node.key") || std::ranges::any_of(kStoreFileNames, has_file);
}

// Returns the canonical paths of the node directories and the archives at or under `root`. A
// symbolic link is followed only if it points to one of those.
Result<std::set<fs::path>> FindSourcePaths(const fs::path& root) {
  std::set<fs::path> paths;
  if (IsNodeDirectory(root)) paths.insert(root);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(root, error), end; !error && entry != end;
       entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.filename() == "lost+found") entry.disable_recursion_pending();
    // An empty or damaged archive has only its name, and its reader has to refuse it.
    std::error_code ignored;
    bool is_source = path.extension() == ".backup";
    if (entry->is_directory(ignored)) {
      is_source = IsNodeDirectory(path);
    } else if (!is_source && entry->is_regular_file(ignored) && path.extension() != ".partial") {
      SEQSPLIT_ASSIGN_OR_RETURN(is_source, HasArchiveSignature(path));
    }
    if (!is_source) continue;
    paths.insert(fs::canonical(path, error));
    if (error)
      return MakeError(ErrorCode::kNotFound, "cannot open {}: {}", path.string(), error.message());
  }
  if (error) {
    return MakeError(ErrorCode::kIoFailure, "cannot list all of {}: {}", root.string(),
                     error.message());
  }
  if (!paths.empty()) return paths;
  return MakeError(ErrorCode::kNotFound, "{} has no records.db and no archive of `seqsplit backup`",
                   root.string());
}

Result<std::set<fs::path>> ListSourcePaths(const std::vector<fs::path>& paths) {
  std::set<fs::path> source_paths;
  for (const fs::path& path : paths) {
    std::error_code error;
    const fs::path canonical_path = fs::canonical(path, error);
    if (error)
      return MakeError(ErrorCode::kNotFound, "cannot open {}: {}", path.string(), error.message());
    std::set<fs::path> found_paths = {canonical_path};
    if (fs::is_directory(canonical_path, error)) {
      SEQSPLIT_ASSIGN_OR_RETURN(found_paths, FindSourcePaths(canonical_path));
    }
    source_paths.merge(found_paths);
  }
  return source_paths;
}

void ConvertDeferredMarker(wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::DELETION) return;
  const auto conversation = ParseConversationKey(entry.key());
  if (!conversation || !conversation->first.ends_with(kDeferredMarkerPrincipalSuffix)) return;
  std::string owner_id = conversation->first;
  owner_id.resize(owner_id.size() - kDeferredMarkerPrincipalSuffix.size());
  entry.set_key(FormatConversationKey(GetBlobPrincipal(owner_id), conversation->second));
}

// Returns a cluster time up to which `inputs` have every record of the cluster of `source`.
int64_t FindCompleteTime(const std::vector<MergeInputs::Input>& inputs,
                         const MergeInputs::Input& source) {
  constexpr int64_t kMaxBackupDurationMs = std::chrono::hours(6) / std::chrono::milliseconds(1);
  int64_t time_ms = 0;
  std::set<std::string> node_ids;
  for (const MergeInputs::Input& input : inputs) {
    if (input.restore_version != source.restore_version) continue;
    const SourceDescription& description = input.description;
    if (!description.is_archive) {
      node_ids.insert(description.node_id);
      continue;
    }
    // An archive has the time of its last page, and the audit log's batches in its first one.
    time_ms = std::max(time_ms, description.cluster_time_ms - kMaxBackupDurationMs);
    for (const wire::CatalogEntry& entry : description.entries) {
      if (entry.kind() == wire::CatalogEntry::AUDIT) time_ms = std::max(time_ms, entry.version());
    }
  }
  const int64_t missing_count =
      source.description.configuration.nodes_size() - std::ssize(node_ids);
  return !node_ids.empty() && missing_count < kReplicaCount ? INT64_MAX : time_ms;
}

bool IsInFirstBatch(const wire::CatalogEntry& entry) {
  return entry.kind() != wire::CatalogEntry::DELETION &&
         entry.kind() != wire::CatalogEntry::CANCELLATION &&
         entry.kind() != wire::CatalogEntry::CONTEXT_ERASURE;
}

}  // namespace

// Collects items into batches of a bounded size, each of one input.
class MergeInputs::BatchWriter {
 public:
  BatchWriter(const BatchHandler& visit, const FileIndex& files) : visit_(visit), files_(files) {}

  wire::MergeBatch& GetBatch() { return batch_; }

  // Call it after adding `item` to the batch.
  Status FlushIfFull(const Input& input, const google::protobuf::Message& item) {
    byte_count_ += item.ByteSizeLong();
    const bool is_full = byte_count_ >= kBatchByteCount ||
                         batch_.entries_size() + batch_.records_size() >= kBatchItemCount;
    return is_full ? FlushBatch(input) : Status();
  }

  Status FlushBatch(const Input& input) {
    if (batch_.ByteSizeLong() == 0) return {};
    files_.AddIdentityKeys(batch_);
    batch_.set_restore_version(input.restore_version);
    batch_.set_cluster_time_ms(input.description.cluster_time_ms);
    batch_.set_latest_unix_ms(input.description.latest_unix_ms);
    batch_.set_epoch(input.description.configuration.identity().epoch());
    byte_count_ = 0;
    SEQSPLIT_RETURN_IF_ERROR(WaitForVisit());
    pending_visit_ = std::async(
        std::launch::async, [this, &input, batch = std::exchange(batch_, {})]() mutable -> Status {
          const Status status = visit_(std::move(batch));
          if (status) return {};
          return MakeError(status.error().code, "cannot merge {}: {}",
                           input.description.path.string(), status.error().message);
        });
    return {};
  }

  Status WaitForVisit() { return pending_visit_.valid() ? pending_visit_.get() : Status(); }

 private:
  const BatchHandler& visit_;
  const FileIndex& files_;
  wire::MergeBatch batch_;
  size_t byte_count_ = 0;
  std::future<Status> pending_visit_;
};

void EraseTemporaryDirectory(const fs::path& directory) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename() != "records.db-keys") continue;
    const Result<PosixFile> file = PosixFile::Open(entry->path(), O_WRONLY | O_NOFOLLOW);
    if (file && file->WriteAt(0, std::string(file->GetSize().value_or(0), '\0')))
      std::ignore = file->Sync();
  }
  fs::remove_all(directory, error);
}

Result<std::unique_ptr<MergeInputs>> MergeInputs::Open(MergeInputOptions options,
                                                       fs::path temporary_directory) {
  std::unique_ptr<MergeInputs> result(
      new MergeInputs(std::move(options), std::move(temporary_directory)));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::set<fs::path> paths,
                            ListSourcePaths(result->options_.paths));
  result->inputs_.resize(paths.size());
  std::deque<std::future<Status>> scans;
  for (size_t index = 0; const fs::path& path : paths) {
    scans.push_back(
        std::async(std::launch::async, &MergeInputs::ScanInput, result.get(), path, index++));
    if (scans.size() < kMaxConcurrentScanCount) continue;
    SEQSPLIT_RETURN_IF_ERROR(scans.front().get());
    scans.pop_front();
  }
  for (std::future<Status>& scan : scans) SEQSPLIT_RETURN_IF_ERROR(scan.get());
  for (Input& input : result->inputs_) {
    input.complete_time_ms = FindCompleteTime(result->inputs_, input);
    result->files_.AddEntries(input.description.entries, input.complete_time_ms);
  }
  for (const std::string& warning : result->files_.KeepLastVersions())
    result->ReportWarning(warning);
  result->files_.GroupVersions();
  for (size_t index = 0; const Input& input : result->inputs_) {
    const SourceDescription& source = input.description;
    for (const std::string& warning :
         result->files_.ListLostVersionWarnings(source.archived_cluster, source.entries, index))
      result->ReportWarning(warning);
    // An archive has the copy of each file that was moved before its markers were read.
    if (!source.is_archive) {
      for (const std::string& warning : result->files_.ListErasedFileWarnings(source.entries))
        result->ReportWarning(warning);
    }
    result->files_.MarkKeptFiles(source.entries, index++);
  }
  std::ranges::stable_sort(result->inputs_, std::greater(), [](const Input& input) {
    return std::pair(input.restore_version, input.description.cluster_time_ms);
  });
  const auto has_catalog = [](const Input& input) { return !input.description.entries.empty(); };
  if (!result->records_.empty() || std::ranges::any_of(result->inputs_, has_catalog)) return result;
  return MakeError(ErrorCode::kNotFound,
                   "the inputs have no keys and no records; name an archive or the data directory "
                   "of a storage node");
}

MergeInputs::~MergeInputs() {
  inputs_.clear();
  EraseTemporaryDirectory(temporary_directory_);
}

Status MergeInputs::ScanInput(const fs::path& path, size_t index) {
  options_.report(fmt::format("Checking {}.", path.string()));
  const fs::path directory = temporary_directory_ / std::to_string(index);
  Input& input = inputs_[index];
  input.source = fs::is_directory(path) ? CreateDirectorySource(path, directory)
                                        : CreateArchiveSource(path, options_.passphrase, directory);
  RecordTimes record_times;
  int64_t latest_unix_ms = ReadWallClockMs();
  const auto index_record = [&](const wire::RecordMetadata& metadata, const wire::RecordCopy* copy,
                                bool is_committed) {
    if (metadata.is_temporary()) return;
    if (metadata.generation_id() != 0) {
      int64_t& time_ms = record_times[metadata.created_cluster_id()];
      time_ms = std::max(time_ms, metadata.created_cluster_time_ms());
      latest_unix_ms = std::max(latest_unix_ms, metadata.created_unix_ms() + 1);
    }
    const std::lock_guard lock(scan_mutex_);
    IndexedRecord& record = records_[metadata.response_id()];
    wire::RecordMetadata merged = metadata;
    if (!record.metadata.empty()) merged.ParseFromString(record.metadata);
    merged.clear_idempotency_key();
    MergeKeyVote(metadata, merged);
    MergeActivityTime(metadata, merged);
    record.metadata = merged.SerializeAsString();
    record.is_committed |= is_committed;
    if (copy == nullptr) return;
    if (copy->tokens_size() > record.token_count) files_.AddRecord(*copy);
    files_.AddHolder(metadata.response_id(), index);
    record.token_count = std::max(record.token_count, copy->tokens_size());
  };
  SEQSPLIT_ASSIGN_OR_RETURN(input.description, input.source->ScanContents(index_record));
  std::ranges::for_each(input.description.entries, ConvertDeferredMarker);
  for (const auto& [cluster_id, time_ms] : record_times)
    input.description.entries.push_back(BuildRecordTimeEntry(cluster_id, time_ms));
  // A bulk deletion needs a time after the records'. A later one, of a clock that was ahead, would
  // expire the cluster's own records when a merge advances its cluster time.
  input.description.latest_unix_ms = std::min(input.description.latest_unix_ms, latest_unix_ms);
  input.restore_version = FindRestoreVersion(input.description.entries);
  for (const std::string& damage : input.description.damage_descriptions) {
    if (!options_.accepts_loss) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "{}: {}. Use another copy, or add --accept-loss to take its intact parts",
                       path.string(), damage);
    }
    options_.report(fmt::format("Warning: {}: {}.", path.string(), damage));
  }
  return {};
}

Status MergeInputs::VisitBatches(const BatchHandler& visit) {
  BatchWriter writer(visit, files_);
  files_.AddLostCopyKeys(writer.GetBatch());
  for (const Input& input : inputs_) {
    const std::vector<wire::CatalogEntry>& entries = input.description.entries;
    for (const wire::CatalogEntry& entry : entries) {
      if (IsInFirstBatch(entry)) *writer.GetBatch().add_entries() = entry;
    }
    SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
    for (const wire::CatalogEntry& entry : entries) {
      if (IsInFirstBatch(entry) || entry.kind() == wire::CatalogEntry::CANCELLATION ||
          files_.IsDependentMarker(entry) || IsAmbiguousRecordMarker(input, entry))
        continue;
      SEQSPLIT_RETURN_IF_ERROR(writer.FlushIfFull(input, *writer.GetBatch().add_entries() = entry));
    }
    SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteVocabularies(writer));
  SEQSPLIT_RETURN_IF_ERROR(WriteRecords(writer));
  SEQSPLIT_RETURN_IF_ERROR(WriteLateMarkers(writer));
  return writer.WaitForVisit();
}

bool MergeInputs::IsAmbiguousRecordMarker(const Input& input,
                                          const wire::CatalogEntry& entry) const {
  if (entry.kind() != wire::CatalogEntry::DELETION || entry.version() <= input.complete_time_ms ||
      ParseConversationKey(entry.key()))
    return false;
  const auto record = records_.find(entry.key());
  return record == records_.end() || record->second.token_count < 0;
}

Status MergeInputs::WriteLateMarkers(BatchWriter& writer) {
  const auto write_marker = [&](const Input& input, const wire::CatalogEntry& marker,
                                bool is_ambiguous) {
    writer.GetBatch().set_has_ambiguous_markers(is_ambiguous);
    return writer.FlushIfFull(input, *writer.GetBatch().add_entries() = marker);
  };
  const auto write_markers = [&](const auto& is_selected, bool are_ambiguous) -> Status {
    for (const Input& input : inputs_) {
      for (const wire::CatalogEntry& entry : input.description.entries) {
        if (is_selected(input, entry))
          SEQSPLIT_RETURN_IF_ERROR(write_marker(input, entry, are_ambiguous));
      }
      SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
    }
    return {};
  };
  const auto is_replacement = [&](const Input&, const wire::CatalogEntry& entry) {
    return ParseSuccessorKey(entry) && files_.IsReplacementApplicable(entry.key());
  };
  const auto is_ambiguous = [&](const Input&, const wire::CatalogEntry& entry) {
    return files_.IsAmbiguousMarker(entry);
  };
  SEQSPLIT_RETURN_IF_ERROR(write_markers(is_replacement, /*are_ambiguous=*/false));
  SEQSPLIT_RETURN_IF_ERROR(write_markers(is_ambiguous, /*are_ambiguous=*/true));
  for (const Input& input : inputs_) {
    for (const wire::CatalogEntry& entry : input.description.entries) {
      const std::optional<wire::CatalogEntry> marker = files_.BuildIncompleteMoveMarker(entry);
      if (marker) SEQSPLIT_RETURN_IF_ERROR(write_marker(input, *marker, /*is_ambiguous=*/true));
    }
    SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
  }
  return write_markers(std::bind_front(&MergeInputs::IsAmbiguousRecordMarker, this),
                       /*are_ambiguous=*/false);
}

void MergeInputs::ReportWarning(const std::string& warning) {
  if (reported_warnings_.insert(warning).second) options_.report(warning);
}

void MergeInputs::ReportOmittedRecord(const std::string& response_id) {
  const std::string description = files_.DescribeFile(response_id);
  if (description.empty()) return;
  ReportWarning(
      fmt::format("Warning: {} is left out, because the inputs lack a part of it. If another node "
                  "has that, merge both directories in one command.",
                  description));
}

Status MergeInputs::WriteVocabularies(BatchWriter& writer) const {
  std::set<std::string> written_ids;
  for (const Input& input : inputs_) {
    std::error_code ignored;
    for (const fs::path& path : fs::directory_iterator(
             input.description.file_directory / kVocabularyDirectoryName, ignored)) {
      if (path.extension() != ".json" || written_ids.contains(path.stem())) continue;
      SEQSPLIT_ASSIGN_OR_RETURN(std::string contents, ReadFile(path));
      if (ComputeVocabularyId(contents) != path.stem()) {
        options_.report(fmt::format("Warning: {} is damaged and is left out.", path.string()));
        continue;
      }
      written_ids.insert(path.stem());
      writer.GetBatch().add_vocabulary_files(std::move(contents));
      SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
    }
  }
  return {};
}

Status MergeInputs::WriteRecords(BatchWriter& writer) {
  // By restore version and response ID. A final length is the same in all inputs of one cluster.
  std::map<int64_t, std::map<std::string, wire::CatalogEntry>> cancellations;
  for (const Input& input : inputs_) {
    for (const wire::CatalogEntry& entry : input.description.entries) {
      if (entry.kind() != wire::CatalogEntry::CANCELLATION) continue;
      wire::CatalogEntry& marker = cancellations[input.restore_version][entry.key()];
      if (marker.value().empty()) marker = entry;
    }
  }
  std::map<const Input*, std::vector<wire::RecordCopy>> manifests;
  size_t visited_count = 0;
  auto report_time = std::chrono::steady_clock::now() + kProgressInterval;
  for (const Input& input : inputs_) {
    // Of equal copies, this selects that of the latest cluster, which a merge treats as its own.
    const auto is_selected = [&](const std::string& response_id, int token_count) {
      const auto record = records_.find(response_id);
      return record != records_.end() && !record->second.is_visited &&
             record->second.token_count == token_count &&
             files_.ClassifyRecord(response_id) != FileIndex::RecordRole::kReplaced;
    };
    const auto write_record = [&](wire::RecordCopy copy) -> Status {
      IndexedRecord& record = records_.at(copy.metadata().response_id());
      record.is_visited = true;
      wire::RecordMetadata merged;
      merged.ParseFromString(record.metadata);
      MergeKeyVote(merged, *copy.mutable_metadata());
      MergeActivityTime(merged, *copy.mutable_metadata());
      if (auto marker = cancellations[input.restore_version].extract(merged.response_id())) {
        TruncateToFinalLength(marker.mapped(), copy);
        *writer.GetBatch().add_entries() = std::move(marker.mapped());
      }
      ++visited_count;
      if (const auto now = std::chrono::steady_clock::now(); now >= report_time) {
        report_time = now + kProgressInterval;
        options_.report(fmt::format("Merged {} of {} records.", visited_count, records_.size()));
      }
      const FileIndex::RecordRole role = files_.ClassifyRecord(merged.response_id());
      if (role == FileIndex::RecordRole::kManifest) {
        manifests[&input].push_back(std::move(copy));
        return {};
      }
      if (role == FileIndex::RecordRole::kPartial)
        writer.GetBatch().add_partial_file_record_ids(merged.response_id());
      files_.ConvertToSubstitute(copy);
      return writer.FlushIfFull(input, *writer.GetBatch().add_records() = std::move(copy));
    };
    SEQSPLIT_RETURN_IF_ERROR(input.source->VisitRecords(is_selected, write_record));
    SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
  }
  for (const Input& input : inputs_) {
    for (wire::RecordCopy& manifest : manifests[&input]) {
      files_.ConvertToSubstitute(manifest);
      SEQSPLIT_RETURN_IF_ERROR(
          writer.FlushIfFull(input, *writer.GetBatch().add_records() = std::move(manifest)));
    }
    for (const auto& [id, marker] : std::exchange(cancellations[input.restore_version], {}))
      SEQSPLIT_RETURN_IF_ERROR(
          writer.FlushIfFull(input, *writer.GetBatch().add_entries() = marker));
    SEQSPLIT_RETURN_IF_ERROR(writer.FlushBatch(input));
  }
  return {};
}

std::vector<wire::RecordMetadata> MergeInputs::ListRecordsWithoutCopy() const {
  std::vector<wire::RecordMetadata> records;
  for (const IndexedRecord& record : std::views::values(records_)) {
    if (record.is_committed && record.token_count < 0)
      records.emplace_back().ParseFromString(record.metadata);
  }
  return records;
}

}  // namespace seqsplit
