#include "cli/sync_plan.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "documents/document_files.h"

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

std::string GetFileName(const std::string& path) { return path.substr(path.rfind('/') + 1); }

bool HasText(const StoredFile& file) { return file.error_code.empty(); }

// How the directory that is at a source's path now relates to the one from which it was synced.
enum class Origin : uint8_t { kOtherVolume, kOtherMedium, kUnknownVolume, kOtherAnchor, kSame };

class SyncPlanner {
 public:
  SyncPlanner(const LocalDirectory& local, const std::vector<StoredFile>& files, bool prunes)
      : local_(local), files_(files), prunes_(prunes) {}

  SyncPlan BuildPlan(const std::string& new_source_id) {
    SelectCurrentFiles();
    MatchMoves();
    std::string source_id;
    for (const StoredFile& file : files_) {
      if (!IsStillInDirectory(file)) continue;
      present_source_ids_.insert(file.source->source_id);
      if (source_id.empty()) source_id = file.source->source_id;
    }
    DeriveDirectoryIds(new_source_id);
    FindEditedMoves();
    for (const auto& [path, local_file] : local_.files) {
      if (local_file.sha256.empty()) {
        unread_byte_counts_.insert(local_file.byte_count);
      } else {
        PlanWrite(path, local_file, source_id.empty() ? new_source_id : source_id);
      }
    }
    for (const auto& [path, current] : current_files_) {
      for (const std::string& directory : ListAncestors(path))
        occupied_directories_.emplace(directory, GetVolume(path).anchor_path);
      if (!HasText(*current)) hashes_without_text_.insert(current->sha256);
      if (current->source) successors_[{current->source->previous_path, current->sha256}] = current;
    }
    for (const StoredFile& file : files_) PlanRemoval(file);
    return std::move(plan_);
  }

 private:
  template <typename Map>
  static const StoredFile* FindFile(const Map& files, const Map::key_type& key) {
    const auto found = files.find(key);
    return found == files.end() ? nullptr : found->second;
  }

  const Volume& GetVolume(const std::string& file_path) const {
    const std::vector<std::string> ancestors = ListAncestors(file_path);
    return local_.volumes.at(*std::ranges::find_if(
        ancestors, [&](const std::string& path) { return local_.volumes.contains(path); }));
  }

  Origin GetOrigin(const StoredFile& file) const {
    if (!file.source) return Origin::kOtherVolume;
    const SyncSource& source = *file.source;
    const Volume& volume = GetVolume(file.path);
    if (source.mount_point.empty()) {
      if (source.volume_id != volume.id) return Origin::kOtherVolume;
      if (!source.medium_id.empty() && source.medium_id != volume.medium_id)
        return Origin::kOtherMedium;
      return source.anchor_id == volume.anchor_id ? Origin::kSame : Origin::kOtherAnchor;
    }
    const Volume& root = local_.volumes.at("");
    if (source.volume_id != root.legacy_id || source.mount_point != volume.mount_point)
      return Origin::kOtherVolume;
    return volume.mount_point == root.mount_point && root.is_legacy_id_unique
               ? Origin::kSame
               : Origin::kUnknownVolume;
  }

  bool IsOwn(const StoredFile& file) const { return GetOrigin(file) != Origin::kOtherVolume; }

  bool IsUnchanged(const StoredFile& file) const {
    const auto found = local_.files.find(file.path);
    return found != local_.files.end() && found->second.sha256 == file.sha256;
  }

  bool IsUnread(const std::string& path) const {
    const auto found = local_.files.find(path);
    return found != local_.files.end() && found->second.sha256.empty();
  }

  bool IsInUnlistedDirectory(const std::string& path) const {
    return std::ranges::any_of(ListAncestors(path),
                               [&](const std::string& directory) { return IsUnread(directory); });
  }

  bool IsStillInDirectory(const StoredFile& file) const {
    return moved_files_.contains(&file) || (IsOwn(file) && IsUnchanged(file)) ||
           (GetOrigin(file) == Origin::kSame && local_.files.contains(file.path));
  }

  void SelectCurrentFiles() {
    const auto get_rank = [&](const StoredFile& file) {
      return std::tuple(HasText(file), IsOwn(file), file.source_count > 0);
    };
    for (const StoredFile& file : files_) {
      if (!IsUnchanged(file)) continue;
      const StoredFile*& current = current_files_[file.path];
      if (current == nullptr || get_rank(file) > get_rank(*current)) current = &file;
    }
    SelectSharedFiles();
  }

