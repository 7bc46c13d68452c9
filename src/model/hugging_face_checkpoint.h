#pragma once

#include <array>
#include <filesystem>
#include <string_view>

#include "model/checkpoint.h"

namespace seqsplit {

// The files besides the weights that are read if they exist.
inline constexpr std::array<std::string_view, 6> kHuggingFaceMetadataFileNames = {
    "config.json",           "generation_config.json", "tokenizer.json",
    "tokenizer_config.json", "chat_template.jinja",    "model.safetensors.index.json"};

// Opens a directory with config.json, tokenizer.json and model.safetensors or its shards.
Result<Checkpoint> OpenHuggingFaceCheckpoint(const std::filesystem::path& directory);

}  // namespace seqsplit
