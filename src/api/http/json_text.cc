#include "api/http/json_text.h"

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
  // Growing would copy the text. A far larger block would be mapped anew, and not reuse the heap.
  const size_t byte_count = CountSerializedBytes(json);
  text.reserve(byte_count + byte_count / 8);
  AppendJson(json, text);
  return text;
}

void SerializedArray::AppendElement(const nlohmann::json& element) {
  constexpr size_t kChunkByteCount = 4096;
  const std::string text = SerializeJson(element);
  if (!chunks_.empty() && chunks_.back().size() + text.size() < kChunkByteCount) {
    chunks_.back().push_back(',');
  } else {
    if (!chunks_.empty()) chunks_.back().shrink_to_fit();
    chunks_.emplace_back();
  }
  chunks_.back().insert(chunks_.back().end(), text.begin(), text.end());
}

nlohmann::json SerializedArray::Finish() && {
  nlohmann::json array = nlohmann::json::array();
  for (std::vector<uint8_t>& chunk : chunks_)
    array.push_back(nlohmann::json::binary(std::move(chunk)));
  return array;
}

std::string FormatDataEvent(const nlohmann::json& data) {
  return fmt::format("data: {}\n\n", SerializeJson(data));
}

}  // namespace seqsplit
