#include "cli/sync_pass.h"

#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "base/bytes.h"
#include "base/crypto.h"
#include "documents/document_files.h"
#include "model/progress_bar.h"
#include "tokenizer/utf8.h"

namespace seqsplit {

namespace fs = std::filesystem;
using nlohmann::json;

// These names are stored, so they never change.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SyncSource, id, directory, path, previous_path,
                                                source_id, volume_id, medium_id, anchor_path,
                                                anchor_id, anchor_type, directory_id, mount_point)

namespace {

constexpr int kMaxAttemptCount = 3;  // Of a pass whose plan another client's change has outdated.

// True if a directory above `path` has an encoded name that is the name of its sibling.
bool HasAmbiguousDirectory(fs::path directory, const fs::path& path) {
  for (const fs::path& name : path.parent_path()) {
    if (std::error_code ignored_error;
        !IsValidUtf8(name.string()) &&
        fs::is_directory(directory / EncodePath(name), ignored_error))
      return true;
    directory /= name;
  }
  return false;
}

FileVersion ReadFileVersion(const fs::path& path) {
  const auto convert_time = [](const timespec& time) {
    return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
  };
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || S_ISDIR(status.st_mode)) return {};
  return {static_cast<uintmax_t>(status.st_size), convert_time(status.st_mtim),
          convert_time(status.st_ctim)};
}

std::string GetString(const json& object, const char* name) {
  return object.contains(name) && object[name].is_string() ? object[name].get<std::string>() : "";
}

void AppendStoredFile(const json& object, const SyncOptions& options,
                      std::vector<StoredFile>& files) {
  const json sources = object.value("sync_sources", json::array());
  StoredFile file{
      .id = GetString(object, "id"),
      .path = GetString(sources.empty() ? object.value("attributes", json()) : sources[0], "path"),
      .sha256 = GetString(object, "sha256"),
      .byte_count = object.value("bytes", uintmax_t{0}),
      .error_code = GetString(object.value("last_error", json()), "code"),
      .text_encoding = GetString(object, "text_encoding"),
      .source_count = sources.size()};
  for (const json& source : sources) {
    if (GetString(source, "person_id") != options.person_id ||
        GetString(source, "directory") != EncodePath(options.directory))
      continue;
    file.source = source.get<SyncSource>();
    files.push_back(file);
  }
  if (!file.source) files.push_back(std::move(file));
}

// False for UTF-8, and for the binary formats that are costly to convert again.
bool DependsOnTextEncoding(std::string_view bytes) {
  using namespace std::string_view_literals;
  constexpr std::array kSignatures = {"%PDF-"sv,   "PK\x03\x04"sv, "\xD0\xCF\x11\xE0"sv,
                                      "\x89PNG"sv, "II*\0"sv,      "\xFF\xD8\xFF"sv,
                                      "MM\0*"sv};
  if (std::ranges::any_of(kSignatures, [&](auto prefix) { return bytes.starts_with(prefix); }))
    return false;
  // UTF-16 and ISO 2022 can be valid UTF-8.
  return !IsValidUtf8(bytes) || bytes.find_first_of("\0\x1B"sv) != std::string_view::npos;
}

const char* DescribeKeepReason(KeepReason reason) {
  switch (reason) {
    case KeepReason::kEmptyDirectory:
      return "whose directory is missing, unreadable or empty, as when it is not mounted; --prune "
             "deletes those of missing and emptied subdirectories";
    case KeepReason::kReplacedDirectory:
      return "of an earlier directory with the same path; --prune deletes them";
    case KeepReason::kNoSyncedFile:
      return "of a directory that has no synced file left; delete them in the matter if they are "
             "obsolete";
    case KeepReason::kOtherVolume:
      return "that were synced from another drive or computer with the same path; delete them in "
             "the matter if they are obsolete";
    case KeepReason::kOtherMedium:
      return "that were synced before the drive was last attached or mounted, because this one can "
             "be a clone or another FUSE file system; delete them in the matter if they are "
             "obsolete";
    case KeepReason::kUnknownVolume:
      return "whose drive release 0.3.0 did not identify; delete them in the matter if they are "
             "obsolete";
    case KeepReason::kUnreadSuccessor:
      return "until their new version or name is stored with its text";
    case KeepReason::kUnlistedDirectory:
      return "that can have moved into a subdirectory which cannot be listed; --prune deletes them";
    case KeepReason::kNotSynced:
      return "that were not synced, and differ from the files with their paths";
    case KeepReason::kOtherEncoding:
      return "in another encoding than --encoding, because an upload or another synced directory "
             "also has them; delete them in the matter to convert them again";
    case KeepReason::kSuccessorInOtherEncoding:
      return "that have moved to a path at which the matter has them in another encoding; delete "
             "the version with the wrong text in the matter";
    case KeepReason::kOtherSource:
      break;
  }
  return "that another synced directory also has";
}

}  // namespace

