#include "library/file_label.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace seqsplit {

std::string GetFileLabel(const FileInfo& file) {
  const auto path = nlohmann::json::parse(file.attributes_json).value("path", nlohmann::json());
  const std::string text = path.is_string() ? path.get<std::string>() : "";
  const bool has_control = std::ranges::any_of(text, [](uint8_t byte) { return byte < ' '; });
  return text.ends_with('/' + file.name) && !has_control ? text : file.name;
}

bool HaveSameLabel(const FileInfo& first, const FileInfo& second) {
  return first.name == second.name && (first.attributes_json == second.attributes_json ||
                                       GetFileLabel(first) == GetFileLabel(second));
}

}  // namespace seqsplit
