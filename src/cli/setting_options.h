#pragma once

// The cluster's settings as command-line text.

#include <CLI/App.hpp>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/error.h"

namespace seqsplit {

// The text of each setting that was given, by key. That of "calibration" can be a file's path.
using SettingTexts = std::map<std::string, std::string>;

// Adds an option for each setting, such as --deadline-ms. `texts` must outlive the parsing.
void AddSettingOptions(CLI::App& parser, SettingTexts& texts);

// Returns the argument of EncodeSettings. Fails only if a calibration file is unreadable or not
// JSON.
Result<nlohmann::json> ParseSettingTexts(const SettingTexts& texts);

}  // namespace seqsplit
