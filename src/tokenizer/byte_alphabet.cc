#include "tokenizer/byte_alphabet.h"

#include <array>
#include <cstdint>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// Printable Latin-1 bytes represent themselves. The other 68 take the code points from 256 upward.
constexpr auto kCodePointOfByte = [] {
  std::array<int32_t, 256> code_points{};
  int32_t next_code_point = 256;
  for (int byte = 0; byte < 256; ++byte) {
    const bool is_printable = (byte > 0x20 && byte < 0x7F) || (byte > 0xA0 && byte != 0xAD);
    code_points[byte] = is_printable ? byte : next_code_point++;
  }
  return code_points;
}();

constexpr auto kByteOfCodePoint = [] {
  std::array<std::optional<char>, 256 + 68> bytes{};
  for (int byte = 0; byte < 256; ++byte) bytes[kCodePointOfByte[byte]] = static_cast<char>(byte);
  return bytes;
}();

}  // namespace

std::string EncodeByteAlphabet(std::string_view bytes) {
  std::string text;
  for (const uint8_t byte : bytes) text += EncodeCharacter(kCodePointOfByte[byte]);
  return text;
}

std::optional<std::string> DecodeByteAlphabet(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    if (code_point >= std::ssize(kByteOfCodePoint) || !kByteOfCodePoint[code_point]) {
      return std::nullopt;
    }
    bytes += *kByteOfCodePoint[code_point];
    text.remove_prefix(byte_count);
  }
  return bytes;
}

}  // namespace seqsplit
