#include "base/json_structure.h"

namespace seqsplit {

JsonStructure ClassifyJsonStructure(std::string_view text, int max_depth, int max_value_count) {
  int depth = 0;
  int value_count = 1;
  bool is_in_string = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++offset;
    } else if (character == '[' || character == '{' || character == ',') {
      if (character != ',' && ++depth > max_depth) return JsonStructure::kTooDeep;
      if (++value_count > max_value_count) return JsonStructure::kTooManyValues;
    } else if (character == ']' || character == '}') {
      --depth;
    }
  }
  return JsonStructure::kWithinLimits;
}

std::string KeepTopLevelScalars(std::string_view text) {
  constexpr size_t kMaxStringByteCount = 256;
  constexpr size_t kMaxResultByteCount = 64 << 10;
  std::string result;
  int depth = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const size_t begin = offset;
    const char character = text[offset];
    if (character == '"') {
      for (++offset; offset < text.size() && text[offset] != '"'; ++offset)
        offset += text[offset] == '\\';
    }
    if (character == ']' || character == '}') --depth;
    if (depth <= 1 && static_cast<unsigned char>(character) > ' ') {
      const std::string_view token = text.substr(begin, offset + 1 - begin);
      result += token.size() > kMaxStringByteCount ? R"("")" : token;
      if (result.size() > kMaxResultByteCount) return "";
    }
    if (character == '[' || character == '{') ++depth;
  }
  return result;
}

}  // namespace seqsplit
