#include "api/http/deferred_arrays.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "api/http/json_text.h"

namespace seqsplit {
namespace {

// A placeholder is the array's index between two of these. JSON text has this byte only as \u0001.
constexpr char kPlaceholderDelimiter = '\x01';
constexpr size_t kPartByteCount = 64 << 10;

}  // namespace

nlohmann::json DeferredArrays::AddArray(int begin, int end, ElementFormatter format_elements) {
  const std::string placeholder = fmt::format("[{0}{1}{0}]", kPlaceholderDelimiter, arrays_.size());
  arrays_.push_back({begin, end, std::move(format_elements)});
  return nlohmann::json::binary(std::vector<uint8_t>(placeholder.begin(), placeholder.end()));
}

Awaitable<void> DeferredArrays::SendText(std::string text, PartSender send_part) const {
  std::string part;
  const char* separator = nullptr;
  const ElementVisitor append_element = [&](const nlohmann::json& element) {
    part.append(std::exchange(separator, ",")).append(SerializeJson(element));
  };
  size_t offset = 0;
  while (true) {
    const size_t opening_offset = text.find(kPlaceholderDelimiter, offset);
    if (opening_offset == std::string::npos) break;
    part.append(text, offset, opening_offset - offset);
    offset = text.find(kPlaceholderDelimiter, opening_offset + 1) + 1;
    const Array& array = arrays_.at(std::stoul(text.substr(opening_offset + 1, 20)));
    separator = "";
    for (int index = array.begin; index < array.end; ++index) {
      array.format_elements(index, append_element);
      if (part.size() >= kPartByteCount) co_await send_part(std::exchange(part, {}));
    }
  }
  text.replace(0, offset, part);
  co_await send_part(std::move(text));
}

}  // namespace seqsplit