  // Two syncs that write equal files to one path at the same time each store a copy. At least one
  // of them sees both, and changes to the oldest copy that has a source of another directory.
  void SelectSharedFiles() {
    std::map<std::string, size_t> own_source_counts;  // By file ID.
    for (const StoredFile& file : files_) own_source_counts[file.id] += IsOwn(file);
    std::map<std::string, const StoredFile*> shared_files;  // By path.
    for (const StoredFile& file : files_) {
      if (!IsUnchanged(file) || file.source_count <= own_source_counts.at(file.id)) continue;
      const LocalFile& local_file = local_.files.at(file.path);
      const StoredFile& current = *current_files_.at(file.path);
      if (!local_file.was_written || !IsOwn(current) || file.error_code != current.error_code ||
          (local_file.depends_on_encoding && file.text_encoding != current.text_encoding))
        continue;
      const StoredFile*& shared = shared_files[file.path];
      if (shared == nullptr || (shared->id == file.id && !IsOwn(*shared))) shared = &file;
    }
    for (const auto& [path, shared] : shared_files) {
      const StoredFile*& current = current_files_.at(path);
      if (current->id != shared->id) redundant_files_[path] = std::exchange(current, shared);
    }
  }

  // Where the file system identifies no subdirectory, one keeps its ID as long as it has a synced
  // file, and otherwise gets `new_id`.
  void DeriveDirectoryIds(const std::string& new_id) {
    for (const StoredFile& file : files_) {
      if (IsOwn(file) && !file.source->directory_id.empty() && local_.files.contains(file.path))
        derived_directory_ids_[ListAncestors(file.path).front()] = file.source->directory_id;
    }
    for (const auto& [path, local_file] : local_.files)
      derived_directory_ids_.try_emplace(ListAncestors(path).front(), new_id);
  }

  // Returns an empty string for the root, and for a directory that has neither an ID nor a file.
  std::string GetDirectoryId(const std::string& file_path) const {
    const std::string& id = GetVolume(file_path).directory_id;
    const auto derived = derived_directory_ids_.find(ListAncestors(file_path).front());
    return !id.empty() || derived == derived_directory_ids_.end() || derived->first.empty()
               ? id
               : derived->second;
  }

  bool CanHaveMoved(const StoredFile& file, const std::string& path) const {
    const Origin origin = GetOrigin(file);
    const Volume& volume = GetVolume(path);
    return origin == Origin::kSame || (origin == Origin::kOtherAnchor && prunes_) ||
           (file.source->volume_id == volume.id && file.source->anchor_id == volume.anchor_id);
  }

  // Pairs each local file that is new to this directory with an equal one that has left its path.
  void MatchMoves() {
    std::multimap<std::string, const StoredFile*> candidates;  // By hash.
    for (const StoredFile& file : files_) {
      if (!file.source || IsUnchanged(file) || IsUnread(file.path) ||
          IsInUnlistedDirectory(file.path))
        continue;
      candidates.emplace(file.sha256, &file);
      if (HasText(file) && GetOrigin(file) == Origin::kSame) outdated_files_[file.path] = &file;
    }
    for (const bool requires_equal_name : {true, false}) {
      for (const auto& [path, local_file] : local_.files) {
        const StoredFile* current = FindFile(current_files_, path);
        if (predecessors_.contains(path) || redundant_files_.contains(path) ||
            (current != nullptr && (IsOwn(*current) || current->source_count == 0)))
          continue;
        const auto [begin, end] = candidates.equal_range(local_file.sha256);
        const auto match = std::find_if(begin, end, [&, &path = path](const auto& entry) {
          const StoredFile& file = *entry.second;
          return (!requires_equal_name || GetFileName(file.path) == GetFileName(path)) &&
                 CanHaveMoved(file, path);
        });
        if (match == end) continue;
        predecessors_[path] = match->second;
        moved_files_.insert(match->second);
        candidates.erase(match);
      }
    }
  }

  // A file that is both renamed and edited looks like a deleted one and a new one. The upload
  // states a vanished path, so that the plans after it, also those of a later run, still see the
  // pair.
  void FindEditedMoves() {
    std::set<std::string> stored_paths;
    std::set<std::string> vanished_paths;
    for (const StoredFile& file : files_) {
      stored_paths.insert(file.path);
      if (GetOrigin(file) == Origin::kSame && !moved_files_.contains(&file) &&
          !local_.files.contains(file.path))
        vanished_paths.insert(last_vanished_path_ = file.path);
    }
    for (const auto& [path, local_file] : local_.files) {
      if (!stored_paths.contains(path) && !predecessors_.contains(path)) new_paths_.insert(path);
    }
    can_have_edited_move_ =
        !new_paths_.empty() || std::ranges::any_of(files_, [&](const auto& file) {
          return IsOwn(file) && vanished_paths.contains(file.source->previous_path);
        });
  }

