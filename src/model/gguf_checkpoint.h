#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/checkpoint.h"

namespace seqsplit {

// Returns the names of all parts if `file_name` is like NAME-00001-of-00003.gguf, else itself.
std::vector<std::string> ListGgufPartNames(const std::string& file_name);

// Opens a GGUF file, with its other parts, as llama.cpp's converter writes it.
Result<Checkpoint> OpenGgufCheckpoint(const std::filesystem::path& path);

}  // namespace seqsplit
