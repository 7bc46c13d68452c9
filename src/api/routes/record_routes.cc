// The routes that read, list, cancel and delete stored responses.

#include <algorithm>
#include <set>

#include "api/answers/chat_format.h"
#include "api/answers/responses_format.h"
#include "api/library/library_access.h"
#include "api/people/people.h"
#include "api/routes/record_deletion.h"
#include "api/routes/route.h"
#include "cluster/listed_metadata.h"
#include "http_client/http_client.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

ApiResult<HttpResponse> BuildRecordResponse(const RequestContext& context,
                                            const RecordRead& record) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Answer answer,
                            Answer::Create(context.services.vocabularies, record));
  json body = FormatRecordJson(*record.header, record.tokens);
  body["state"] = GetStateName(record.state);
  if (const auto failure = DescribeFailure(record)) body["error"] = *failure;
  body["text"] = answer.GetText();
  if (!answer.GetThinking().empty()) body["reasoning_text"] = answer.GetThinking();
  if (!answer.GetToolCalls().empty())
    body["tool_calls"] = FormatChatToolCalls(answer.GetToolCalls());
  return BuildJsonResponse(body);
}

// The generation stops even if the reply gets no share of the read quota.
Awaitable<ApiResult<RecordRead>> CancelGeneration(RequestContext& context) {
  const ApiStatus access_status = co_await context.CheckRecordAccess();
  if (!access_status) co_return std::unexpected(access_status.error());
  const CancelCall call{.response_id = context.id,
                        .principal = context.principal.GetRecordOwner(),
                        .check_access = context.access->BuildChangeCheck()};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(RecordRead record,
                               (co_await context.RunCall<RecordRead, CancelCall>(call)));
  const ApiStatus file_status = co_await CheckStepFileExists(context, *record.header);
  if (!file_status) co_return std::unexpected(file_status.error());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(context.logprob_permit, co_await context.ReserveLogprobRead(
                                                           *record.header, record.tokens.size()));
  co_return record;
}

RouteResult ReadRecord(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecordOutcome());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(context.logprob_permit, co_await context.ReserveLogprobRead(
                                                           *record.header, record.tokens.size()));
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

// Deletes the conversation `context.id` in each scope whose records the caller's key opens.
RouteResult DeleteInReadableScopes(RequestContext& context, bool includes_program_conversations) {
  const Principal& caller = context.principal;
  const ReadRegistryCall read_call{.key_prefix = std::string(kRevokedKeyPrefix)};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const RegistryRead revoked_keys,
      (co_await context.RunCall<RegistryRead, ReadRegistryCall>(read_call)));
  std::set<int> rotations;
  rotations.insert(caller.GetRecordRotation());
  // Only the rotation 0 opens other scopes, and its bulk deletion covers them by itself.
  if (!context.id.empty() && caller.GetRecordRotation() == 0) {
    for (const auto& [registry_key, value] : revoked_keys.entries) {
      const std::optional<Principal> key = ParseApiKeyEntry(registry_key, value);
      if (key && key->id == caller.GetRecordOwner()) rotations.insert(key->first_readable_rotation);
    }
  }
  ApiResult<ChangeApplied> change;
  for (const int rotation : rotations) {
    const DeleteCall call{.principal = caller.GetRecordOwner(),
                          .conversation = FormatScopedConversation({context.id, rotation}),
                          .includes_program_conversations = includes_program_conversations,
                          .check_access = context.access->BuildChangeCheck()};
    change = co_await context.RunCall<ChangeApplied, DeleteCall>(call);
    if (!change) co_return std::unexpected(change.error());
  }
  co_return BuildChangeResponse(
      *change, {{"id", context.id}, {"object", "conversation"}, {"deleted", true}});
}

// A client chooses this ID, so it can have any character. A path without one selects the records
// without a conversation.
RouteResult DeleteConversation(RequestContext& context) {
  context.id = UnescapePathSegment(context.id);
  if (!IsValidUtf8(context.id)) {
    co_return MakeApiError(400, "invalid_value", "The conversation ID is not UTF-8.");
  }
  co_return co_await DeleteInReadableScopes(context, /*includes_program_conversations=*/false);
}

RouteResult DeleteProgramRecords(RequestContext& context) {
  return DeleteInReadableScopes(context, /*includes_program_conversations=*/true);
}

Awaitable<ApiResult<RecordsListed>> ReadRecordList(const RequestContext& context,
                                                   const ListRecordsCall& call) {
  if (IsValidUtf8(call.cursor_response_id)) {
    ApiResult<RecordsListed> listed =
        co_await context.RunCall<RecordsListed, ListRecordsCall>(call);
    if (listed || listed.error().status != 404) co_return listed;
  }
  co_return MakeApiError(400, "invalid_value", "Parameter 'after' names no record.", "after");
}

// One page of `GET /v1/records`, whose items are kept as JSON text.
class RecordListPage {
 public:
  static constexpr size_t kMaxByteCount = 8 << 20;

  explicit RecordListPage(int limit) : remaining_count_(limit) {}

