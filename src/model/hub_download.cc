#include "model/hub_download.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "base/free_space.h"
#include "base/json_fields.h"
#include "base/posix_file.h"
#include "model/gguf_checkpoint.h"
#include "model/hugging_face_checkpoint.h"
#include "model/progress_bar.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// Lists the downloaded files' hashes in the format of sha256sum.
constexpr std::string_view kManifestName = "seqsplit-download.sha256";
constexpr size_t kMaxListingByteCount = 16 << 20;
constexpr int kMaxListingPageCount = 100;
constexpr std::chrono::milliseconds kLockPollInterval(100);

struct RemoteFile {
  std::string name;
  std::string repository_path;
  uint64_t byte_count = 0;
  bool is_lfs = false;
  std::string hash;  // Hexadecimal: SHA-256 for a Git LFS file, else Git's object ID.
};

bool IsSafeComponent(std::string_view name) {
  return !name.empty() && name.front() != '.' && std::ranges::all_of(name, [](unsigned char c) {
    return (c < 128 && std::isalnum(c) != 0) || c == '.' || c == '_' || c == '-';
  });
}

std::string ComputeGitObjectId(std::string_view contents) {
  const std::string object = fmt::format("blob {}{}{}", contents.size(), '\0', contents);
  std::string digest(20, '\0');
  EVP_Digest(object.data(), object.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
             EVP_sha1(), nullptr);
  return EncodeHex(digest);
}

// Downloads one model into a directory that no other process writes.
class ModelDownload {
 public:
  ModelDownload(std::string repository, std::string gguf_name, const HubSettings& settings)
      : repository_(std::move(repository)), gguf_name_(std::move(gguf_name)), settings_(settings) {}

