#pragma once

#include <map>
#include <string>
#include <string_view>

#include "api/http/api_error.h"

namespace seqsplit {

struct FormField {
  std::string filename;
  std::string_view content;  // A view of the body.
};

using FormFields = std::map<std::string, FormField>;  // By name.

bool IsMultipartForm(const std::string& content_type);

// Parses a multipart/form-data body (RFC 7578) of at most 16 fields with distinct names. Fails with
// status 400, also for a body that lacks its last boundary.
ApiResult<FormFields> ParseMultipartForm(const std::string& content_type, std::string_view body);

}  // namespace seqsplit