Result<DirectoryScan> ScanDirectory(const fs::path& directory) {
  DirectoryScan scan;
  for (const fs::path& path : ListDocumentFiles(directory)) {
    if (path.empty()) {
      return MakeError(ErrorCode::kIoFailure,
                       "cannot list the directory {}, so nothing was deleted", directory.string());
    }
    scan[path] = ReadFileVersion(directory / path);
  }
  return scan;
}

Result<PassResult> DirectorySync::RunPass(const DirectoryScan& earlier_scan) {
  previous_failures_ = std::exchange(state_, {}).failures;
  SyncPlan plan;
  for (int attempt = 0; attempt == 0 || (state_.has_conflict && attempt < kMaxAttemptCount);
       ++attempt) {
    state_.has_conflict = false;
    state_.shared_files.clear();  // They point into the previous list.
    SEQSPLIT_ASSIGN_OR_RETURN(plan, WriteFiles(earlier_scan));
    SEQSPLIT_RETURN_IF_ERROR(RunJobs("Deleting", plan.removals.size(), [&](size_t index) {
      return RemoveFile(plan.removals[index]);
    }));
  }
  state_.is_final &= plan.writes.empty() && !state_.has_conflict;
  ReportKeptFiles(std::move(plan));
  fmt::print("{} files: {} uploaded, {}{} deleted, {} failed\n", local_file_count_,
             state_.upload_count,
             state_.move_count > 0 ? fmt::format("{} moved, ", state_.move_count) : "",
             state_.deletion_count, state_.failures.size());
  std::fflush(stdout);
  return PassResult{state_.failures.size(), state_.is_final};
}

Result<SyncPlan> DirectorySync::WriteFiles(const DirectoryScan& earlier_scan) {
  SEQSPLIT_ASSIGN_OR_RETURN(SyncPlan plan, BuildPlan(earlier_scan));
  // A moved file can need a conversion, and a written one can have another directory's duplicate.
  // Only the plan after that write shows this.
  for (int round = 0; round < 2; ++round) {
    std::erase_if(plan.writes, [&](const PlannedWrite& write) {
      return state_.failures.contains(write.source.path);
    });
    if (plan.writes.empty()) break;
    SEQSPLIT_RETURN_IF_ERROR(RunJobs("Uploading", plan.writes.size(),
                                     [&](size_t index) { return WriteFile(plan.writes[index]); }));
    // Uploads can take hours, so the deletions follow from a new list and a new scan.
    SEQSPLIT_ASSIGN_OR_RETURN(plan, BuildPlan(earlier_scan));
  }
  return plan;
}

