#include "reviews/review_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <unordered_set>

#include "cluster/library_keys.h"
#include "cluster/merge/merge_rules.h"
#include "library/blob_records.h"
#include "library/object_deletions.h"
#include "reviews/stored_object.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxResultFileCount = 8;
// A larger file of results is not merged again, which bounds the memory of a write.
constexpr size_t kMaxMergedFileBytes = 512 << 10;
constexpr int kMaxReadAttemptCount = 16;
constexpr std::chrono::milliseconds kReadRetryInterval(20);
// Set in a result that a merge of result files has taken from its original file.
constexpr char kRestoreVersionField[] = "restore_version";
// Set in a verdict that release 0.3.0 has merged into its file. It can be from any cluster up to
// its restore version, so only the revision orders it among the results of those.
constexpr char kUnknownOriginField[] = "has_unknown_origin";

int64_t GetInteger(const json& object, const char* name) {
  constexpr int64_t kLimit = int64_t{1} << 52;
  const auto value = object.find(name);
  if (value == object.end() || !value->is_number_integer()) return 0;
  return std::clamp<int64_t>(value->get<int64_t>(), 0, kLimit);
}

int64_t GetRevision(const FileInfo& file) {
  return GetInteger(json::parse(file.attributes_json), "revision");
}

// A restored cluster allocates the stored revisions after its backup again. Restore versions grow
// with each millisecond, so this sum is not reused. It is not stored: release 0.3.0 reads 32 bits.
int64_t GetPublicRevision(const FileInfo& file) { return file.restore_version + GetRevision(file); }

auto GetDefinitionOrder(const FileInfo& file) {
  return std::tuple(file.restore_version, GetRevision(file), file.id);
}

void MergeResult(const std::string& id, json result, ReviewResults& results) {
  const auto get_order = [](const json& value) {
    return std::pair(GetInteger(value, kRestoreVersionField),
                     std::tuple(GetInteger(value, "revision"), !IsMissingFileCell(value),
                                GetInteger(value, kRowRevisionField)));
  };
  json& current = results[id];
  auto order = get_order(result);
  const auto current_order = get_order(current);
  if ((order.first > current_order.first ? result : current).contains(kUnknownOriginField))
    order.first = current_order.first;
  if (current.is_null() || order > current_order) current = std::move(result);
}

// Release 0.3.0 stored any upload with an internal purpose, so the next functions trust no file.

bool IsValidDefinition(const json& definition) try {
  const Review review = definition.get<Review>();  // A checklist has a review's name and columns.
  return definition.at("name").is_string() && definition.at("columns").is_array() &&
         std::ranges::all_of(review.sections, [&](const DocumentSection& section) {
           return section.document_index < review.documents.size();
         });
} catch (const json::exception&) {
  return false;
}

bool IsValidResult(const json& result) {
  if (!result.is_object()) return false;
  const auto is_absent_or_string = [&](const char* name) {
    return !result.contains(name) || result.at(name).is_string();
  };
  const json verdict = result.value("verdict", json());
  return std::ranges::all_of(std::array{"type", "status", "error", "person_name", "text", "label"},
                             is_absent_or_string) &&
         (verdict.is_null() || verdict.is_string()) &&
         result.value("closest_passage", json::object()).is_object();
}

void LogInvalidFile(const FileInfo& file) {
  spdlog::warn("{} of {} is no valid {} and is ignored", file.id, file.owner_id, file.purpose);
}

std::unexpected<Error> MakeAbsenceError(std::string_view id) {
  return MakeError(ErrorCode::kNotFound, "'{}' was not found.", id);
}

std::unexpected<Error> MakeContentionError(std::string_view id) {
  return MakeError(ErrorCode::kUnavailable, "'{}' was changed during each of {} reads. Try again.",
                   id, kMaxReadAttemptCount);
}

std::string FormatCellRemovalLockName(const std::string& review_id) {
  return "cell_removal/" + review_id;
}

std::unordered_set<std::string> ListVerdictIds(const Review& review) {
  std::unordered_set<std::string> ids;
  for (const ReviewDocument& document : review.documents) {
    for (const ReviewColumn& column : review.columns)
      ids.insert(FormatVerdictId(FormatCellId(document, column)));
  }
  return ids;
}