  std::string GetPreviousPath(const std::string& path) const {
    if (const StoredFile* predecessor = FindFile(predecessors_, path)) return predecessor->path;
    return new_paths_.contains(path) ? last_vanished_path_ : "";
  }

  // Returns `source` with the location of the local file at `path`.
  SyncSource LocateSource(SyncSource source, const std::string& path) const {
    const Volume& volume = GetVolume(path);
    source.directory = local_.path;
    source.path = path;
    source.volume_id = volume.id;
    source.medium_id = volume.medium_id;
    source.anchor_path = volume.anchor_path;
    source.anchor_id = volume.anchor_id;
    source.anchor_type = volume.anchor_type;
    source.directory_id = GetDirectoryId(path);
    source.mount_point.clear();
    return source;
  }

  void PlanWrite(const std::string& path, const LocalFile& local_file,
                 const std::string& source_id) {
    const StoredFile* current = FindFile(current_files_, path);
    const StoredFile* predecessor = FindFile(predecessors_, path);
    if (current == nullptr && predecessor != nullptr && predecessor->source_count == 1) {
      PlanMove(*predecessor, path);
      // An earlier version that stayed for its text follows the file.
      const StoredFile* earlier = FindFile(outdated_files_, predecessor->path);
      // All empty files are equal, so only the name shows that one has moved.
      const bool is_same_file =
          predecessor->byte_count > 0 || GetFileName(predecessor->path) == GetFileName(path);
      if (is_same_file && !HasText(*predecessor) && earlier != nullptr &&
          earlier->source_count == 1 && moved_files_.insert(earlier).second)
        PlanMove(*earlier, path);
      return;
    }
    const bool is_own = current != nullptr && IsOwn(*current);
    const SyncSource new_source{.id = source_id + GetVolume(path).id,
                                .previous_path = GetPreviousPath(path),
                                .source_id = source_id};
    const StoredFile* own = is_own ? current : FindFile(redundant_files_, path);
    PlannedWrite write{LocateSource(own != nullptr ? *own->source : new_source, path)};
    if (predecessor != nullptr) write.text_encoding = predecessor->text_encoding;
    if (current != nullptr && !NeedsConversion(*current, local_file)) {
      if (HasOtherEncoding(*current, local_file))
        plan_.kept_files[KeepReason::kOtherEncoding].push_back(current);
      // A file that was not synced stays its uploader's, so it gets no source.
      if (current->source_count == 0 || (is_own && write.source == *current->source)) return;
      write.file_id = current->id;
    }
    plan_.writes.push_back(std::move(write));
  }

  void PlanMove(const StoredFile& file, const std::string& path) {
    plan_.writes.push_back(
        {.source = LocateSource(*file.source, path), .file_id = file.id, .is_move = true});
  }

  static bool HasOtherEncoding(const StoredFile& file, const LocalFile& local_file) {
    return !local_file.was_converted && !local_file.text_encoding.empty() &&
           local_file.text_encoding != file.text_encoding;
  }

  bool NeedsConversion(const StoredFile& file, const LocalFile& local_file) const {
    if (file.error_code == "server_error") return true;  // The stored copy is damaged.
    if (local_file.was_converted) return false;
    // The cause of invalid_file can be a timeout or a text encoding.
    if (file.error_code == "invalid_file") return true;
    // A conversion with another result replaces the file, which is a deletion.
    return HasOtherEncoding(file, local_file) &&
           (!HasText(file) || (IsOwn(file) && file.source_count == 1));
  }

  void PlanRemoval(const StoredFile& file) {
    const StoredFile* current = FindFile(current_files_, file.path);
    if (&file == current || IsUnread(file.path)) return;
    if (!file.source) {
      if (file.source_count == 0 && local_.files.contains(file.path) && !IsUnchanged(file))
        plan_.kept_files[KeepReason::kNotSynced].push_back(&file);
      return;
    }
    // A redundant copy stays until the shared one has this directory's source.
    if (IsUnchanged(file) &&
        (!IsOwn(file) || (redundant_files_.contains(file.path) && !IsOwn(*current))))
      return;
    const StoredFile* successor = FindFile(successors_, {file.path, file.sha256});
    if (const std::optional<KeepReason> reason = FindKeepReason(file, current, successor)) {
      plan_.kept_files[*reason].push_back(&file);
      return;
    }
    const StoredFile* replacement = current != nullptr ? current : successor;
    plan_.removals.push_back({&file, replacement != nullptr ? replacement->id : "",
                              IsUnchanged(file), can_have_edited_move_});
  }

