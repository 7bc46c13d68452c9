#include "api/http/api_error.h"

#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

std::pair<int, const char*> GetStatusAndCode(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return {400, "invalid_request"};
    case ErrorCode::kUnsupported:
      return {400, "unsupported"};
    case ErrorCode::kContextLengthExceeded:
      return {400, "context_length_exceeded"};
    case ErrorCode::kUnauthenticated:
      return {401, "invalid_api_key"};
    case ErrorCode::kPermissionDenied:
      return {403, "permission_denied"};
    case ErrorCode::kNotFound:
      return {404, "not_found"};
    case ErrorCode::kConflict:
      return {409, "conflict"};
    case ErrorCode::kCancelled:
      return {409, "cancelled"};
    case ErrorCode::kLimitExceeded:
      return {413, "limit_exceeded"};
    case ErrorCode::kDeadlineUnreachable:
      return {422, "deadline_unreachable"};
    case ErrorCode::kBusy:
      return {503, "busy"};
    case ErrorCode::kUnavailable:
      return {503, "unavailable"};
    case ErrorCode::kDataCorrupt:
      return {500, "data_corrupt"};
    case ErrorCode::kIoFailure:
    case ErrorCode::kInternal:
      break;
  }
  return {500, "internal_error"};
}

const char* GetErrorType(int status) {
  if (status == 429) return "rate_limit_error";
  return status >= 500 ? "server_error" : "invalid_request_error";
}

}  // namespace

ApiError::ApiError(int status, std::string code, std::string message, std::string parameter)
    : status(status),
      code(std::move(code)),
      message(std::move(message)),
      parameter(std::move(parameter)) {}

ApiError::ApiError(const Error& error)
    : ApiError(GetStatusAndCode(error.code).first, GetStatusAndCode(error.code).second,
               error.message) {}

std::unexpected<ApiError> MakeApiError(int status, std::string code, std::string message,
                                       std::string parameter) {
  return std::unexpected(
      ApiError(status, std::move(code), std::move(message), std::move(parameter)));
}

nlohmann::json FormatErrorJson(const ApiError& error) {
  nlohmann::json object = {
      {"message", error.message},
      {"type", GetErrorType(error.status)},
      {"param", error.parameter.empty() ? nlohmann::json() : nlohmann::json(error.parameter)},
      {"code", error.code}};
  if (error.suggested_deadline.count() > 0) {
    object["suggested_deadline_ms"] = error.suggested_deadline.count();
  }
  return object;
}

}  // namespace seqsplit
