#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "kernels/thread_pool.h"
#include "model/checkpoint.h"
#include "model/model.h"

namespace seqsplit {

enum class HashSource { kStoredIfUnchanged, kFileContents };

struct HashedFiles {
  std::vector<ModelFile> files;  // checkpoint.weight_files, then checkpoint.metadata_files.
  bool uses_stored_hash = false;
};

// Hashing 16 GB takes seconds, so
// each weight file's hash is stored in `hash_directory` with the file's version, where possible.
HashedFiles HashModelFiles(ThreadPool& pool, const Checkpoint& checkpoint,
                           const std::filesystem::path& hash_directory, HashSource source);

// Returns 32 hexadecimal digits that cover the weights, the parsed configuration and tokenizer, and
// checkpoint.config.shape.weight_bit_count. `files` comes from HashModelFiles.
std::string ComputeModelHash(const Checkpoint& checkpoint, std::span<const ModelFile> files);

}  // namespace seqsplit
