#include "api/json_text.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

namespace seqsplit {
namespace {

// Returns the size of the SerializedArray values in `value`.
size_t CountSerializedBytes(const nlohmann::json& value) {
  if (value.is_binary()) return value.get_binary().size();
  size_t byte_count = 0;
  if (!value.is_structured()) return byte_count;
  for (const nlohmann::json& child : value) byte_count += CountSerializedBytes(child);
  return byte_count;
}

void AppendJson(const nlohmann::json& value, std::string& text) {
  if (value.is_binary()) {
    text.append(reinterpret_cast<const char*>(value.get_binary().data()),
                value.get_binary().size());
    return;
  }
  if (CountSerializedBytes(value) == 0) {
    text += value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    return;
  }
  char separator = value.is_object() ? '{' : '[';
  for (const auto& [key, child] : value.items()) {
    text += std::exchange(separator, ',');
    if (value.is_object()) text += SerializeJson(key) + ':';
    AppendJson(child, text);
  }
  text += value.is_object() ? '}' : ']';
}

}  // namespace

std::string SerializeJson(const nlohmann::json& json) {
  std::string text;
  text.reserve(2 *
               CountSerializedBytes(json));  // Growing would copy it; spare pages stay untouched.
  AppendJson(json, text);
  return text;
}

void SerializedArray::AppendElement(const nlohmann::json& element) {
  if (bytes_.size() > 1) bytes_.push_back(',');
  const std::string text = SerializeJson(element);
  bytes_.insert(bytes_.end(), text.begin(), text.end());
}

nlohmann::json SerializedArray::Finish() && {
  bytes_.push_back(']');
  return nlohmann::json::binary(std::move(bytes_));
}

std::string FormatDataEvent(const nlohmann::json& data) {
  return fmt::format("data: {}\n\n", SerializeJson(data));
}

}  // namespace seqsplit
