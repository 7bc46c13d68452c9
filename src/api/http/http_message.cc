#include "api/http/http_message.h"

#include <nlohmann/json.hpp>
#include <ranges>

namespace seqsplit {
namespace {

std::string FindValue(const StringMap& values, std::string_view name) {
  const auto entry = values.find(name);
  return entry == values.end() ? "" : entry->second;
}

// Returns the text before and after the first `separator`.
std::pair<std::string_view, std::string_view> SplitOnce(std::string_view text, char separator) {
  const size_t offset = text.find(separator);
  if (offset == std::string_view::npos) return {text, {}};
  return {text.substr(0, offset), text.substr(offset + 1)};
}

}  // namespace

std::string HttpRequest::GetQueryValue(std::string_view name) const {
  return FindValue(query, name);
}

std::string HttpRequest::GetHeader(std::string_view name) const { return FindValue(headers, name); }

HttpRequest ParseRequestTarget(std::string_view target) {
  const auto [path, query] = SplitOnce(target, '?');
  HttpRequest request{.path = std::string(path)};
  for (const auto parameter : std::views::split(query, '&')) {
    const auto [name, value] = SplitOnce({parameter.begin(), parameter.end()}, '=');
    request.query.emplace(name, value);
  }
  return request;
}

HttpResponse BuildJsonResponse(const nlohmann::json& body, int status) {
  return {.status = status,
          .headers = {{"Content-Type", "application/json"}},
          .body = SerializeJson(body)};
}

HttpResponse BuildErrorResponse(const ApiError& error) {
  HttpResponse response = BuildJsonResponse({{"error", FormatErrorJson(error)}}, error.status);
  if (error.status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  // Without this header, OpenAI's SDKs repeat every 409 and 5xx.
  if (error.is_repeat_unsafe || (error.status == 409 && error.code != "vocabulary_missing"))
    response.headers["x-should-retry"] = "false";
  if (error.status == 429 || error.status == 503) {
    const int64_t delay_s = std::chrono::ceil<std::chrono::seconds>(error.retry_after).count();
    response.headers["Retry-After"] = std::to_string(std::max<int64_t>(delay_s, 1));
  }
  return response;
}

}  // namespace seqsplit
