#include "tokenizer/utf8.h"

#include <utf8proc.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "tokenizer/unicode_versions.h"

namespace seqsplit {
namespace {

enum class SequenceState : uint8_t { kComplete, kTruncated, kInvalid };

struct Sequence {
  size_t byte_count = 0;
  SequenceState state = SequenceState::kComplete;
};

// Returns the character, or the maximal ill-formed subsequence, at the start of non-empty `bytes`.
// The ranges are those of table 3-7 of the Unicode Standard. utf8proc cannot tell a truncated
// character from an invalid one.
Sequence ScanSequence(std::string_view bytes) {
  const auto lead = static_cast<uint8_t>(bytes[0]);
  if (lead < 0x80) return {1, SequenceState::kComplete};
  if (lead < 0xC2 || lead > 0xF4) return {1, SequenceState::kInvalid};
  const size_t byte_count = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
  uint8_t minimum = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
  uint8_t maximum = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
  for (size_t index = 1; index < byte_count; ++index) {
    if (index == bytes.size()) return {index, SequenceState::kTruncated};
    const auto byte = static_cast<uint8_t>(bytes[index]);
    if (byte < minimum || byte > maximum) return {index, SequenceState::kInvalid};
    minimum = 0x80;
    maximum = 0xBF;
  }
  return {byte_count, SequenceState::kComplete};
}

int GetCombiningClass(int32_t code_point) {
  return utf8proc_get_property(code_point)->combining_class;
}

// utf8proc_map orders combining marks with a bubble sort, which is quadratic in the length of a run
// of marks, so its three steps are separate here.
std::string ComposeCharacters(std::string_view text) {
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE);
  std::vector<int32_t> code_points;
  code_points.reserve(text.size() + 1);
  while (!text.empty()) {
    const Character character = DecodeCharacter(text);
    int32_t parts[4];  // The longest canonical decomposition.
    const auto part_count =
        utf8proc_decompose_char(character.code_point, parts, std::ssize(parts), kOptions, nullptr);
    code_points.insert(code_points.end(), parts, parts + part_count);
    text.remove_prefix(character.byte_count);
  }
  for (auto begin = code_points.begin(); begin != code_points.end();) {
    begin = std::ranges::find_if(begin, code_points.end(), GetCombiningClass);
    const auto end = std::ranges::find_if_not(begin, code_points.end(), GetCombiningClass);
    std::ranges::stable_sort(begin, end, {}, GetCombiningClass);
    begin = end;
  }
  const auto code_point_count = std::ssize(code_points);
  code_points.push_back(0);  // Room for the terminator that utf8proc_reencode writes.
  const auto byte_count = utf8proc_reencode(code_points.data(), code_point_count, kOptions);
  return {reinterpret_cast<const char*>(code_points.data()), static_cast<size_t>(byte_count)};
}

}  // namespace

bool IsValidUtf8(std::string_view bytes) {
  while (!bytes.empty()) {
    const Sequence sequence = ScanSequence(bytes);
    if (sequence.state != SequenceState::kComplete) return false;
    bytes.remove_prefix(sequence.byte_count);
  }
  return true;
}

size_t MeasurePartialCharacter(std::string_view bytes) {
  for (size_t size = 1; size <= std::min<size_t>(3, bytes.size()); ++size) {
    if (ScanSequence(bytes.substr(bytes.size() - size)).state == SequenceState::kTruncated) {
      return size;
    }
  }
  return 0;
}

std::string ReplaceInvalidUtf8(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const Sequence sequence = ScanSequence(bytes);
    text += sequence.state == SequenceState::kComplete ? bytes.substr(0, sequence.byte_count)
                                                       : "\uFFFD";
    bytes.remove_prefix(sequence.byte_count);
  }
  return text;
}

Character DecodeCharacter(std::string_view text) {
  int32_t code_point = 0;
  const auto byte_count = utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()),
                                           std::ssize(text), &code_point);
  if (byte_count <= 0) return {0xFFFD, 1};
  return {code_point, static_cast<size_t>(byte_count)};
}

std::string EncodeCharacter(int32_t code_point) {
  uint8_t bytes[4];
  return {bytes, bytes + utf8proc_encode_char(code_point, bytes)};
}

std::string NormalizeToNfc(std::string_view text) {
  std::string result;
  size_t begin = 0;
  for (size_t offset = 0; offset < text.size();) {
    const auto [code_point, byte_count] = DecodeCharacter(text.substr(offset));
    if (HasRecentNormalization(code_point)) {
      result += ComposeCharacters(text.substr(begin, offset - begin));
      result += text.substr(offset, byte_count);
      begin = offset + byte_count;
    }
    offset += byte_count;
  }
  return result + ComposeCharacters(text.substr(begin));
}

}  // namespace seqsplit