  // Adds the records that the key of `principal` opens, until the page has its limit or
  // kMaxByteCount.
  void AddRecords(const RecordsListed& listed, const Principal& principal) {
    missing_nodes_.insert(listed.missing_nodes.begin(), listed.missing_nodes.end());
    has_more_ = listed.is_truncated;
    for (const RecordListEntry& entry : listed.records) {
      if (!principal.CanReadRecord(entry.listed_metadata)) continue;
      is_full_ = remaining_count_ == 0 || items_.size() >= kMaxByteCount;
      has_more_ |= is_full_;
      if (is_full_) return;
      const json metadata = json::parse(entry.listed_metadata);
      json item = {
          {"id", entry.response_id},
          {"created_unix_ms", entry.created_unix_ms},
          {"expires_unix_ms", entry.expires_unix_ms ? json(*entry.expires_unix_ms) : json()},
          {"model", metadata.value("model", "")},
          {"metadata", metadata.value("metadata", json::object())}};
      if (metadata.contains("author_id")) item["author_id"] = metadata["author_id"];
      if (items_.empty()) first_id_ = entry.response_id;
      items_.append(items_.empty() ? "" : ",").append(item.dump());
      last_id_ = entry.response_id;
      --remaining_count_;
    }
  }

  // A page is finished by the end of the list, or by a record that it has no room for.
  bool IsFinished() const { return is_full_ || !has_more_; }
  int GetRemainingCount() const { return remaining_count_; }
  size_t GetByteCount() const { return items_.size(); }

  HttpResponse BuildResponse() const {
    HttpResponse response = BuildJsonResponse({{"object", "list"},
                                               {"first_id", first_id_},
                                               {"last_id", last_id_},
                                               {"has_more", has_more_},
                                               {"is_complete", missing_nodes_.empty()},
                                               {"missing_nodes", missing_nodes_}});
    response.body = fmt::format(R"({{"data":[{}],{})", items_, response.body.substr(1));
    return response;
  }

 private:
  int remaining_count_;
  std::string items_;
  json first_id_;
  json last_id_;
  std::set<NodeId> missing_nodes_;
  bool has_more_ = true;
  bool is_full_ = false;
};

// Reads the cluster's lists, from the cursor on, until the page is finished.
RouteResult ListRecords(RequestContext& context) {
  constexpr size_t kMaxSmallPageByteCount = 128 << 10;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const int limit, ParseListLimit(context.GetRequest(), 100));
  ListRecordsCall call{context.principal.GetRecordOwner(),
                       context.GetRequest().GetQueryValue("after")};
  RecordListPage page(limit);
  while (true) {
    call.limit = context.principal.GetRecordRotation() > 0 ? kMaxListedRecordCount
                                                           : page.GetRemainingCount() + 1;
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordsListed listed,
                                 co_await ReadRecordList(context, call));
    co_await context.RunOnWorker([&] { page.AddRecords(listed, context.principal); });
    if (page.IsFinished()) break;
    call.cursor_response_id = listed.records.back().response_id;
    call.cursor_created_unix_ms = listed.records.back().created_unix_ms;
    if (page.GetByteCount() <= kMaxSmallPageByteCount || context.body_permit) continue;
    // Without the memory for a large page, the page ends here.
    const ApiStatus status = co_await context.ReserveBodyBytes(2 * RecordListPage::kMaxByteCount);
    if (!status) break;
  }
  co_return page.BuildResponse();
}

RouteResult ListInputItems(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const RecordRead record,
      co_await context.ReadRecord(context.id, "", /*is_header_only=*/true));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, record));
  json items = FormatInputItems(answer);
  if (context.GetRequest().GetQueryValue("order") != "asc")
    std::reverse(items.begin(), items.end());
  co_return BuildListResponse(context.GetRequest(), items, 20, /*is_immutable=*/true);
}

}  // namespace

std::vector<Route> BuildRecordRoutes() {
  const auto delete_response = std::bind_front(DeleteRecord, "response");
  return {{"GET", "/v1/records", Access::kUser, ListRecords},
          {"GET", "/v1/records/{id}", Access::kUser, ReadRecord},
          {"DELETE", "/v1/records/without-conversation", Access::kUser, DeleteConversation},
          {"DELETE", "/v1/records/from-programs", Access::kUser, DeleteProgramRecords},
          {"DELETE", "/v1/records/{id}", Access::kUser, delete_response},
          {"DELETE", "/v1/records/conversations/{id}", Access::kUser, DeleteConversation},
          {"POST", "/v1/records/{id}/cancel", Access::kUser, CancelRecord},
          {"DELETE", "/v1/responses/{id}", Access::kUser, delete_response},
          {"DELETE", "/v1/chat/completions/{id}", Access::kUser,
           std::bind_front(DeleteRecord, "chat.completion.deleted")},
          {"POST", "/v1/responses/{id}/cancel", Access::kUser, CancelResponse},
          {"GET", "/v1/responses/{id}/input_items", Access::kUser, ListInputItems}};
}

}  // namespace seqsplit