// Large requests must not crowd out a small object, so that is never refused.
Result<RequestMemory::Reservation> ReserveCopies(size_t byte_count, size_t copy_count) {
  constexpr size_t kMaxSmallObjectBytes = 128 << 10;
  RequestMemory& memory = RequestMemory::GetProcessMemory();
  const auto total_bytes = static_cast<int64_t>(copy_count * byte_count);
  if (byte_count <= kMaxSmallObjectBytes) return memory.ReserveBytes(total_bytes);
  return memory.TryReserveBytes(total_bytes);
}

Result<RequestMemory::Reservation> ReserveDefinitionMemory(const FileInfo& file) {
  constexpr size_t kCopyCount = 5;  // The bytes, their JSON, the review, and a reply in two forms.
  return ReserveCopies(file.byte_count, kCopyCount);
}

}  // namespace

bool IsCellOfEarlierRow(const json& cell, const ReviewDocument& document) {
  return cell.contains(kRowRevisionField)
             ? GetInteger(cell, kRowRevisionField) < document.row_revision
             : document.has_earlier_cells;
}

// Every release stores only the message.
bool IsMissingFileCell(const json& result) {
  const auto error = result.find("error");
  if (error == result.end() || !error->is_string()) return false;
  const auto& message = error->get_ref<const std::string&>();
  return message == MakeUnknownFileError().error().message ||
         (message.starts_with("'file-") && message.ends_with("' was not found."));
}

Result<std::shared_ptr<const FileTable>> ReviewStore::ReadFileTable() const {
  if (owner_id_ != user_.person_id) return library_.ListFiles(owner_id_);
  SEQSPLIT_ASSIGN_OR_RETURN(FileTable table, library_.ListOwnFiles(user_));
  return std::make_shared<const FileTable>(std::move(table));
}

Result<std::vector<FileInfo>> ReviewStore::ListFiles(std::string_view purpose,
                                                     const std::string& id) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  std::vector<FileInfo> files;
  for (const auto& [file_id, file] : table->internal_files) {
    if (file->purpose == purpose && file->name == id) files.push_back(*file);
  }
  if (purpose != kReviewResultsPurpose)
    std::ranges::sort(files, std::greater(), GetDefinitionOrder);
  return files;
}

Result<std::map<std::string, FileInfo>> ReviewStore::ListDefinitions(
    std::string_view purpose) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  std::map<std::string, FileInfo> files;
  for (const auto& [file_id, file] : table->internal_files) {
    if (file->purpose != purpose) continue;
    FileInfo& current = files.try_emplace(file->name, *file).first->second;
    if (GetDefinitionOrder(*file) > GetDefinitionOrder(current)) current = *file;
  }
  return files;
}

Result<StoredDefinition> ReviewStore::ReadDefinition(std::string_view purpose,
                                                     const std::string& id) const {
  for (int attempt_count = 0; attempt_count < kMaxReadAttemptCount; ++attempt_count) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, ListFiles(purpose, id));
    auto file = files.begin();
    for (; file != files.end(); ++file) {
      SEQSPLIT_ASSIGN_OR_RETURN(RequestMemory::Reservation memory, ReserveDefinitionMemory(*file));
      const Result<std::string> bytes = library_.ReadBytes(*file);
      if (!bytes && bytes.error().code == ErrorCode::kNotFound) break;  // It was replaced.
      if (!bytes) return std::unexpected(bytes.error());
      json content = ParseStoredObject(*bytes);
      if (IsValidDefinition(content)) {
        content["id"] = id;
        return StoredDefinition{std::move(content), GetPublicRevision(*file), std::move(memory)};
      }
      LogInvalidFile(*file);
    }
    if (file == files.end()) return MakeAbsenceError(id);
    std::this_thread::sleep_for(kReadRetryInterval);
  }
  return MakeContentionError(id);
}

