#include "node/models/model_copies.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/free_space.h"
#include "model/hub_download.h"
#include "node/storage/state_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kModelHashSize = 32;

// The files of a model directory can be links, as in a Hugging Face cache.
bool HoldsModel(const fs::path& directory, const fs::path& location) {
  std::error_code ignored;
  const auto is_in_directory = [&](const fs::path& path) {
    return fs::equivalent(fs::weakly_canonical(path, ignored).parent_path(), directory, ignored);
  };
  return is_in_directory(location) ||
         std::ranges::any_of(fs::directory_iterator(location, ignored), is_in_directory);
}

bool HasHashes(std::span<const ModelFile> manifest, std::span<const ModelFile> files) {
  return std::ranges::equal(manifest, files, [](const ModelFile& first, const ModelFile& second) {
    return first.path.filename() == second.path.filename() && first.sha256 == second.sha256;
  });
}

}  // namespace

bool IsModelHash(const std::string& text) {
  return text.size() == kModelHashSize &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

fs::path GetModelCopyDirectory(const NodeSettings& settings, const std::string& model_hash) {
  return settings.data_directory / "models" / model_hash;
}

fs::path SelectCopyDirectory(const NodeSettings& settings, const std::string& model_hash,
                             std::span<const ModelFile> files, bool has_loaded_model) {
  Sha256 hash;
  hash.Update(model_hash);
  for (const ModelFile& file : files) hash.Update(file.sha256);
  fs::path variant_directory =
      GetModelCopyDirectory(settings, EncodeHex(hash.Finish()).substr(0, kModelHashSize));
  fs::path directory = GetModelCopyDirectory(settings, model_hash);
  const auto manifest = ReadManifest(directory);
  const bool would_overwrite = has_loaded_model && manifest && !HasHashes(*manifest, files);
  return would_overwrite || ReadManifest(variant_directory) ? variant_directory : directory;
}

Status PrepareCopyDirectory(std::span<const ModelFile> files) {
  const fs::path directory = files.front().path.parent_path();
  SEQSPLIT_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  const auto manifest = ReadManifest(directory).value_or(std::vector<ModelFile>());
  for (const ModelFile& earlier : manifest) {
    std::error_code ignored;
    if (std::ranges::count(files, earlier.path, &ModelFile::path) == 0) {
      fs::remove(earlier.path, ignored);
    }
  }
  // The hashes come first, so that an incomplete copy never loads. A complete one, which can be
  // in use, needs no write.
  if (!HasHashes(manifest, files)) SEQSPLIT_RETURN_IF_ERROR(WriteManifest(files));
  uint64_t missing_byte_count = 0;
  for (const ModelFile& file : files) {
    missing_byte_count += CountMissingBytes(file.path, file.byte_count);
  }
  return CheckFreeSpace(directory, missing_byte_count);
}

void DeleteUnusedModelCopies(const NodeSettings& settings, std::span<const std::string> locations) {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(GetModelCopyDirectory(settings, ""), ignored)) {
    const auto is_held = [&](const std::string& location) {
      return HoldsModel(entry.path(), location);
    };
    if (IsModelHash(entry.path().filename()) && !entry.is_symlink(ignored) &&
        std::ranges::none_of(locations, is_held)) {
      DeleteManifestFiles(entry.path());
    }
  }
}

}  // namespace seqsplit
