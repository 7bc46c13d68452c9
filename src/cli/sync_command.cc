// `seqsplit sync` keeps no state: each file in the matter has its path and hash.

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cli/matter_client.h"
#include "cli/sync_plan.h"
#include "documents/document_files.h"
#include "model/progress_bar.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

// A node converts two uploads at a time, while it stores a third.
constexpr size_t kJobCountPerNode = 3;
constexpr size_t kMaxJobCount = 16;
constexpr std::chrono::seconds kMinScanInterval(2);
constexpr int kIdleTimeFactor = 10;  // The pause between scans, as a multiple of a scan's time.
constexpr std::chrono::seconds kConnectTimeout(30);

struct SyncOptions {
  fs::path directory;
  std::string matter_name;
  std::string text_encoding;
  std::string person_id;  // Of the caller.
  bool watches = false;
  bool prunes = false;
};

// The size and the modification time of each file, by its relative path.
using DirectoryScan = std::map<std::string, std::pair<uintmax_t, fs::file_time_type>>;

Result<DirectoryScan> ScanDirectory(const fs::path& directory) {
  DirectoryScan scan;
  for (const fs::path& path : ListDocumentFiles(directory)) {
    if (path.empty()) {
      return MakeError(ErrorCode::kIoFailure,
                       "cannot list the directory {}, so nothing was changed", directory.string());
    }
    std::error_code ignored_error;  // Reading the file reports it.
    scan[path] = {fs::file_size(directory / path, ignored_error),
                  fs::last_write_time(directory / path, ignored_error)};
  }
  return scan;
}

// JSON needs UTF-8, and two paths must stay distinct.
std::string EncodePath(const fs::path& path) {
  fs::path encoded;
  for (const fs::path& name : path)
    encoded /= IsValidUtf8(name.string()) ? name.string() : EscapePathSegment(name);
  return encoded;
}

fs::path FindMountPoint(const fs::path& directory) {
  const auto get_device = [](const fs::path& path) {
    struct stat status{};
    return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
  };
  std::error_code ignored_error;
  fs::path path = fs::canonical(directory, ignored_error);
  while (path.has_relative_path() && get_device(path.parent_path()) == get_device(path))
    path = path.parent_path();
  return path;
}

// Prefers the UUID, because the f_fsid of FAT and XFS is a device number, which drives reuse.
std::string IdentifyFileSystem(const fs::path& directory) {
  struct stat directory_status{};
  struct statvfs file_system{};
  if (stat(directory.c_str(), &directory_status) != 0 ||
      statvfs(directory.c_str(), &file_system) != 0) {
    return "";
  }
  std::error_code error;
  for (fs::directory_iterator entry("/dev/disk/by-uuid", error), end; entry != end;
       entry.increment(error)) {
    struct stat device{};
    if (stat(entry->path().c_str(), &device) == 0 && device.st_rdev == directory_status.st_dev)
      return entry->path().filename();
  }
  return std::to_string(file_system.f_fsid);
}

// Identifies this computer and the file system of `directory`. It is a hash, because every member
// of the matter can read it.
std::string ComputeVolumeId(const fs::path& directory) {
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  if (utsname host{}; machine_id.empty() && uname(&host) == 0) machine_id = host.nodename;
  const std::string identity = fmt::format("sync/{}/{}", machine_id, IdentifyFileSystem(directory));
  return EncodeHex(ComputeSha256(identity));
}

class DirectorySync {
 public:
  DirectorySync(const SyncOptions& options, MatterClient& client, size_t job_count)
      : options_(options), client_(client), job_count_(job_count) {}

