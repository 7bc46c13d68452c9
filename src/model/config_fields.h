#pragma once

// Checks that config.json and GGUF metadata share.

#include <string>
#include <string_view>

#include "base/json_fields.h"

namespace seqsplit {

inline void RejectFeature(const JsonFields& fields, const std::string& key,
                          std::string_view feature) {
  fields.Reject(key, fmt::format("selects {}, which is not supported", feature),
                ErrorCode::kUnsupported);
}

// Without `default_value`, the field is required.
inline float GetPositive(const JsonFields& fields, const std::string& key,
                         float default_value = 0) {
  const float value = fields.Get(key, default_value);
  if (value > 0) return value;
  fields.Reject(key, "must be a positive number");
  return 1;
}

}  // namespace seqsplit
