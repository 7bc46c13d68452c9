#include "reviews/stored_object.h"

#include <algorithm>
#include <climits>

#include "base/json_structure.h"

namespace seqsplit {

nlohmann::json ParseStoredObject(const std::string& bytes) {
  constexpr int kMaxDepth = 32;
  constexpr size_t kMinValueLimit = 2'000'000;
  // A result has over twice as many, so a file of results is valid at any size.
  constexpr size_t kMinBytesPerValue = 8;
  const size_t max_value_count =
      std::clamp<size_t>(bytes.size() / kMinBytesPerValue, kMinValueLimit, INT_MAX - 1);
  if (ClassifyJsonStructure(bytes, kMaxDepth, static_cast<int>(max_value_count)) !=
      JsonStructure::kWithinLimits)
    return nullptr;
  nlohmann::json object = nlohmann::json::parse(bytes, nullptr, /*allow_exceptions=*/false);
  return object.is_object() ? std::move(object) : nlohmann::json();
}

}  // namespace seqsplit
