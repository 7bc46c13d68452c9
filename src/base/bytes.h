#pragma once

#include <charconv>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace seqsplit {

// An immutable buffer that caches, send queues and threads share without copying.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes ShareBytes(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

// Returns the object representation of `values`. All supported processors are little-endian.
template <typename Value, size_t kExtent>
std::string_view ViewAsBytes(std::span<Value, kExtent> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

// Returns `bytes` as lower-case hexadecimal digits.
inline std::string EncodeHex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const unsigned char byte : bytes) {
    text += kDigits[byte >> 4];
    text += kDigits[byte & 15];
  }
  return text;
}

// The inverse of EncodeHex. Returns nothing unless `text` is pairs of hexadecimal digits.
inline std::optional<std::string> DecodeHex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  std::string bytes;
  for (const char* digits = text.data(); digits != text.data() + text.size(); digits += 2) {
    unsigned char byte = 0;
    if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

}  // namespace seqsplit
