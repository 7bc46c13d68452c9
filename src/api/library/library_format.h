#pragma once

// Files and lists in OpenAI's formats.

#include <nlohmann/json.hpp>

#include "api/http/http_message.h"
#include "library/library_reader.h"

namespace seqsplit {

using FileList = std::vector<std::shared_ptr<const FileInfo>>;

// Such a file holds data of an application, so it is not converted.
bool IsApplicationPurpose(std::string_view purpose);

// Returns the files with `purpose`, or all documents if that is empty. The newest is first.
FileList SelectFiles(const FileTable& table, const std::string& purpose = "");

const char* GetFileStatus(const FileInfo& file);
nlohmann::json FormatFileCounts(const FileList& files);
nlohmann::json FormatFile(const FileInfo& file);
nlohmann::json FormatMatterFile(const FileInfo& file);

// Returns the page that the query parameters `limit`, `order`, `after` and `before` select of the
// items with `ids`, which are in descending order. A cursor can be the ID of a deleted item. Fails
// with status 400.
ApiResult<nlohmann::json> FormatListPage(
    const HttpRequest& request, const std::vector<std::string_view>& ids, int default_limit,
    const std::function<ApiResult<nlohmann::json>(size_t index)>& format_item);

ApiResult<HttpResponse> BuildFileListResponse(const HttpRequest& request, const FileList& files,
                                              bool is_complete, int default_limit,
                                              nlohmann::json (*format_file)(const FileInfo&));

}  // namespace seqsplit
