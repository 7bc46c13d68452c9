#include "reviews/review_store.h"

#include <algorithm>

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxResultFileCount = 8;
constexpr int kMaxReadAttemptCount = 4;

int GetRevision(const FileInfo& file) {
  const json revision = json::parse(file.attributes_json).value("revision", json());
  return revision.is_number_integer() ? revision.get<int>() : 0;
}

// A concurrent change can delete a file between its listing and its read.
template <typename Function>
auto RetryIfNotFound(Function read) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = read();
    if (result || result.error().code != ErrorCode::kNotFound ||
        attempt_count == kMaxReadAttemptCount)
      return result;
  }
}

std::unexpected<Error> MakeAbsenceError(bool is_list_complete, std::string_view id) {
  if (is_list_complete) return MakeError(ErrorCode::kNotFound, "'{}' was not found.", id);
  return MakeError(ErrorCode::kUnavailable, "'{}' can be on machines that are unreachable.", id);
}

}  // namespace

Result<std::shared_ptr<const FileTable>> ReviewStore::ReadFileTable() const {
  if (owner_id_ != user_.person_id) return library_.ListFiles(owner_id_);
  SEQSPLIT_ASSIGN_OR_RETURN(FileTable table, library_.ListOwnFiles(user_));
  return std::make_shared<const FileTable>(std::move(table));
}

Result<std::vector<FileInfo>> ReviewStore::ListFiles(std::string_view purpose,
                                                     const std::string& id) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  std::vector<FileInfo> files;
  for (const auto& [file_id, file] : table->files) {
    if (file->purpose == purpose && file->name == id) files.push_back(*file);
  }
  return files;
}

Result<ReviewStore::Listing> ReviewStore::ListDefinitions(std::string_view purpose) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  Listing listing{.is_complete = table->is_complete};
  for (const auto& [file_id, file] : table->files) {
    if (file->purpose != purpose) continue;
    FileInfo& current = listing.files.try_emplace(file->name, *file).first->second;
    if (GetRevision(*file) >= GetRevision(current)) current = *file;
  }
  return listing;
}

Result<json> ReviewStore::ReadDefinition(std::string_view purpose, const std::string& id) const {
  return RetryIfNotFound([&]() -> Result<json> {
    SEQSPLIT_ASSIGN_OR_RETURN(const Listing listing, ListDefinitions(purpose));
    if (!listing.files.contains(id)) return MakeAbsenceError(listing.is_complete, id);
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, library_.ReadBytes(listing.files.at(id)));
    json definition = json::parse(bytes, nullptr, /*allow_exceptions=*/false);
    if (!definition.is_object())
      return MakeError(ErrorCode::kDataCorrupt, "The file of '{}' is no JSON object.", id);
    definition["id"] = id;
    return definition;
  });
}

Status ReviewStore::WriteDefinition(std::string_view purpose, const json& definition) const {
  const std::string id = definition.at("id");
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<FileInfo> replaced_files, ListFiles(purpose, id));
  int revision = 0;
  for (const FileInfo& file : replaced_files) revision = std::max(revision, GetRevision(file) + 1);
  const json attributes = {{"name", definition.at("name")}, {"revision", revision}};
  const FileInfo file{.owner_id = owner_id_,
                      .name = id,
                      .purpose = std::string(purpose),
                      .attributes_json = attributes.dump()};
  SEQSPLIT_RETURN_IF_ERROR(library_.StoreFile(user_, file, definition.dump(), {}));
  return DeleteListedFiles(replaced_files);
}

Status ReviewStore::MergeResultFiles(const std::vector<FileInfo>& files,
                                     ReviewResults& results) const {
  for (const FileInfo& file : files) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, library_.ReadBytes(file));
    for (auto& [id, result] : json::parse(bytes).get<ReviewResults>()) {
      json& current = results[id];
      if (current.is_null() || result.value("revision", 0) > current.value("revision", 0))
        current = std::move(result);
    }
  }
  return {};
}

Result<ReviewResults> ReviewStore::ReadResults(const std::string& review_id) const {
  return RetryIfNotFound([&]() -> Result<ReviewResults> {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto files, ListFiles(kReviewResultsPurpose, review_id));
    ReviewResults results;
    SEQSPLIT_RETURN_IF_ERROR(MergeResultFiles(files, results));
    return results;
  });
}

Status ReviewStore::AddResults(const std::string& review_id, ReviewResults results) const {
  SEQSPLIT_ASSIGN_OR_RETURN(auto merged_files, ListFiles(kReviewResultsPurpose, review_id));
  if (merged_files.size() < kMaxResultFileCount || !MergeResultFiles(merged_files, results))
    merged_files.clear();
  const FileInfo file{.owner_id = owner_id_, .name = review_id, .purpose = kReviewResultsPurpose};
  SEQSPLIT_RETURN_IF_ERROR(library_.StoreFile(user_, file, json(results).dump(), {}));
  SEQSPLIT_ASSIGN_OR_RETURN(const Listing listing, ListDefinitions(kReviewPurpose));
  if (listing.files.contains(review_id) || !listing.is_complete)
    return DeleteListedFiles(merged_files);
  SEQSPLIT_RETURN_IF_ERROR(DeleteFiles(kReviewResultsPurpose, review_id));
  return MakeAbsenceError(/*is_list_complete=*/true, review_id);
}

Status ReviewStore::DeleteListedFiles(const std::vector<FileInfo>& files) const {
  for (const FileInfo& file : files) {
    Status status = library_.DeleteFile(user_, owner_id_, file.id);
    if (!status && status.error().code != ErrorCode::kNotFound) return status;
  }
  return {};
}

Status ReviewStore::DeleteFiles(std::string_view purpose, const std::string& id) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  if (!table->is_complete) return MakeAbsenceError(/*is_list_complete=*/false, id);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, ListFiles(purpose, id));
  return DeleteListedFiles(files);
}

Result<FileInfo> ReviewStore::FindDocumentFile(const std::string& file_id) const {
  if (owner_id_ == user_.person_id) return library_.FindFile(user_, file_id);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, ReadFileTable());
  if (!table->files.contains(file_id)) return MakeAbsenceError(table->is_complete, file_id);
  return *table->files.at(file_id);
}

}  // namespace seqsplit