  // Makes the matter equal to `scan`, except for the files that differ from `previous_scan`, which
  // are being written. Returns the number of files that could not be stored.
  Result<size_t> RunPass(const DirectoryScan& scan, const DirectoryScan& previous_scan) {
    failure_count_ = 0;
    volume_id_ = ComputeVolumeId(options_.directory);
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<json> listed_files, client_.ListFiles());
    files_.clear();
    for (const json& file : listed_files) files_.push_back(ParseFile(file));
    const std::vector<std::string> paths = SelectUploads(scan, previous_scan);
    source_id_ = FindSourceId(local_hashes_, files_).value_or(EncodeHex(GenerateRandomBytes(8)));
    SEQSPLIT_RETURN_IF_ERROR(
        RunJobs("Uploading", paths, [&](const std::string& path) { return UploadFile(path); }));
    const DeletionPlan plan = PlanDeletions(local_hashes_, files_, options_.prunes);
    SEQSPLIT_RETURN_IF_ERROR(RunJobs(
        "Deleting", plan.file_ids, [&](const std::string& id) { return client_.DeleteFile(id); }));
    if (plan.kept_count > 0) {
      fmt::print(
          stderr,
          "seqsplit: kept {} files whose directory is missing or has no synced file, as when "
          "it is not mounted; --prune deletes those of subdirectories\n",
          plan.kept_count);
    }
    ReportFilesOfOtherVolumes();
    fmt::print("{} files: {} uploaded, {} deleted, {} failed\n", scan.size(),
               files_.size() - listed_files.size(), plan.file_ids.size(), failure_count_);
    std::fflush(stdout);
    return failure_count_;
  }

 private:
  SyncedFile ParseFile(const json& file) const {
    const json attributes = file.value("attributes", json::object());
    const auto get_string = [](const json& object, const char* name) {
      return object.contains(name) && object[name].is_string() ? object[name].get<std::string>()
                                                               : "";
    };
    const bool has_same_directory_and_person =
        get_string(attributes, "directory") == EncodePath(options_.directory) &&
        get_string(file, "uploaded_by") == options_.person_id;
    const bool has_same_volume = get_string(attributes, "volume_id") == volume_id_;
    return {.id = get_string(file, "id"),
            .path = get_string(attributes, "path"),
            .sha256 = get_string(file, "sha256"),
            .mount_point = get_string(attributes, "mount_point"),
            .source_id = get_string(attributes, "source_id"),
            .error_code = get_string(file.value("last_error", json()), "code"),
            .is_from_directory = has_same_directory_and_person && has_same_volume,
            .is_from_other_volume = has_same_directory_and_person && !has_same_volume};
  }

  void ReportFilesOfOtherVolumes() const {
    const auto kept_count = std::ranges::count_if(files_, [&](const SyncedFile& file) {
      const auto local = local_hashes_.find(file.path);
      return file.is_from_other_volume &&
             (local == local_hashes_.end() || local->second != file.sha256);
    });
    if (kept_count == 0) return;
    fmt::print(stderr,
               "seqsplit: kept {} files that were synced from another drive or computer with the "
               "path {}; delete them in the matter if they are obsolete\n",
               kept_count, options_.directory.string());
  }

  void ReportFailure(const std::string& path, const Error& error) {
    fmt::print(stderr, "seqsplit: {}: {}\n", path, error.message);
    ++failure_count_;
  }

  // Returns an empty string if the file cannot be read.
  std::string HashFile(const std::string& path, const DirectoryScan::mapped_type& version) {
    auto& [hashed_version, sha256] = hash_cache_[path];
    if (sha256.empty() || hashed_version != version) {
      const Result<std::string> bytes = ReadDocumentBytes(options_.directory / path);
      if (!bytes) ReportFailure(path, bytes.error());
      hashed_version = version;
      sha256 = bytes ? EncodeHex(ComputeSha256(*bytes)) : "";
    }
    return sha256;
  }

  // Sets `local_hashes_`, and returns the paths of the files that the matter lacks.
  std::vector<std::string> SelectUploads(const DirectoryScan& scan,
                                         const DirectoryScan& previous_scan) {
    std::set<std::pair<std::string, std::string>> stored_versions;
    for (const SyncedFile& file : files_) {
      // Its cause can be a timeout or a text encoding, so each run converts such a file once more.
      if (file.error_code != "invalid_file" || hash_cache_.contains(file.path))
        stored_versions.emplace(file.path, file.sha256);
    }
    std::erase_if(hash_cache_, [&](const auto& entry) { return !scan.contains(entry.first); });
    local_hashes_.clear();
    std::vector<std::string> paths;
    for (const auto& [path, version] : scan) {
      const auto previous = previous_scan.find(path);
      const bool is_stable = previous != previous_scan.end() && previous->second == version;
      const std::string& sha256 = local_hashes_[EncodePath(path)] =
          is_stable ? HashFile(path, version) : "";
      if (!sha256.empty() && !stored_versions.contains({EncodePath(path), sha256}))
        paths.push_back(path);
    }
    return paths;
  }

  // Fails only for a cause that also applies to the other files.
  Status UploadFile(const fs::path& path) {
    const fs::path full_path = options_.directory / path;
    const json attributes = {{"path", EncodePath(path)},
                             {"directory", EncodePath(options_.directory)},
                             {"source_id", source_id_},
                             {"volume_id", volume_id_},
                             {"mount_point", EncodePath(FindMountPoint(full_path.parent_path()))}};
    const Result<std::string> bytes = ReadDocumentBytes(full_path);
    const Result<json> file = bytes ? client_.UploadFile(EncodePath(path.filename()), *bytes,
                                                         attributes, options_.text_encoding)
                                    : Result<json>(std::unexpect, bytes.error());
    const std::scoped_lock lock(mutex_);
    if (!file) {
      if (bytes && file.error().code != ErrorCode::kInvalidArgument)
        return std::unexpected(file.error());
      ReportFailure(path, file.error());
      return {};
    }
    files_.push_back(ParseFile(*file));
    files_.back().is_new = true;
    local_hashes_[files_.back().path] = files_.back().sha256;  // The file can have changed again.
    if (!files_.back().error_code.empty()) {
      fmt::print(stderr, "seqsplit: {} is stored without text: {}\n", path.string(),
                 file->at("last_error").value("message", ""));
    }
    return {};
  }

  // Runs `run_job` for each of `arguments`, until one fails.
  Status RunJobs(const char* label, const std::vector<std::string>& arguments,
                 const std::function<Status(const std::string&)>& run_job) {
    if (arguments.empty()) return {};
    ProgressBar progress(label, arguments.size(), {"files", 1});
    progress.Update(0);
    size_t next_index = 0;
    size_t completed_count = 0;
    Status first_failure;
    const auto run_jobs = [&] {
      std::unique_lock lock(mutex_);
      while (first_failure && next_index < arguments.size()) {
        const std::string& argument = arguments[next_index++];
        lock.unlock();
        const Status status = run_job(argument);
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

  const SyncOptions& options_;
  MatterClient& client_;
  const size_t job_count_;
  std::map<std::string, std::pair<DirectoryScan::mapped_type, std::string>> hash_cache_;
  std::string source_id_;
  std::string volume_id_;
  std::mutex mutex_;  // Guards the fields below while jobs run.
  LocalHashes local_hashes_;
  std::vector<SyncedFile> files_;
  size_t failure_count_ = 0;
};

// Returns only for a failure that no retry ends, such as the removal from the matter.
Status WatchDirectory(const fs::path& directory, DirectorySync& sync, DirectoryScan previous_scan) {
  bool needs_pass = true;
  std::string reported_failure;
  while (true) {
    const Clock::time_point start_time = Clock::now();
    const Result<DirectoryScan> scan = ScanDirectory(directory);
    const Clock::duration scan_time = Clock::now() - start_time;
    Result<size_t> outcome = scan ? Result<size_t>() : std::unexpected(scan.error());
    if (scan) {
      const bool has_changed = *scan != previous_scan;
      if (needs_pass) outcome = sync.RunPass(*scan, previous_scan);
      needs_pass = has_changed || !outcome;
      previous_scan = *scan;
    }
    if (outcome) {
      reported_failure.clear();
    } else if (const auto& [code, message] = outcome.error();
               code != ErrorCode::kUnavailable && code != ErrorCode::kIoFailure) {
      return std::unexpected(outcome.error());
    } else if (std::exchange(reported_failure, message) != message) {
      fmt::print(stderr, "seqsplit: retrying: {}\n", message);
    }
    std::this_thread::sleep_for(
        std::max<Clock::duration>(kMinScanInterval, kIdleTimeFactor * scan_time));
  }
}

Status RunSync(SyncOptions options, ClusterEndpoints endpoints) {
  options.directory = (fs::absolute(options.directory) / "").lexically_normal().parent_path();
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryScan scan, ScanDirectory(options.directory));
  SEQSPLIT_ASSIGN_OR_RETURN(endpoints.urls, ListFailoverUrls(endpoints, kConnectTimeout));
  // A wrong address or key fails here at once, without the retries of MatterClient.
  SEQSPLIT_ASSIGN_OR_RETURN(const json person, RequestJson(endpoints, {.path = "/v1/me"}));
  options.person_id = person.value("id", "");
  MatterClient client(endpoints);
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_new,
                            client.OpenMatter(ReplaceInvalidUtf8(options.matter_name)));
  if (is_new) fmt::print("Created the matter {}\n", options.matter_name);
  DirectorySync sync(options, client,
                     std::min(kJobCountPerNode * endpoints.urls.size(), kMaxJobCount));
  if (options.watches) return WatchDirectory(options.directory, sync, scan);
  SEQSPLIT_ASSIGN_OR_RETURN(const size_t failure_count, sync.RunPass(scan, scan));
  if (failure_count == 0) return {};
  return MakeError(ErrorCode::kIoFailure, "{} of {} files were not stored", failure_count,
                   scan.size());
}

CommandAction DefineSyncCommand(CLI::App& parser) {
  const auto options = std::make_shared<SyncOptions>();
  const auto reject_empty = [](const std::string& value) {
    return value.empty() ? "must not be empty" : "";
  };
  parser.add_option("DIRECTORY", options->directory, "The documents, also in subdirectories")
      ->required()
      ->check(reject_empty);
  parser
      .add_option("--matter", options->matter_name,
                  "The matter's name or ID; a new name creates one")
      ->required()
      ->check(reject_empty);
  parser.add_flag("--watch", options->watches, "Keep running, and sync each change");
  parser.add_flag("--prune", options->prunes,
                  "Also delete the files of missing and emptied subdirectories");
  parser.add_option("--encoding", options->text_encoding,
                    "The encoding of text files; default: UTF-8");
  return BindToCluster(parser, [options](const ClusterEndpoints& endpoints) {
    return RunSync(*options, endpoints);
  });
}

const CommandRegistration kSyncCommand({"sync",
                                        "Upload a directory into a matter, and keep it up to date",
                                        DefineSyncCommand});

}  // namespace
}  // namespace seqsplit