  Status Run(const fs::path& directory, const ConfigValidator& validate_config) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<RemoteFile> files, ListFiles());
    uint64_t total_byte_count = 0;
    for (const RemoteFile& file : files) total_byte_count += file.byte_count;
    ProgressBar progress("Downloading " + repository_, total_byte_count);
    SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
    RemoveOtherFiles(directory, files);
    uint64_t missing_byte_count = 0;
    for (const RemoteFile& file : files) {
      missing_byte_count += CountMissingBytes(directory / file.name, file.byte_count);
    }
    SEQSPLIT_RETURN_IF_ERROR(CheckFreeSpace(directory, missing_byte_count));

    std::vector<ModelFile> verified_files;
    for (const RemoteFile& file : files) {
      const fs::path path = directory / file.name;
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string sha256, DownloadVerified(file, path, progress));
      verified_files.push_back({path, file.byte_count, sha256});
      finished_byte_count_ += file.byte_count;
      if (file.name != "config.json") continue;
      // An unsupported model is refused before its weights are downloaded.
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string config_text, ReadFile(path));
      SEQSPLIT_RETURN_IF_ERROR(validate_config(config_text));
    }
    return WriteManifest(verified_files);
  }

 private:
  // Returns {"response": RESPONSE}. The pages of a listing are concatenated.
  Result<nlohmann::json> QueryRepository(const std::string& query) const {
    const auto size_error =
        MakeError(ErrorCode::kLimitExceeded, "the hub's {} response is too large", query);
    nlohmann::json wrapper;
    nlohmann::json& response = wrapper["response"];
    std::string path = "/api/models/" + repository_ + query;
    for (int page_count = 0; !path.empty(); ++page_count) {
      if (page_count == kMaxListingPageCount) return size_error;
      std::string body;
      const auto append = [&](uint64_t offset, std::string_view bytes) -> Status {
        body.resize(offset);
        if (body.append(bytes).size() <= kMaxListingByteCount) return {};
        return size_error;
      };
      SEQSPLIT_ASSIGN_OR_RETURN(path, GetHubResource(settings_, path, 0, append));
      const nlohmann::json page = nlohmann::json::parse(body, nullptr, false);
      if (response.is_array() && page.is_array()) {
        response.insert(response.end(), page.begin(), page.end());
      } else {
        response = page;
      }
    }
    return wrapper;
  }

  bool IsRequired(const std::string& name) const {
    if (!gguf_name_.empty()) return std::ranges::count(ListGgufPartNames(gguf_name_), name) > 0;
    return std::ranges::count(kHuggingFaceMetadataFileNames, name) > 0 ||
           (name.starts_with("model") && name.ends_with(".safetensors") && IsSafeComponent(name));
  }

  // Pins the current commit and returns its required files, smallest first.
  Result<std::vector<RemoteFile>> ListFiles() {
    SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json revision, QueryRepository("/revision/main"));
    const JsonFields revision_fields = JsonFields(revision, "the hub").GetObject("response");
    commit_ = revision_fields.Get<std::string>("sha");
    if (!IsSafeComponent(commit_)) revision_fields.Reject("sha", "is not a commit ID");
    SEQSPLIT_RETURN_IF_ERROR(revision_fields.GetStatus());

    const fs::path tree_query = (fs::path("/tree") / commit_ / gguf_name_).parent_path();
    SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json tree, QueryRepository(tree_query));
    const JsonFields tree_fields(tree, "the hub");
    std::vector<RemoteFile> files;
    for (const JsonFields& entry : tree_fields.GetObjects("response")) {
      const auto path = entry.Get<std::string>("path");
      if (!IsRequired(path)) continue;
      const bool is_lfs = entry.Contains("lfs");
      files.push_back({fs::path(path).filename(), path, entry.Get<uint64_t>("size"), is_lfs,
                       (is_lfs ? entry.GetObject("lfs") : entry).Get<std::string>("oid")});
    }
    SEQSPLIT_RETURN_IF_ERROR(tree_fields.GetStatus());
    if (std::ranges::none_of(files, [](const RemoteFile& file) {
          return file.name.ends_with(".safetensors") || file.name.ends_with(".gguf");
        })) {
      return MakeError(ErrorCode::kNotFound,
                       "the repository has no {}; name a GGUF file as OWNER/NAME/FILE.gguf",
                       gguf_name_.empty() ? "model.safetensors" : gguf_name_);
    }
    std::ranges::sort(files, {}, &RemoteFile::byte_count);
    return files;
  }

  // Removes what an interrupted download of another commit left.
  static void RemoveOtherFiles(const fs::path& directory, const std::vector<RemoteFile>& files) {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      if (std::ranges::count(files, entry->path().filename().string(), &RemoteFile::name) == 0) {
        fs::remove(*entry, error);
      }
    }
  }

  Status DownloadRemainder(const RemoteFile& remote, const PosixFile& file, ProgressBar& progress) {
    SEQSPLIT_ASSIGN_OR_RETURN(const uint64_t stored_byte_count, file.GetSize());
    if (stored_byte_count >= remote.byte_count) return {};
    const auto write = [&](uint64_t offset, std::string_view bytes) -> Status {
      if (offset + bytes.size() > remote.byte_count) {
        return MakeError(ErrorCode::kDataCorrupt, "{} is longer than its listed {} bytes",
                         remote.name, remote.byte_count);
      }
      progress.Update(finished_byte_count_ + offset + bytes.size());
      SEQSPLIT_RETURN_IF_ERROR(CheckFreeSpace(file.GetPath().parent_path(), bytes.size()));
      return file.WriteAt(offset, bytes);
    };
    SEQSPLIT_RETURN_IF_ERROR(GetHubResource(
        settings_, fmt::format("/{}/resolve/{}/{}", repository_, commit_, remote.repository_path),
        stored_byte_count, write));
    return {};
  }

  // Returns the file's SHA-256. The second attempt replaces a bad part from an earlier run.
  Result<std::string> DownloadVerified(const RemoteFile& remote, const fs::path& path,
                                       ProgressBar& progress) {
    SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile file, PosixFile::Open(path, O_WRONLY | O_CREAT));
    for (int attempt = 0; attempt < 2; ++attempt) {
      SEQSPLIT_RETURN_IF_ERROR(DownloadRemainder(remote, file, progress));
      SEQSPLIT_RETURN_IF_ERROR(file.Sync());
      SEQSPLIT_ASSIGN_OR_RETURN(const MappedFile contents, MappedFile::Open(path));
      std::string sha256 = EncodeHex(ComputeSha256(contents.GetBytes()));
      if (remote.hash == (remote.is_lfs ? sha256 : ComputeGitObjectId(contents.GetBytes()))) {
        return sha256;
      }
      SEQSPLIT_RETURN_IF_ERROR(file.Truncate());
    }
    return MakeError(ErrorCode::kDataCorrupt, "the download of {} does not have the hash {}",
                     remote.name, remote.hash);
  }

  std::string repository_;
  std::string gguf_name_;  // Its path in the repository. Empty for safetensors weights.
  const HubSettings& settings_;
  std::string commit_;
  uint64_t finished_byte_count_ = 0;
};

}  // namespace

bool IsHubModelName(const std::string& name) {
  const fs::path path = name;
  const auto slash_count = std::ranges::count(name, '/');
  return (name.ends_with(".gguf") ? slash_count >= 2 : slash_count == 1) && !name.contains("//") &&
         std::all_of(path.begin(), path.end(),
                     [](const fs::path& component) { return IsSafeComponent(component.native()); });
}

