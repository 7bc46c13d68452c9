#include "api/library/library_format.h"

#include <algorithm>

#include "api/library/sync_sources.h"
#include "api/requests/request_fields.h"

namespace seqsplit {

using nlohmann::json;

namespace {

json FormatCommonFields(const FileInfo& file) {
  return {{"id", file.id},
          {"created_at", file.created_unix_ms / 1000},
          {"filename", file.name},
          {"bytes", file.byte_count},
          {"purpose", file.purpose},
          {"sha256", file.sha256},
          {"page_count", file.page_count},
          {"token_count", file.token_count},
          {"uploaded_by", file.uploader_id}};
}

}  // namespace

bool IsApplicationPurpose(std::string_view purpose) { return purpose.starts_with("seqsplit."); }

FileList SelectFiles(const FileTable& table, const std::string& purpose) {
  FileList files;
  for (const auto& [id, file] : table.files) {
    if (purpose.empty() ? !IsApplicationPurpose(file->purpose) : file->purpose == purpose)
      files.push_back(file);
  }
  std::ranges::reverse(files);
  return files;
}

const char* GetFileStatus(const FileInfo& file) {
  return file.error_code.empty() ? "completed" : "failed";
}

json FormatFileCounts(const FileList& files) {
  const size_t completed_count =
      std::ranges::count_if(files, [](const auto& file) { return file->error_code.empty(); });
  return {{"in_progress", 0},
          {"completed", completed_count},
          {"failed", files.size() - completed_count},
          {"cancelled", 0},
          {"total", files.size()}};
}

json FormatFile(const FileInfo& file) {
  json object = FormatCommonFields(file);
  object["object"] = "file";
  object["expires_at"] = nullptr;
  object["status"] = file.error_code.empty() ? "processed" : "error";
  object["status_details"] = file.error_code.empty() ? json() : json(file.error_message);
  return object;
}

json FormatMatterFile(const FileInfo& file) {
  json object = FormatCommonFields(file);
  object["object"] = "vector_store.file";
  object["vector_store_id"] = file.owner_id;
  object["status"] = GetFileStatus(file);
  object["usage_bytes"] = file.byte_count + file.text_byte_count;
  object["attributes"] = json::parse(file.attributes_json);
  object["sync_sources"] = ListSyncSources(file);
  object["text_encoding"] = file.text_encoding.empty() ? json() : json(file.text_encoding);
  object["last_error"] = nullptr;
  if (!file.error_code.empty())
    object["last_error"] = {{"code", file.error_code}, {"message", file.error_message}};
  return object;
}

ApiResult<json> FormatListPage(const HttpRequest& request,
                               const std::vector<ListPosition>& positions, int default_limit,
                               const std::function<ApiResult<json>(size_t index)>& format_item,
                               const CursorTimeFinder& find_cursor_time) {
  constexpr int kMaxLimit = 10'000;
  size_t limit = default_limit;
  if (const std::string text = request.GetQueryValue("limit"); !text.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(limit, ParseInteger("limit", text, 1, kMaxLimit));
  }
  const std::string order = request.GetQueryValue("order");
  if (!order.empty() && order != "asc" && order != "desc")
    return MakeApiError(400, "invalid_value", "Parameter 'order' must be 'asc' or 'desc'.",
                        "order");
  const bool is_ascending = order == "asc";
  const std::string lower_id = request.GetQueryValue(is_ascending ? "after" : "before");
  const std::string upper_id = request.GetQueryValue(is_ascending ? "before" : "after");
  ListPosition lower{0, lower_id};
  ListPosition upper{upper_id.empty() ? INT64_MAX : 0, upper_id};
  // An unknown cursor widens the range, which can repeat items but omits none.
  if (find_cursor_time && !lower_id.empty())
    lower.created_unix_ms = find_cursor_time(lower_id).value_or(0);
  if (find_cursor_time && !upper_id.empty())
    upper.created_unix_ms = find_cursor_time(upper_id).value_or(INT64_MAX);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < positions.size(); ++index) {
    if (lower < positions[index] && positions[index] < upper) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {}, [&](size_t index) { return positions[index]; });
  if (!is_ascending) std::ranges::reverse(indexes);
  const bool has_more = indexes.size() > limit;
  indexes.resize(std::min(indexes.size(), limit));
  json items = json::array();
  for (const size_t index : indexes) {
    SEQSPLIT_ASSIGN_OR_RETURN(items.emplace_back(), format_item(index));
  }
  return json{{"object", "list"},
              {"data", std::move(items)},
              {"first_id", indexes.empty() ? json() : json(positions[indexes.front()].id)},
              {"last_id", indexes.empty() ? json() : json(positions[indexes.back()].id)},
              {"has_more", has_more}};
}

ApiResult<HttpResponse> BuildFileListResponse(const HttpRequest& request, const FileList& files,
                                              int default_limit,
                                              json (*format_file)(const FileInfo&),
                                              const CursorTimeFinder& find_cursor_time) {
  std::vector<ListPosition> positions;
  for (const auto& file : files)
    positions.push_back({find_cursor_time ? find_cursor_time(file->id).value_or(0) : 0, file->id});
  const auto format_item = [&](size_t index) {
    return ApiResult<json>(std::in_place, format_file(*files[index]));
  };
  SEQSPLIT_ASSIGN_OR_RETURN(
      json page, FormatListPage(request, positions, default_limit, format_item, find_cursor_time));
  page["is_complete"] = true;  // An incomplete list is an error.
  return BuildJsonResponse(page);
}

}  // namespace seqsplit
