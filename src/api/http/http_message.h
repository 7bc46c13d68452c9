#pragma once

#include <map>
#include <string>
#include <string_view>

#include "api/http/api_error.h"

namespace seqsplit {

using StringMap = std::map<std::string, std::string, std::less<>>;

// A request without its body.
struct HttpRequest {
  std::string method;
  std::string path;
  StringMap query;    // Not percent-decoded: every value that a route reads is an ID or a number.
  StringMap headers;  // The names are in lower case.

  // Both return an empty string if `name` is absent.
  std::string GetQueryValue(std::string_view name) const;
  std::string GetHeader(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  StringMap headers;
  std::string body;
  bool closes_connection = false;
};

// Returns a request that has only `path` and `query`, from a target such as "/a?b=c".
HttpRequest ParseRequestTarget(std::string_view target);

HttpResponse BuildJsonResponse(const nlohmann::json& body, int status = 200);
HttpResponse BuildErrorResponse(const ApiError& error);

}  // namespace seqsplit