Result<fs::path> FetchHubModel(const std::string& name, const fs::path& models_directory,
                               const HubSettings& settings,
                               const ConfigValidator& validate_config) {
  const bool is_gguf = name.ends_with(".gguf");
  const std::string repository = name.substr(0, name.find('/', name.find('/') + 1));
  const std::string gguf_name = is_gguf ? name.substr(repository.size() + 1) : "";
  std::string suffix = name.substr(repository.size());
  std::ranges::replace(suffix, '/', '@');
  // No name contains '@', so these paths belong to one model.
  const fs::path directory = models_directory / (repository + suffix);
  const fs::path partial_directory = directory.string() + "@partial";
  fs::path model_path = is_gguf ? directory / fs::path(name).filename() : directory;
  if (PathExists(directory)) return model_path;
  if (!settings.allows_download) {
    return MakeError(ErrorCode::kNotFound,
                     "not in the cache {}, and downloads are off (HF_HUB_OFFLINE)",
                     models_directory.string());
  }

  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory.parent_path()));
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile lock,
                            PosixFile::Open(directory.string() + "@lock", O_RDWR | O_CREAT));
  if (!lock.TryLock()) {
    spdlog::info("Waiting for another process to download {}", name);
    while (!lock.TryLock()) {
      SEQSPLIT_RETURN_IF_ERROR(WaitUnlessStopped(settings, kLockPollInterval));
    }
  }
  if (PathExists(directory)) return model_path;

  const Status status =
      ModelDownload(repository, gguf_name, settings).Run(partial_directory, validate_config);
  if (!status && status.error().code == ErrorCode::kIoFailure) {
    std::error_code ignored;  // After any other failure, a later attempt continues the files.
    fs::remove_all(partial_directory, ignored);
  }
  if (!status && status.error().code == ErrorCode::kPermissionDenied) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{}; check the name, or set HF_TOKEN for a gated or private model",
                     status.error().message);
  }
  if (!status && status.error().code == ErrorCode::kUnavailable) {
    return MakeError(ErrorCode::kUnavailable,
                     "{}; without internet access, give the path of a copy of the model",
                     status.error().message);
  }
  SEQSPLIT_RETURN_IF_ERROR(status);
  SEQSPLIT_RETURN_IF_ERROR(RenamePath(partial_directory, directory));
  return model_path;
}

Result<fs::path> ResolveModelPath(const std::string& name_or_path, const LoadOptions& options,
                                  const ConfigValidator& validate_config) {
  std::error_code access_error;
  if (fs::exists(name_or_path, access_error)) return name_or_path;
  if (!IsHubModelName(name_or_path)) {
    if (access_error == std::errc::permission_denied) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "the user that runs seqsplit cannot read this path");
    }
    return MakeError(ErrorCode::kNotFound,
                     "no such file or directory, and not a Hugging Face name (OWNER/NAME)");
  }
  HubSettings settings = ReadHubSettings();
  settings.allows_download &= options.allows_download;
  settings.stop = options.stop;
  return FetchHubModel(name_or_path, GetCacheDirectory(options) / "models", settings,
                       validate_config);
}

fs::path GetCacheDirectory(const LoadOptions& options) {
  return options.cache_directory.empty() ? GetDefaultCacheDirectory() : options.cache_directory;
}

Status WriteManifest(std::span<const ModelFile> files) {
  std::string manifest;
  for (const ModelFile& file : files) {
    manifest += fmt::format("{}  {}\n", file.sha256, file.path.filename().string());
  }
  return WriteFileAtomically(files.front().path.parent_path() / kManifestName, manifest);
}

Result<std::vector<ModelFile>> ReadManifest(const fs::path& directory) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string manifest, ReadFile(directory / kManifestName));
  constexpr size_t kHashSize = 64;
  constexpr size_t kNameOffset = kHashSize + 2;
  std::vector<ModelFile> files;
  for (std::string_view lines = manifest; lines.size() > kNameOffset;) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
    const fs::path name = line.substr(std::min(kNameOffset, line.size()));
    files.push_back(
        {.path = directory / name.filename(), .sha256 = std::string(line.substr(0, kHashSize))});
  }
  return files;
}

void DeleteManifestFiles(const fs::path& directory) {
  const Result<std::vector<ModelFile>> files = ReadManifest(directory);
  if (!files) return;
  std::error_code ignored;
  for (const ModelFile& file : *files) fs::remove(file.path, ignored);
  fs::remove(directory / kManifestName, ignored);
  fs::remove(directory, ignored);
}

uint64_t CountMissingBytes(const fs::path& path, uint64_t byte_count) {
  std::error_code error;
  const uint64_t stored_byte_count = fs::file_size(path, error);
  return error ? byte_count : byte_count - std::min(stored_byte_count, byte_count);
}

Status CheckDownloadedFiles(std::span<const ModelFile> files) {
  if (files.empty()) return {};
  const fs::path directory = files.front().path.parent_path();
  for (const ModelFile& expected : ReadManifest(directory).value_or(std::vector<ModelFile>())) {
    const auto file = std::ranges::find(files, expected.path, &ModelFile::path);
    if (file == files.end() ? !PathExists(expected.path) : file->sha256 != expected.sha256) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "{} has changed since it was downloaded; remove {} to download it again",
                       expected.path.filename().string(), directory.string());
    }
  }
  return {};
}

}  // namespace seqsplit
