#pragma once

#include <chrono>
#include <expected>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "api/http/json_text.h"
#include "base/error.h"

namespace seqsplit {

// A refusal or failure as the client receives it.
struct ApiError {
  ApiError(int status, std::string code, std::string message, std::string parameter = "");

  // Implicit, so that a failed Result converts to a failed ApiResult.
  ApiError(const Error& error);

  int status;
  std::string code;
  std::string message;
  std::string parameter;                            // The request parameter at fault, or empty.
  std::chrono::milliseconds retry_after{0};         // Sent with the statuses 429 and 503.
  std::chrono::milliseconds suggested_deadline{0};  // Sent if it is positive.
  bool is_repeat_unsafe = false;                    // As in CallFailed.
};

template <typename Value>
using ApiResult = std::expected<Value, ApiError>;
using ApiStatus = ApiResult<void>;

[[nodiscard]] std::unexpected<ApiError> MakeApiError(int status, std::string code,
                                                     std::string message,
                                                     std::string parameter = "");

// Returns {"message", "type", "param", "code"} and any "suggested_deadline_ms": the value of
// "error" in OpenAI's format.
nlohmann::json FormatErrorJson(const ApiError& error);

}  // namespace seqsplit