Result<SyncPlan> DirectorySync::BuildPlan(const DirectoryScan& earlier_scan) {
  // The list precedes the scan, or a file that another sync has just uploaded would seem deleted.
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<json> listed_files, client_.ListFiles());
  stored_files_.clear();
  for (const json& file : listed_files) AppendStoredFile(file, options_, stored_files_);
  std::vector<fs::path> paths;
  for (const StoredFile& file : stored_files_) {
    if (file.source) paths.push_back(fs::path(file.path).relative_path());
  }
  const std::map<std::string, Volume> earlier_volumes = IdentifyVolumes(options_.directory, paths);
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryScan scan, ScanDirectory(options_.directory));
  local_file_count_ = scan.size();
  std::erase_if(hashed_files_,
                [&](const auto& entry) { return !scan.contains(entry.second.path); });
  std::set<fs::path> ambiguous_paths;
  for (const auto& [path, version] : scan) {
    if (HasAmbiguousDirectory(options_.directory, path)) {
      ambiguous_paths.insert(path);
    } else {
      paths.push_back(path);
    }
  }
  LocalDirectory local{.path = EncodePath(options_.directory),
                       .volumes = IdentifyVolumes(options_.directory, paths)};
  for (const auto& [path, volume] : earlier_volumes) {
    if (!local.volumes.contains(path) || local.volumes.at(path) != volume) {
      return MakeError(ErrorCode::kIoFailure, "the directory {} was replaced during the scan",
                       (options_.directory / path).string());
    }
  }
  // An editor can save a file by deleting it and renaming another.
  for (const auto& [path, version] : earlier_scan) local.files[EncodePath(path)] = {};
  std::set<std::string> encoded_paths;
  for (const auto& [path, version] : scan) {
    if (!encoded_paths.insert(EncodePath(path)).second || ambiguous_paths.contains(path)) {
      local.files[EncodePath(path)] = {.byte_count = version.byte_count};
      ReportFailure(
          EncodePath(path),
          {ErrorCode::kConflict,
           fmt::format("a {} whose name is not UTF-8 gets the same path; rename one of them",
                       ambiguous_paths.contains(path) ? "directory" : "file")});
      continue;
    }
    const auto earlier = earlier_scan.find(path);
    const bool is_stable = earlier != earlier_scan.end() && earlier->second == version;
    local.files[EncodePath(path)] =
        is_stable ? HashFile(path, version) : LocalFile{.byte_count = version.byte_count};
    local.files[EncodePath(path)].was_written = state_.written_paths.contains(EncodePath(path)) &&
                                                !state_.refused_paths.contains(EncodePath(path));
    if (std::error_code error; version.byte_count == 0 && path.filename() != "lost+found") {
      // A directory without the search permission lists names, but not their sizes.
      local.has_unlisted_directory |= fs::is_directory(options_.directory / path, error) ||
                                      error == std::errc::permission_denied;
    }
    if (!is_stable && !options_.watches && earlier != earlier_scan.end() &&
        !hashed_files_.contains(EncodePath(path)))
      ReportFailure(EncodePath(path), {ErrorCode::kConflict, "it changed during the sync"});
  }
  return PlanSync(local, stored_files_, EncodeHex(GenerateRandomBytes(8)), options_.prunes);
}

LocalFile DirectorySync::HashFile(const fs::path& path, const FileVersion& version) {
  HashedFile& hashed = hashed_files_[EncodePath(path)];
  if (!hashed.file.sha256.empty() && hashed.version == version) return hashed.file;
  hashed = {path, version, {.byte_count = version.byte_count}};
  if (const Result<std::string> bytes = ReadVersion(path, version)) {
    hashed.file.sha256 = EncodeHex(ComputeSha256(*bytes));
    hashed.file.depends_on_encoding = DependsOnTextEncoding(*bytes);
    if (hashed.file.depends_on_encoding) hashed.file.text_encoding = options_.text_encoding;
  } else if (path.filename() != "lost+found" || version.byte_count > 0) {
    // Only root can list a drive's directory of that name.
    ReportFailure(EncodePath(path), bytes.error());
  }
  return hashed.file;
}

Result<std::string> DirectorySync::ReadVersion(const fs::path& path,
                                               const FileVersion& version) const {
  Result<std::string> bytes = ReadDocumentBytes(options_.directory / path);
  if (!bytes || ReadFileVersion(options_.directory / path) == version) return bytes;
  return MakeError(ErrorCode::kConflict, "it changed during the sync");
}

Status DirectorySync::WriteFile(const PlannedWrite& write) {
  if (write.file_id.empty()) return UploadFile(write);
  const Result<json> file = client_.SetSource(write.file_id, write.source);
  if (file) {
    const std::scoped_lock lock(mutex_);
    state_.move_count += write.is_move;
    if (write.is_move) state_.written_paths.insert(write.source.path);
    return {};
  }
  const ErrorCode code = file.error().code;
  if (code == ErrorCode::kConflict && !write.is_move) {
    const std::scoped_lock lock(mutex_);
    state_.refused_paths.insert(write.source.path);
  }
  // The file has been deleted, or its other sources prevent the change.
  if (code == ErrorCode::kNotFound || code == ErrorCode::kConflict) return UploadFile(write);
  if (code != ErrorCode::kInvalidArgument) return std::unexpected(file.error());
  const std::scoped_lock lock(mutex_);
  ReportFailure(write.source.path, file.error());
  return {};
}

