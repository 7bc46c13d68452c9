#pragma once

#include <string>
#include <vector>

#include "api/routes/route.h"

namespace seqsplit {

// POST /v1/exports, which stores nothing.
std::vector<Route> BuildExportRoutes();

// `format` is "csv", "docx" or "xlsx".
HttpResponse BuildExportResponse(const std::string& format, std::string bytes);

}  // namespace seqsplit
