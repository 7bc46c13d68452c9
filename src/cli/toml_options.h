#pragma once

// A command's options as a TOML file. A key is an option's name with underscores for dashes.

#include <CLI/App.hpp>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

// The type name of an option whose relative value in a file starts at the file's directory.
inline constexpr std::string_view kPathTypeName = "PATH";

// Sets the options that the command line has not set. Fails with kInvalidArgument, naming the file,
// the line and the key.
Status ApplyTomlFile(CLI::App& parser, const std::filesystem::path& config_file);

// Returns the options that are set, and the others as comments.
std::string FormatTomlFile(const CLI::App& parser);

}  // namespace seqsplit