Status DirectorySync::UploadFile(const PlannedWrite& write) {
  const std::string& path = write.source.path;
  HashedFile& hashed = hashed_files_.at(path);
  const Result<std::string> bytes = ReadVersion(hashed.path, hashed.version);
  const Result<json> file =
      bytes ? client_.UploadFile(
                  EncodePath(hashed.path.filename()), *bytes, write.source,
                  options_.text_encoding.empty() ? write.text_encoding : options_.text_encoding)
            : Result<json>(std::unexpect, bytes.error());
  const std::scoped_lock lock(mutex_);
  if (!file) {
    const ErrorCode code = file.error().code;
    // With kNotFound, an equal file or the matter was deleted. The next list shows which.
    if (bytes && code != ErrorCode::kInvalidArgument && code != ErrorCode::kConflict &&
        code != ErrorCode::kNotFound)
      return std::unexpected(file.error());
    ReportFailure(path, file.error());
    return {};
  }
  hashed.file.was_converted = true;
  ++state_.upload_count;
  state_.written_paths.insert(path);
  if (const std::string error = GetString(file->value("last_error", json()), "message");
      !error.empty()) {
    fmt::print(stderr, "seqsplit: {} is stored without text: {}\n", path, error);
  }
  return {};
}

Status DirectorySync::RemoveFile(const PlannedRemoval& removal) {
  const StoredFile& file = *removal.file;
  const bool is_last = file.source_count == 1;
  // A duplicate that has got a second source can be the copy that the other sync keeps.
  const Result<bool> is_deleted = client_.RemoveSource(
      file.id, file.source->id, is_last, removal.replacement_id, removal.can_be_renamed,
      /*retries_conflict=*/!removal.is_duplicate || !is_last);
  const std::scoped_lock lock(mutex_);
  if (!is_deleted) {
    if (is_deleted.error().code != ErrorCode::kConflict) return std::unexpected(is_deleted.error());
    state_.has_conflict = true;
    return {};
  }
  state_.deletion_count += *is_deleted;
  if (!*is_deleted && removal.replacement_id != file.id && !removal.is_duplicate)
    state_.shared_files.push_back(&file);
  return {};
}

Status DirectorySync::RunJobs(const char* label, size_t count,
                              const std::function<Status(size_t)>& run_job) {
  if (count == 0) return {};
  ProgressBar progress(label, count, {"files", 1});
  progress.Update(0);
  size_t next_index = 0;
  size_t completed_count = 0;
  Status first_failure;
  const auto run_jobs = [&] {
    std::unique_lock lock(mutex_);
    while (first_failure && next_index < count) {
      const size_t index = next_index++;
      lock.unlock();
      const Status status = run_job(index);
      lock.lock();
      if (first_failure) first_failure = status;
      progress.Update(++completed_count);
    }
  };
  std::vector<std::jthread> threads(job_count_);
  for (std::jthread& thread : threads) thread = std::jthread(run_jobs);
  threads.clear();
  return first_failure;
}

void DirectorySync::ReportFailure(const std::string& path, const Error& error) {
  state_.is_final &= error.code == ErrorCode::kLimitExceeded;
  if (!state_.failures.emplace(path, error.message).second) return;
  if (previous_failures_[path] != error.message)
    fmt::print(stderr, "seqsplit: {}: {}\n", path, error.message);
}

void DirectorySync::ReportKeptFiles(SyncPlan plan) {
  if (!state_.shared_files.empty()) plan.kept_files[KeepReason::kOtherSource] = state_.shared_files;
  std::string report;
  for (const auto& [reason, files] : plan.kept_files) {
    std::set<std::string> lines;  // A file can have several sources.
    for (const StoredFile* file : files)
      lines.insert(fmt::format("  {} ({})\n", file->path, file->id));
    report +=
        fmt::format("seqsplit: kept {} files {}:\n", lines.size(), DescribeKeepReason(reason));
    for (const std::string& line : lines) report += line;
  }
  if (std::exchange(previous_kept_report_, report) != report) fmt::print(stderr, "{}", report);
}

}  // namespace seqsplit
