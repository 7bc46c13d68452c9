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

// The sort key of a list's item.
struct ListPosition {
  int64_t created_unix_ms = 0;  // 0 in a list that is in the order of its IDs.
  std::string_view id;

  auto operator<=>(const ListPosition&) const = default;
};

// Returns the time of an item's position, if that is known. A cursor's item can be deleted.
using CursorTimeFinder = std::function<std::optional<int64_t>(const std::string& id)>;

// Returns the page that the query parameters `limit`, `order`, `after` and `before` select of the
// items at `positions`. It starts at the beginning of that range, since OpenAI's SDK continues with
// `after`. Fails with status 400.
ApiResult<nlohmann::json> FormatListPage(
    const HttpRequest& request, const std::vector<ListPosition>& positions, int default_limit,
    const std::function<ApiResult<nlohmann::json>(size_t index)>& format_item,
    const CursorTimeFinder& find_cursor_time = nullptr);

// Without `find_cursor_time`, the files are in the order of their IDs.
ApiResult<HttpResponse> BuildFileListResponse(const HttpRequest& request, const FileList& files,
                                              int default_limit,
                                              nlohmann::json (*format_file)(const FileInfo&),
                                              const CursorTimeFinder& find_cursor_time = nullptr);

}  // namespace seqsplit