Result<StoredDefinition> ReviewStore::WriteDefinition(
    std::string_view purpose, const std::string& id, std::optional<int64_t> expected_revision,
    const DefinitionBuilder& build_definition) const {
  StoredDefinition next;
  const auto write_file = [&](const LibraryUser& holder, int64_t revision) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<FileInfo> replaced_files, ListFiles(purpose, id));
    const Result<StoredDefinition> current = ReadDefinition(purpose, id);
    if (!current && current.error().code != ErrorCode::kNotFound &&
        current.error().code != ErrorCode::kDataCorrupt)
      return std::unexpected(current.error());
    Result<json> content = build_definition(current ? &*current : nullptr);
    // An equal definition is written again, because its first write can be unconfirmed.
    const bool is_repeat = content && current && *content == current->content;
    if (expected_revision && !is_repeat && (!current || current->revision != *expected_revision)) {
      return MakeError(ErrorCode::kConflict,
                       "'{}' was changed or deleted after revision {}. Read it again.", id,
                       *expected_revision);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(next.content, std::move(content));
    FileInfo file{.owner_id = owner_id_, .name = id, .purpose = std::string(purpose)};
    file.first_readable_rotation = user_.first_readable_rotation;
    SEQSPLIT_ASSIGN_OR_RETURN(file.restore_version, library_.ReadRestoreVersion());
    for (const FileInfo& replaced : replaced_files) {
      file.replaced_blob_ids.push_back(replaced.blob_id);
      revision = std::max(revision, GetRevision(replaced) + 1);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead deletions,
                              library_.GetClient().RunCall<RegistryRead>(
                                  ReadRegistryCall{FormatObjectDeletionPrefix(file)}));
    file.incarnation_id = replaced_files.empty() ? SelectNewIncarnationId(deletions.entries, file)
                                                 : replaced_files.front().incarnation_id;
    file.attributes_json = json{{"name", next.content.at("name")}, {"revision", revision}}.dump();
    next.revision = GetPublicRevision(file);
    SEQSPLIT_RETURN_IF_ERROR(library_.StoreInternalFile(holder, file, next.content.dump()));
    return {};
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, ListFiles(purpose, id));
  SEQSPLIT_RETURN_IF_ERROR(library_.GetRevisionAllocator().RunExclusively(
      user_, owner_id_, id, files.empty() ? 0 : GetRevision(files.front()) + 1, write_file));
  return next;
}

Status ReviewStore::DeleteDefinition(std::string_view purpose, const std::string& id) const {
  const auto delete_files = [&](const LibraryUser& holder, int64_t /*revision*/) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<FileInfo> files, ListFiles(purpose, id));
    if (purpose == kReviewPurpose) {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto result_files, ListFiles(kReviewResultsPurpose, id));
      files.insert(files.end(), result_files.begin(), result_files.end());
    }
    if (!files.empty()) return library_.DeleteObjects(holder, owner_id_, files);
    const std::string key_prefix = FormatObjectDeletionPrefix(
        {.owner_id = owner_id_, .name = id, .purpose = std::string(purpose)});
    // This change confirms the deletion of an earlier attempt.
    return library_.GetClient().ChangeRegistry(
        nullptr, [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
          if (read_registry(key_prefix).empty()) return MakeAbsenceError(id);
          return RegistryChange();
        });
  };
  return library_.GetRevisionAllocator().RunExclusively(user_, owner_id_, id, 0, delete_files);
}

std::string FormatRestoredStepTag(const std::string& step_tag, int64_t restore_version) {
  return fmt::format("{}_{}", step_tag, restore_version);
}

Status ReviewStore::DeleteSteps(const std::vector<std::string>& step_tags) const {
  if (step_tags.empty()) return {};
  const auto build_change =
      [step_tags, principal = GetBlobPrincipal(owner_id_)](const RegistryReader& read_registry) {
        RegistryChange change;
        const RegistryEntries restores = read_registry(kRestoreKeyPrefix);
        for (const std::string& tag : step_tags) {
          change.conversation_deletions.push_back({.principal = principal, .conversation = tag});
          for (const auto& [key, digits] : restores) {
            change.conversation_deletions.push_back(
                {.principal = principal,
                 .conversation = FormatRestoredStepTag(tag, std::atoll(digits.c_str()))});
          }
        }
        return change;
      };
  return library_.GetClient().ChangeRegistry(nullptr, build_change);
}

Status ReviewStore::MergeResultFile(const FileInfo& file, const ResultFilter& is_needed,
                                    ReviewResults& results) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, library_.ReadBytes(file));
  json object = ParseStoredObject(bytes);
  if (object.is_null() || !std::ranges::all_of(object, IsValidResult)) {
    LogInvalidFile(file);
    return {};
  }
  for (auto& [id, result] : object.get_ref<json::object_t&>()) {
    if (is_needed && !is_needed(id)) continue;
    // A new verdict has a file of its own.
    if (object.size() > 1 && !result.contains(kRestoreVersionField) &&
        result.value("type", "") == "verdict")
      result[kUnknownOriginField] = true;
    if (!result.contains(kRestoreVersionField) ||
        GetInteger(result, kRestoreVersionField) > file.restore_version)
      result[kRestoreVersionField] = file.restore_version;
    MergeResult(id, std::move(result), results);
  }
  return {};
}

