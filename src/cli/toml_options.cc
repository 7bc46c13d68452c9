#include "cli/toml_options.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/posix_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

std::string FormatScalar(const toml::node& value) {
  if (value.is_string()) return *value.value<std::string>();
  std::ostringstream text;
  text << toml::toml_formatter(value);
  return text.str();
}

// These options take a Hugging Face name too, so a value is a path only if that exists.
bool NamesModel(const CLI::Option& option) {
  return option.get_name() == "--model" || option.get_name() == "--encoder" ||
         option.get_name() == "--draft-model";
}

bool IsPath(const CLI::Option& option, const fs::path& directory, const std::string& text) {
  return option.get_type_name().starts_with(kPathTypeName) ||
         (NamesModel(option) && !text.empty() && PathExists(directory / text));
}

// Throws CLI::Error if the value is invalid.
void ApplyValue(CLI::Option& option, const toml::node& value, const fs::path& directory) {
  if (const toml::array* values = value.as_array()) {
    for (const toml::node& element : *values) option.add_result(FormatScalar(element));
  } else if (IsPath(option, directory, FormatScalar(value))) {
    option.add_result((directory / FormatScalar(value)).string());
  } else {
    option.add_result(FormatScalar(value));
  }
  if (option.count() > 0) option.run_callback();
}

std::string FormatTomlValue(const CLI::Option& option, const std::string& text) {
  const std::string type = option.get_type_name();
  if (option.get_expected_max() == 0) {
    return option.count() > 0 && option.as<bool>() ? "true" : "false";
  }
  // An option also takes text that is no TOML number, such as "none" and ".5".
  if ((type.contains("INT") || type.starts_with("FLOAT")) &&
      nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false).is_number()) {
    return text;
  }
  const bool is_path = IsPath(option, {}, text);
  // Every JSON string is a TOML string.
  return nlohmann::json(is_path && !text.empty() ? fs::absolute(text).string() : text).dump();
}

}  // namespace

Status ApplyTomlFile(CLI::App& parser, const fs::path& config_file) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(config_file));
  const auto make_error = [&](const toml::source_region& source, std::string_view description) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", config_file.string(),
                     source.begin.line, description);
  };
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(error.source(), error.description());
  }
  for (const auto& [key, value] : table) {
    std::string name = fmt::format("--{}", key.str());
    std::ranges::replace(name, '_', '-');
    CLI::Option* option = parser.get_option_no_throw(name);
    if (option == nullptr || name == "--config" || name == "--help") {
      return make_error(key.source(), fmt::format("unknown key \"{}\"", key.str()));
    }
    try {
      if (option->count() == 0) ApplyValue(*option, value, config_file.parent_path());
    } catch (const CLI::Error& error) {
      return make_error(key.source(), error.what());
    }
  }
  return {};
}

std::string FormatTomlFile(const CLI::App& parser) {
  std::string text = "# The options of `seqsplit serve`. Restart the node after an edit.\n";
  for (const CLI::Option* option : parser.get_options()) {
    std::string key = option->get_single_name();
    if (option->get_positional() || !option->get_configurable() || key == "help" || key == "config")
      continue;
    std::ranges::replace(key, '-', '_');
    std::vector<std::string> values = option->results();
    const bool is_list = option->get_expected_max() > 1;
    if (values.empty() && !is_list) {
      values = {option->get_expected_max() == 0 ? "" : option->get_default_str()};
    }
    for (std::string& value : values) value = FormatTomlValue(*option, value);
    text += fmt::format("\n# {}\n{}{} = {}\n", option->get_description(),
                        option->count() > 0 ? "" : "#", key,
                        is_list ? fmt::format("[{}]", fmt::join(values, ", ")) : values.front());
  }
  return text;
}

}  // namespace seqsplit