  // True if `successor` has the bytes of `file`, in an encoding that this sync has not selected.
  bool CanChangeText(const StoredFile& file, const StoredFile& successor) const {
    const LocalFile& local_file = local_.files.at(successor.path);
    if (!local_file.depends_on_encoding || !HasText(file) ||
        file.text_encoding == successor.text_encoding)
      return false;
    return local_file.text_encoding.empty() || local_file.text_encoding != successor.text_encoding;
  }

  // `current` is the file at its path, and `successor` its copy at the path to which it has moved.
  std::optional<KeepReason> FindKeepReason(const StoredFile& file, const StoredFile* current,
                                           const StoredFile* successor) const {
    if (IsUnchanged(file)) return std::nullopt;  // A duplicate of `current`.
    if (IsInUnlistedDirectory(file.path)) return KeepReason::kEmptyDirectory;
    if (moved_files_.contains(&file) ||
        (HasText(file) && hashes_without_text_.contains(file.sha256)))
      return KeepReason::kUnreadSuccessor;
    const SyncSource& source = *file.source;
    const Origin origin = GetOrigin(file);
    if (successor != nullptr && CanChangeText(file, *successor))
      return KeepReason::kSuccessorInOtherEncoding;
    if (successor != nullptr && CanHaveMoved(file, successor->path)) return std::nullopt;
    const bool is_present = present_source_ids_.contains(source.source_id);
    if (origin == Origin::kOtherVolume) {
      // An automounter removes the mount point of a drive that is unplugged.
      if (!is_present || local_.volumes.contains(source.anchor_path) ||
          source.anchor_type == kMountAnchorType)
        return KeepReason::kOtherVolume;
      // The link or subvolume itself is gone.
      return prunes_ ? std::nullopt : std::optional(KeepReason::kEmptyDirectory);
    }
    if (origin == Origin::kOtherMedium) return KeepReason::kOtherMedium;
    if (origin == Origin::kUnknownVolume) return KeepReason::kUnknownVolume;
    if (!is_present) return KeepReason::kNoSyncedFile;
    if (origin == Origin::kOtherAnchor && !prunes_) return KeepReason::kReplacedDirectory;
    // A file that is being written, or cannot be read, can be this one under another name.
    if (file.byte_count > 0 && unread_byte_counts_.contains(file.byte_count))
      return KeepReason::kUnreadSuccessor;
    if (local_.files.contains(file.path)) {
      if (current != nullptr && (HasText(*current) || !HasText(file))) return std::nullopt;
      return KeepReason::kUnreadSuccessor;
    }
    const std::filesystem::path path = file.path;
    if (prunes_ || std::ranges::any_of(path, IsHiddenName)) return std::nullopt;
    const Volume& volume = GetVolume(file.path);
    if (!occupied_directories_.contains({path.parent_path(), volume.anchor_path}))
      return KeepReason::kEmptyDirectory;
    if (!source.directory_id.empty() && source.directory_id != GetDirectoryId(file.path))
      return KeepReason::kReplacedDirectory;
    if (local_.has_unlisted_directory) return KeepReason::kUnlistedDirectory;
    return std::nullopt;
  }

  const LocalDirectory& local_;
  const std::vector<StoredFile>& files_;
  const bool prunes_;
  // The keys of these four are paths.
  std::map<std::string, const StoredFile*> current_files_;
  std::map<std::string, const StoredFile*> redundant_files_;  // Replaced by SelectSharedFiles.
  std::map<std::string, const StoredFile*> predecessors_;
  std::map<std::string, const StoredFile*> outdated_files_;  // The latest with text.
  // By previous path and hash.
  std::map<std::pair<std::string, std::string>, const StoredFile*> successors_;
  std::map<std::string, std::string> derived_directory_ids_;  // By path.
  std::set<const StoredFile*> moved_files_;
  std::set<std::string> present_source_ids_;
  std::set<std::string> hashes_without_text_;
  std::set<uintmax_t> unread_byte_counts_;
  // Those with a current file at any depth, each with the path of that file's anchor.
  std::set<std::pair<std::string, std::string>> occupied_directories_;
  std::set<std::string> new_paths_;  // Of local files that neither are stored nor have moved.
  std::string last_vanished_path_;   // In the order of the removals.
  bool can_have_edited_move_ = false;
  SyncPlan plan_;
};

}  // namespace

SyncPlan PlanSync(const LocalDirectory& local, const std::vector<StoredFile>& files,
                  const std::string& new_source_id, bool prunes) {
  return SyncPlanner(local, files, prunes).BuildPlan(new_source_id);
}

}  // namespace seqsplit