Result<ReviewResults> ReviewStore::ReadResults(const Review& review) const {
  if (review.columns.empty()) return ReadSelectedResults(review.id, nullptr);
  std::unordered_set<std::string> ids;
  for (const ReviewDocument& document : review.documents) {
    for (const ReviewColumn& column : review.columns) {
      const std::string cell_id = FormatCellId(document, column);
      ids.insert({cell_id, FormatVerdictId(cell_id)});
    }
  }
  return ReadSelectedResults(review.id, [&](const std::string& id) { return ids.contains(id); });
}

Result<std::set<std::string>> ReviewStore::ListDocumentsWithCells(
    const std::string& review_id) const {
  std::set<std::string> document_ids;
  SEQSPLIT_RETURN_IF_ERROR(ReadSelectedResults(review_id, [&](const std::string& result_id) {
    document_ids.insert(result_id.substr(0, result_id.find('-')));
    return false;
  }));
  return document_ids;
}

Result<RequestMemory::Reservation> ReviewStore::ReserveResultMemory(const Review& review) const {
  constexpr size_t kCopyCount = 12;  // Measured for the JSON, the reply's JSON, and its text.
  constexpr size_t kMaxMeanCellBytes = 512;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListFiles(kReviewResultsPurpose, review.id));
  size_t byte_count = 0;
  for (const FileInfo& file : files) byte_count += file.byte_count;
  // The files also have the results of removed rows and columns.
  if (!review.columns.empty()) {
    byte_count =
        std::min(byte_count, kMaxMeanCellBytes * review.documents.size() * review.columns.size());
  }
  return ReserveCopies(byte_count, kCopyCount);
}

// A file that a concurrent change has replaced is contained in its successor, so each attempt reads
// only the new files.
Result<ReviewResults> ReviewStore::ReadSelectedResults(const std::string& review_id,
                                                       const ResultFilter& is_needed) const {
  ReviewResults results;
  std::set<std::string> merged_file_ids;
  for (int attempt_count = 0; attempt_count < kMaxReadAttemptCount; ++attempt_count) {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListFiles(kReviewResultsPurpose, review_id));
    bool has_replaced_file = false;
    for (const FileInfo& file : files) {
      if (merged_file_ids.contains(file.id)) continue;
      const Status status = MergeResultFile(file, is_needed, results);
      has_replaced_file = !status && status.error().code == ErrorCode::kNotFound;
      if (has_replaced_file) break;
      SEQSPLIT_RETURN_IF_ERROR(status);
      merged_file_ids.insert(file.id);
    }
    if (!has_replaced_file) {
      for (auto& [id, result] : results) {
        result.erase(kRestoreVersionField);
        result.erase(kUnknownOriginField);
      }
      return results;
    }
    std::this_thread::sleep_for(kReadRetryInterval);
  }
  return MakeContentionError(review_id);
}

Status ReviewStore::AddResults(const std::string& review_id, ReviewResults results) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto definitions, ListFiles(kReviewPurpose, review_id));
  if (definitions.empty()) return MakeAbsenceError(review_id);
  FileInfo file{.owner_id = owner_id_, .name = review_id, .purpose = kReviewResultsPurpose};
  file.incarnation_id = definitions.front().incarnation_id;
  SEQSPLIT_ASSIGN_OR_RETURN(auto result_files, ListFiles(kReviewResultsPurpose, review_id));
  std::erase_if(result_files,
                [](const FileInfo& stored) { return stored.byte_count > kMaxMergedFileBytes; });
  if (result_files.size() >= kMaxResultFileCount) {
    ReviewResults merged_results;
    for (const FileInfo& merged : result_files) {
      if (MergeResultFile(merged, nullptr, merged_results))
        file.replaced_blob_ids.push_back(merged.blob_id);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const int64_t restore_version, library_.ReadRestoreVersion());
    for (auto& [id, result] : results) {
      result[kRestoreVersionField] = restore_version;
      MergeResult(id, std::move(result), merged_results);
    }
    results = std::move(merged_results);
  }
  SEQSPLIT_RETURN_IF_ERROR(library_.StoreInternalFile(user_, file, json(results).dump()));
  const auto later_definitions = ListFiles(kReviewPurpose, review_id);
  if (!later_definitions) return MarkUnconfirmed(std::unexpected(later_definitions.error()));
  return later_definitions->empty() ? MakeAbsenceError(review_id) : Status();
}

