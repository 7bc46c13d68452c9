#pragma once

// An auxiliary model is one that a node can serve without: the sentence encoder or the draft model.

#include <filesystem>
#include <functional>
#include <string>

#include "base/error.h"

namespace seqsplit {

struct AuxiliaryModelSources {
  std::string hub_name;
  std::filesystem::path copy_directory;
  // Checks the hashes of the model at a directory or a name, and downloads nothing.
  std::function<Status(const std::string& location)> open_model;
  std::function<Status()> copy_from_peers;  // Into `copy_directory`.
  std::function<Status()> download_model;   // Into the cache.
};

// Opens the first of these that passes its check: this node's copy of a peer's files, the cache, a
// new copy from a peer, or a download.
Status OpenAuxiliaryModel(const AuxiliaryModelSources& sources);

}  // namespace seqsplit
