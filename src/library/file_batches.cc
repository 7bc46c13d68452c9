#include "library/file_batches.h"

#include <set>
#include <sstream>

namespace seqsplit {
namespace {

std::string GetBatchFileId(const std::string& batch_id) {
  if (!batch_id.starts_with(kBatchIdPrefix)) return "";
  return "file-" + batch_id.substr(kBatchIdPrefix.size());
}

}  // namespace

std::vector<std::string> ListBatchIds(const FileTable& table) {
  std::vector<std::string> ids;
  for (const auto& [id, file] : table.internal_files) {
    if (file->purpose == kBatchPurpose) ids.push_back(file->name);
  }
  return ids;
}

Status StoreBatch(Library& library, const LibraryUser& user, const std::string& matter_id,
                  const std::string& batch_id, const std::vector<FileInfo>& files) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto table, library.ListFiles(matter_id));
  if (table->internal_files.contains(GetBatchFileId(batch_id))) return {};
  std::string lines;
  for (const FileInfo& file : files) lines += file.id + "\n";
  const FileInfo batch{.id = GetBatchFileId(batch_id),
                       .owner_id = matter_id,
                       .name = batch_id,
                       .purpose = kBatchPurpose};
  SEQSPLIT_RETURN_IF_ERROR(library.StoreInternalFile(user, batch, lines));
  return {};
}

Result<std::vector<std::shared_ptr<const FileInfo>>> ListBatchFiles(Library& library,
                                                                    const FileTable& table,
                                                                    const std::string& batch_id) {
  const auto batch = table.internal_files.find(GetBatchFileId(batch_id));
  const bool is_stored =
      batch != table.internal_files.end() && batch->second->purpose == kBatchPurpose;
  std::set<std::string> file_ids;
  if (is_stored) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string lines, library.ReadBytes(*batch->second));
    std::istringstream stream(lines);
    for (std::string id; stream >> id;) file_ids.insert(id);
  }
  std::vector<std::shared_ptr<const FileInfo>> files;
  for (const auto& [id, file] : table.files) {
    if (file->batch_id == batch_id || file_ids.contains(id)) files.push_back(file);
  }
  if (files.empty() && !is_stored)
    return MakeError(ErrorCode::kNotFound, "The matter has no batch with this ID.");
  return files;
}

}  // namespace seqsplit