Result<json> ReviewStore::AddRevisedResult(
    const std::string& review_id, json result,
    const std::function<Status(const json&)>& check_current) const {
  const std::string id = result.at("id");
  // Release 0.3.0 and earlier clusters allocated their revisions elsewhere.
  const auto is_same_id = [&](const std::string& other) { return other == id; };
  SEQSPLIT_ASSIGN_OR_RETURN(const ReviewResults results,
                            ReadSelectedResults(review_id, is_same_id));
  if (results.contains(id)) SEQSPLIT_RETURN_IF_ERROR(check_current(results.at(id)));
  const int64_t min_revision =
      results.contains(id) ? GetInteger(results.at(id), "revision") + 1 : 1;
  SEQSPLIT_ASSIGN_OR_RETURN(result["revision"], library_.GetRevisionAllocator().AllocateRevision(
                                                    owner_id_, min_revision));
  SEQSPLIT_RETURN_IF_ERROR(AddResults(review_id, {{id, result}}));
  return result;
}

Result<int64_t> ReviewStore::CountRemovedVerdicts(const Review& previous,
                                                  const Review& next) const {
  std::unordered_set<std::string> ids = ListVerdictIds(previous);
  for (const std::string& id : ListVerdictIds(next)) ids.erase(id);
  if (ids.empty()) return 0;
  SEQSPLIT_ASSIGN_OR_RETURN(
      const ReviewResults verdicts,
      ReadSelectedResults(previous.id, [&](const std::string& id) { return ids.contains(id); }));
  return std::ranges::count_if(
      verdicts, [](const auto& entry) { return !entry.second.value("verdict", json()).is_null(); });
}

Status ReviewStore::RunCellRemoval(const std::string& review_id,
                                   const std::function<Status()>& edit) const {
  return library_.GetRevisionAllocator().RunExclusively(
      user_, owner_id_, FormatCellRemovalLockName(review_id), 0,
      [&](const LibraryUser&, int64_t) { return edit(); });
}

// A removal that takes the lock after WaitForLockRelease has started reads the verdict. An earlier
// one has written its definition when that returns true. One whose node has stalled can still write
// it, so an unchanged definition with a greater revision has to outrank that.
Status ReviewStore::ConfirmVerdict(const Review& review, const std::string& cell_id) const {
  const auto keep_definition = [&](const StoredDefinition* current) -> Result<json> {
    if (current == nullptr) return MakeAbsenceError(review.id);
    return Result<json>(std::in_place, current->content);
  };
  const auto raise_revision = [&]() -> Status {
    SEQSPLIT_RETURN_IF_ERROR(
        WriteDefinition(kReviewPurpose, review.id, std::nullopt, keep_definition));
    return {};
  };
  const auto check_cell = [&]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_released,
                              library_.GetRevisionAllocator().WaitForLockRelease(
                                  owner_id_, FormatCellRemovalLockName(review.id)));
    if (!is_released) SEQSPLIT_RETURN_IF_ERROR(RunCellRemoval(review.id, raise_revision));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListFiles(kReviewPurpose, review.id));
    if (!files.empty() && GetPublicRevision(files.front()) == review.revision) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(const StoredDefinition definition,
                              ReadDefinition(kReviewPurpose, review.id));
    if (HasCell(definition.content.get<Review>(), cell_id)) return {};
    return MakeError(ErrorCode::kUnavailable, "A concurrent edit has removed the cell '{}'.",
                     cell_id);
  };
  Status status = check_cell();
  // kBusy would mean that nothing is stored.
  if (!status && status.error().code == ErrorCode::kBusy)
    status.error().code = ErrorCode::kUnavailable;
  return MarkUnconfirmed(std::move(status));
}

Result<FileInfo> ReviewStore::FindDocumentFile(const std::string& file_id) const {
  if (owner_id_ == user_.person_id) return library_.FindFile(user_, file_id);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  if (!table->files.contains(file_id)) return MakeAbsenceError(file_id);
  return *table->files.at(file_id);
}

}  // namespace seqsplit
