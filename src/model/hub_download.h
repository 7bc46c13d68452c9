#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "base/error.h"
#include "model/hub_client.h"
#include "model/model.h"

namespace seqsplit {

// Returns whether `name` has the form OWNER/NAME or OWNER/NAME/[DIRECTORY/...]FILE.gguf.
bool IsHubModelName(const std::string& name);

// Refuses an unsupported model by the text of its config.json, before its weights are downloaded.
using ConfigValidator = std::function<Status(std::string_view config_text)>;

// Returns the directory or GGUF file of a model under `models_directory`. If it is not there yet,
// downloads it, resuming an earlier attempt and checking every file's hash. The directory appears
// only when it is complete. Concurrent callers, in any process, wait for one download. Fails with
// kIoFailure, and keeps nothing, if the download would use the disk's reserve for records.
Result<std::filesystem::path> FetchHubModel(const std::string& name,
                                            const std::filesystem::path& models_directory,
                                            const HubSettings& settings,
                                            const ConfigValidator& validate_config);

// Returns `name_or_path` if that path exists, and otherwise FetchHubModel's result in the cache
// directory of `options`.
Result<std::filesystem::path> ResolveModelPath(const std::string& name_or_path,
                                               const LoadOptions& options,
                                               const ConfigValidator& validate_config);

std::filesystem::path GetCacheDirectory(const LoadOptions& options);

// Stores the hashes for CheckDownloadedFiles. `files` is not empty, and all are in one directory.
Status WriteManifest(std::span<const ModelFile> files);

// Returns the paths and hashes that WriteManifest stored in `directory`.
Result<std::vector<ModelFile>> ReadManifest(const std::filesystem::path& directory);

// Deletes the files that the manifest in `directory` names and the manifest, and then the directory
// if it is empty.
void DeleteManifestFiles(const std::filesystem::path& directory);

// Returns how many of its `byte_count` bytes the partial or absent file at `path` lacks.
uint64_t CountMissingBytes(const std::filesystem::path& path, uint64_t byte_count);

// Fails with kDataCorrupt if the directory of `files` has a manifest, and one of its files has
// since changed or vanished.
Status CheckDownloadedFiles(std::span<const ModelFile> files);

}  // namespace seqsplit
