#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seqsplit {

// Builds a long JSON array as text, which takes a tenth of the memory of its tree.
class SerializedArray {
 public:
  void AppendElement(const nlohmann::json& element);

  // Returns a value that only SerializeJson can print.
  nlohmann::json Finish() &&;

 private:
  // Each has whole elements, with commas between them. Small chunks fit into a fragmented heap.
  std::vector<std::vector<uint8_t>> chunks_;
};

// Returns `json` on one line. Invalid UTF-8 becomes U+FFFD.
std::string SerializeJson(const nlohmann::json& json);

// Returns a server-sent event with `data`.
std::string FormatDataEvent(const nlohmann::json& data);

}  // namespace seqsplit
