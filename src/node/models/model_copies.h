#pragma once

// The models that a node has copied from its peers. Each is a directory `models/HASH` of the
// data directory, with a manifest of its files. Everything else in `models/` is the operator's.

#include <filesystem>
#include <span>
#include <string>

#include "model/model.h"
#include "node/node_settings.h"

namespace seqsplit {

bool IsModelHash(const std::string& text);

std::filesystem::path GetModelCopyDirectory(const NodeSettings& settings,
                                            const std::string& model_hash);

// Returns the directory for a copy of `files`. Models that differ only in their sampling defaults
// have the same `model_hash`, so beside a loaded model the name can be a hash of the files instead.
std::filesystem::path SelectCopyDirectory(const NodeSettings& settings,
                                          const std::string& model_hash,
                                          std::span<const ModelFile> files, bool has_loaded_model);

// Creates the directory of `files` with their manifest, and deletes the files that only an earlier
// manifest names. Fails with kIoFailure, also if the missing bytes would use the disk's reserve.
Status PrepareCopyDirectory(std::span<const ModelFile> files);

// Deletes each copy that holds none of `locations`, which are arguments of LoadModel.
void DeleteUnusedModelCopies(const NodeSettings& settings, std::span<const std::string> locations);

}  // namespace seqsplit
