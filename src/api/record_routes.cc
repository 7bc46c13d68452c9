// The routes that read, list, cancel and delete stored responses.

#include <algorithm>
#include <set>

#include "api/chat_format.h"
#include "api/responses_format.h"
#include "api/route.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

HttpResponse BuildRecordResponse(const RequestContext& context, const RecordRead& record) {
  json body = FormatRecordJson(*record.header, record.tokens);
  body["state"] = GetStateName(record.state);
  if (const auto failure = DescribeFailure(*record.header, record.state)) body["error"] = *failure;
  const ApiResult<Answer> answer = Answer::Create(context.services.vocabularies, record);
  body["text"] = answer ? json(answer->GetText()) : json();
  if (answer && !answer->GetThinking().empty()) body["reasoning_text"] = answer->GetThinking();
  if (answer && !answer->GetToolCalls().empty()) {
    body["tool_calls"] = FormatChatToolCalls(answer->GetToolCalls());
  }
  return BuildJsonResponse(body);
}

Awaitable<ApiResult<RecordRead>> CancelGeneration(const RequestContext& context) {
  return context.RunCall<RecordRead, CancelCall>(context.id, context.principal.id,
                                                 context.principal.registry_key);
}

RouteResult ReadRecord(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecord());
  co_return BuildRecordResponse(context, record);
}

RouteResult CancelRecord(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await CancelGeneration(context));
  co_return BuildRecordResponse(context, record);
}

RouteResult CancelResponse(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await CancelGeneration(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, record));
  co_return BuildJsonResponse(ResponsesFormat().FormatBody(answer));
}

RouteResult DeleteRecord(const char* object_type, RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const ChangeApplied change,
      (co_await context.RunCall<ChangeApplied, DeleteCall>(context.id, context.principal.id,
                                                           context.principal.registry_key)));
  co_return BuildChangeResponse(change,
                                {{"id", context.id}, {"object", object_type}, {"deleted", true}});
}

Awaitable<ApiResult<int64_t>> ReadCursorTime(const RequestContext& context,
                                             std::string response_id) {
  if (IsValidUtf8(response_id)) {
    const ApiResult<RecordRead> record =
        co_await context.RunCall<RecordRead, ReadRecordCall>(response_id, context.principal.id);
    if (record) co_return record->header->created_unix_ms();
    if (record.error().status != 404) co_return std::unexpected(record.error());
  }
  co_return MakeApiError(400, "invalid_value", "Parameter 'after' names no record.", "after");
}

HttpResponse BuildRecordListResponse(const RecordsListed& listed) {
  json::array_t items;
  for (const RecordListEntry& entry : listed.records) {
    json metadata = json::parse(entry.listed_metadata);
    items.push_back(
        {{"id", entry.response_id},
         {"created_unix_ms", entry.created_unix_ms},
         {"expires_unix_ms", entry.expires_unix_ms ? json(*entry.expires_unix_ms) : json()},
         {"model", metadata.value("model", "")},
         {"metadata", metadata.value("metadata", json::object())}});
  }
  json page = FormatListPage(std::move(items), listed.is_truncated);
  page["is_complete"] = listed.missing_nodes.empty();
  page["missing_nodes"] = listed.missing_nodes;
  return BuildJsonResponse(page);
}

// Reads the cluster's lists, from the cursor on, until the page has `limit` records and one more
// shows that it is not the last, or until it has kMaxPageMetadataByteCount.
RouteResult ListRecords(RequestContext& context) {
  constexpr size_t kMaxPageMetadataByteCount = 1 << 20;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const int limit, ParseListLimit(context.GetRequest(), 100));
  ListRecordsCall call{context.principal.id, context.GetRequest().GetQueryValue("after")};
  if (!call.cursor_response_id.empty()) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(call.cursor_created_unix_ms,
                                 co_await ReadCursorTime(context, call.cursor_response_id));
  }
  RecordsListed page;
  std::set<NodeId> missing_nodes;
  size_t byte_count = 0;
  while (true) {
    call.limit = limit + 1 - static_cast<int>(page.records.size());
    SEQSPLIT_ASSIGN_OR_CO_RETURN(RecordsListed listed,
                                 (co_await context.RunCall<RecordsListed, ListRecordsCall>(call)));
    missing_nodes.insert(listed.missing_nodes.begin(), listed.missing_nodes.end());
    for (RecordListEntry& entry : listed.records) {
      page.is_truncated =
          std::ssize(page.records) == limit || byte_count >= kMaxPageMetadataByteCount;
      if (page.is_truncated) break;
      byte_count += entry.listed_metadata.size();
      page.records.push_back(std::move(entry));
    }
    if (page.is_truncated || !listed.is_truncated) break;
    call.cursor_response_id = page.records.back().response_id;
    call.cursor_created_unix_ms = page.records.back().created_unix_ms;
  }
  page.missing_nodes.assign(missing_nodes.begin(), missing_nodes.end());
  co_return co_await context.RunOnWorker([&] { return BuildRecordListResponse(page); });
}

RouteResult ListInputItems(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecord());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, record));
  json items = FormatInputItems(answer);
  if (context.GetRequest().GetQueryValue("order") != "asc")
    std::reverse(items.begin(), items.end());
  co_return BuildListResponse(context.GetRequest(), items, 20);
}

}  // namespace

std::vector<Route> BuildRecordRoutes() {
  const auto delete_response = std::bind_front(DeleteRecord, "response");
  return {{"GET", "/v1/records", Access::kUser, ListRecords},
          {"GET", "/v1/records/{id}", Access::kUser, ReadRecord},
          {"DELETE", "/v1/records/{id}", Access::kUser, delete_response},
          {"POST", "/v1/records/{id}/cancel", Access::kUser, CancelRecord},
          {"DELETE", "/v1/responses/{id}", Access::kUser, delete_response},
          {"DELETE", "/v1/chat/completions/{id}", Access::kUser,
           std::bind_front(DeleteRecord, "chat.completion.deleted")},
          {"POST", "/v1/responses/{id}/cancel", Access::kUser, CancelResponse},
          {"GET", "/v1/responses/{id}/input_items", Access::kUser, ListInputItems}};
}

}  // namespace seqsplit
