#pragma once

// The file_search tool of the Responses API. The model never calls it: the node searches for the
// last user message, and puts the passages at that message's start.

#include "api/requests/generation_request.h"
#include "api/search/search_request.h"

namespace seqsplit {

struct FileSearchTool {
  SearchRequest search;
  bool is_chosen = true;
  nlohmann::json echoed_parameters;  // `tools` and `tool_choice`, as they were sent.
};

bool HasFileSearchTool(const nlohmann::json& body);

// Removes the tool from `body`, which has one, and from its JSON text. Fails with status 400.
ApiResult<FileSearchTool> ExtractFileSearchTool(nlohmann::json& body, std::string& body_text);

// `request` has its whole conversation. Fails as RunSearch does.
Awaitable<ApiStatus> RunFileSearchTool(RequestContext& context, FileSearchTool tool,
                                       GenerationRequest& request);

}  // namespace seqsplit
