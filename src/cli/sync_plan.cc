#include "cli/sync_plan.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace seqsplit {
namespace {

// Returns the directories above `path`, from its parent to the root, which is empty.
std::vector<std::string> ListAncestors(std::string path) {
  std::vector<std::string> ancestors;
  do {
    const size_t offset = path.rfind('/');
    path.resize(offset == std::string::npos ? 0 : offset);
    ancestors.push_back(path);
  } while (!path.empty());
  return ancestors;
}

}  // namespace

std::optional<std::string> FindSourceId(const LocalHashes& local_hashes,
                                        const std::vector<SyncedFile>& files) {
  for (const SyncedFile& file : files) {
    if (file.is_from_directory && local_hashes.contains(file.path)) return file.source_id;
  }
  return std::nullopt;
}

DeletionPlan PlanDeletions(const LocalHashes& local_hashes, const std::vector<SyncedFile>& files,
                           bool prunes) {
  std::map<std::string, const SyncedFile*> current_files;  // By path.
  // With their mount points and source IDs.
  std::set<std::tuple<std::string, std::string, std::string>> mounted_directories;
  std::set<std::string> mounted_source_ids;
  std::set<std::string> uploaded_hashes;
  for (const SyncedFile& file : files) {
    const auto local = local_hashes.find(file.path);
    if (local == local_hashes.end() || local->second.empty()) continue;
    if (file.is_new) {
      uploaded_hashes.insert(file.sha256);
    } else {
      for (const std::string& directory : ListAncestors(file.path))
        mounted_directories.emplace(directory, file.mount_point, file.source_id);
      mounted_source_ids.insert(file.source_id);
    }
    if (local->second != file.sha256) continue;
    const SyncedFile*& current = current_files[file.path];
    if (current == nullptr || (!current->error_code.empty() && file.error_code.empty()))
      current = &file;
  }

  DeletionPlan plan;
  for (const SyncedFile& file : files) {
    if (!file.is_from_directory) continue;
    if (const auto found = current_files.find(file.path); found != current_files.end()) {
      const SyncedFile& current = *found->second;
      if (current.id != file.id && (current.error_code.empty() || !file.error_code.empty()))
        plan.file_ids.push_back(file.id);
    }
    if (local_hashes.contains(file.path)) continue;
    const std::vector<std::string> ancestors = ListAncestors(file.path);
    const bool is_unlisted = std::ranges::any_of(ancestors, [&](const std::string& directory) {
      const auto local = local_hashes.find(directory);
      return local != local_hashes.end() && local->second.empty();
    });
    if (!is_unlisted &&
        (mounted_directories.contains({ancestors.front(), file.mount_point, file.source_id}) ||
         uploaded_hashes.contains(file.sha256) ||
         (prunes && mounted_source_ids.contains(file.source_id)))) {
      plan.file_ids.push_back(file.id);
    } else {
      ++plan.kept_count;
    }
  }
  return plan;
}

}  // namespace seqsplit
