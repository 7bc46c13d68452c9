#pragma once

#include <fmt/core.h>

#include <expected>
#include <string>
#include <utility>

namespace seqsplit {

// The cause of a failure. The HTTP API maps each value to a status and an `error.code`.
enum class ErrorCode {
  kInvalidArgument,
  kUnsupported,
  kNotFound,
  kUnauthenticated,
  kPermissionDenied,
  kContextLengthExceeded,
  kLimitExceeded,
  kBusy,                 // The deadline cannot be met now; a retry can succeed.
  kDeadlineUnreachable,  // The deadline cannot be met even on an idle cluster.
  kUnavailable,          // Too few machines are reachable for a safe answer.
  kConflict,
  kCancelled,
  kDataCorrupt,
  kIoFailure,
  kInternal,
};

// `message` is shown to users and logged, so it never contains document text.
struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <typename Value>
using Result = std::expected<Value, Error>;
using Status = Result<void>;

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> MakeError(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace seqsplit

// Returns the error of a failed Result or Status from the enclosing function.
#define SEQSPLIT_RETURN_IF_ERROR(expression)                     \
  do {                                                           \
    if (auto checked_result = (expression); !checked_result) {   \
      return std::unexpected(std::move(checked_result).error()); \
    }                                                            \
  } while (false)

#define SEQSPLIT_CONCATENATE_TOKENS(left, right) left##right
#define SEQSPLIT_CONCATENATE(left, right) SEQSPLIT_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define SEQSPLIT_ASSIGN_OR_RETURN_USING(result, target, expression) \
  auto result = (expression);                                       \
  if (!result) return std::unexpected(std::move(result).error());   \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of a Result to `target`, or returns its error from the enclosing function.
#define SEQSPLIT_ASSIGN_OR_RETURN(target, expression) \
  SEQSPLIT_ASSIGN_OR_RETURN_USING(SEQSPLIT_CONCATENATE(result_, __LINE__), target, expression)
