#include "cli/setting_options.h"

#include <fmt/format.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/document_directory.h"
#include "cli/toml_options.h"
#include "cluster/cluster_settings.h"
#include "cluster/selection_floor.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json ParseScalar(const std::string& text) {
  for (const char* name : {"", "null", "none", "unset", "off"}) {
    if (text == name) return nullptr;
  }
  double number = 0;
  // JSON would turn NaN and infinity into null, which unsets a setting.
  return CLI::detail::lexical_cast(text, number) && std::isfinite(number) ? json(number)
                                                                          : json(text);
}

// Returns the beginnings of as many of the directory's documents as the setting holds.
Result<json> ReadCalibrationDocuments(const std::string& directory) {
  // About 12,000 tokens. A longer prompt continues with the next document.
  constexpr size_t kMaxCalibrationDocumentBytes = 56'000;
  SEQSPLIT_ASSIGN_OR_RETURN(const auto documents, ReadDocumentDirectory(directory));
  json value = {{"documents", json::array()}};
  json& texts = value["documents"];
  size_t byte_count = value.dump().size();
  for (const CorpusDocument& document : documents) {
    std::string text = document.text.substr(0, kMaxCalibrationDocumentBytes);
    text.resize(text.size() - MeasurePartialCharacter(text));
    if (text.size() < kMinCalibrationDocumentBytes) continue;
    byte_count += json(text).dump().size() + 1;
    if (byte_count > kMaxSettingBytes) break;
    texts.push_back(std::move(text));
  }
  fmt::print(stderr,
             "Sending {} of {} documents. Every node keeps their text until the calibration "
             "setting changes.\n",
             texts.size(), documents.size());
  return value;
}

}  // namespace

void AddSettingOptions(CLI::App& parser, SettingTexts& texts) {
  const json defaults = FormatSettingsJson({});
  const auto add_option = [&](const std::string& key, const char* description) {
    return parser
        .add_option_function<std::string>(
            "--" + CLI::detail::find_and_replace(key, "_", "-"),
            [&texts, key](const std::string& text) { texts[key] = text; },
            fmt::format("{}. Initial value; see `seqsplit settings`", description))
        ->type_name("FLOAT")
        ->default_str(defaults[key].is_number() ? defaults[key].dump() : "")
        ->check([key](const std::string& text) {
          const auto entries = EncodeSettings({{key, ParseScalar(text)}}, {});
          return entries ? "" : entries.error().message;
        });
  };
  add_option("deadline_ms", "Time to the first token");
  add_option("accuracy_floor", "Lowest token agreement of a plan");
  add_option("selection_floor", "Lowest share of the whole document's score that passages keep")
      ->default_str(fmt::to_string(kDefaultSelectionFloor));
  add_option("retention_days", "Age at which records are deleted; 0.007: 10 minutes; 0: never");
  add_option("time_zone", "IANA zone of the date in prompts; default: this machine's")
      ->type_name("TEXT");
  CLI::Option* borrow_flag = parser.add_flag_callback(
      "--borrow-calibration", [&texts] { texts["calibration"] = kBorrowedCalibration; },
      "For benchmarks: give a random: model the plans of a built-in table");
  parser
      .add_option_function<std::string>(
          "--calibration-file",
          [&texts](const std::string& path) {
            texts["calibration"] = std::filesystem::current_path() / path;
          },
          "Output of `seqsplit calibrate`. Initial value; see `seqsplit settings`")
      ->type_name(std::string(kPathTypeName))
      ->excludes(borrow_flag);
}

Result<json> ParseSettingTexts(const SettingTexts& texts) {
  json values = json::object();
  for (const auto& [key, text] : texts) {
    if (key != "calibration" || std::ranges::count(kCalibrationNames, text) > 0) {
      values[key] = ParseScalar(text);
      continue;
    }
    if (std::error_code ignored; std::filesystem::is_directory(text, ignored)) {
      SEQSPLIT_ASSIGN_OR_RETURN(values[key], ReadCalibrationDocuments(text));
      continue;
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string contents, ReadFile(text));
    values[key] = json::parse(contents, nullptr, /*allow_exceptions=*/false);
    if (!values[key].is_object()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is not a calibration table", text);
    }
  }
  return values;
}

}  // namespace seqsplit
