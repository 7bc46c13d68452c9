#pragma once

// Helpers that this module's tests share.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>
#include <string>

#include "base/bytes.h"
#include "model/tensor.h"

namespace seqsplit {

// Matches a failed Result with `code` whose message contains `text`.
MATCHER_P2(FailsWith, code, text, "") {
  if (arg) return false;
  *result_listener << "with the message: " << arg.error().message;
  return arg.error().code == code && arg.error().message.contains(text);
}

template <typename Value>
std::string EncodeValue(Value value) {
  return std::string(ViewAsBytes(std::span(&value, 1)));
}

inline std::string EncodeSafetensors(const nlohmann::json& header, std::string_view data) {
  const std::string text = header.dump();
  return EncodeValue<uint64_t>(text.size()) + text + std::string(data);
}

// Calls `parse`, which returns Result<TensorMap>, on each truncation and on seeded mutations of
// `file`, and expects that every accepted tensor lies within the input and can be read.
template <typename Parse>
void FuzzTensorParser(const std::string& file, const Parse& parse) {
  for (size_t size = 0; size < file.size(); ++size) EXPECT_FALSE(parse(file.substr(0, size)));
  std::mt19937 generator(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    // A vector has no spare capacity, so the address sanitizer sees a read past the end.
    std::vector<char> mutated(file.begin(), file.end());
    constexpr std::string_view kBoundaryBytes{"\0\1\x7f\x80\xff-0189[]", 12};
    for (int count = 1 + generator() % 3; count > 0; --count) {
      mutated[generator() % file.size()] =
          generator() % 2 == 0 ? generator() : kBoundaryBytes[generator() % kBoundaryBytes.size()];
    }
    const Result<TensorMap> tensors = parse({mutated.data(), mutated.size()});
    if (!tensors) continue;
    ++accepted_count;
    for (const auto& [name, tensor] : *tensors) {
      ASSERT_EQ(ComputeTensorByteCount(tensor.type, tensor.shape).value(), tensor.bytes.size());
      if (tensor.bytes.empty() || tensor.shape.empty()) continue;
      ASSERT_GE(tensor.bytes.data(), mutated.data());
      ASSERT_LE(tensor.bytes.data() + tensor.bytes.size(), mutated.data() + mutated.size());
      std::vector<float> row(tensor.shape.back());
      tensor.ReadRow(0, row);
    }
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace seqsplit
