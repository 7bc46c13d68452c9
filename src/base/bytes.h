#pragma once

#include <memory>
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

}  // namespace seqsplit
