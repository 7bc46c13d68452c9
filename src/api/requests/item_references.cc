#include "api/requests/item_references.h"

#include "api/answers/responses_format.h"
#include "api/requests/message_parser.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// The SDKs make `type` optional.
bool IsItemReference(const json& entry) {
  if (!entry.contains("id") || !entry["id"].is_string()) return false;
  const json type = entry.value("type", json());
  return type == "item_reference" || (type.is_null() && !entry.contains("role"));
}

// `answer` is the response of the previous reference, if any, and then that of this one.
Awaitable<ApiResult<json>> ReadItem(const RequestContext& context, std::string item_id,
                                    std::optional<Answer>& answer) {
  const ApiError not_found_error(404, "not_found", "No stored response has an item with this ID.");
  const std::optional<std::string> response_id = FindItemResponseId(item_id);
  if (!response_id) co_return std::unexpected(not_found_error);
  if (!answer || answer->GetHeader().response_id() != *response_id) {
    const ApiResult<RecordRead> record = co_await context.ReadRecord(*response_id, "");
    if (!record)
      co_return std::unexpected(record.error().status == 404 ? not_found_error : record.error());
    if (record->state == RecordState::kInProgress) {
      co_return MakeApiError(400, "previous_response_in_progress",
                             "The item's response is unfinished. Resume it or cancel it first.");
    }
    SEQSPLIT_ASSIGN_OR_CO_RETURN(answer, Answer::Create(context.services.vocabularies, *record));
  }
  json item = FindItem(*answer, item_id);
  if (item.is_null()) co_return std::unexpected(not_found_error);
  co_return item;
}

}  // namespace

std::vector<ItemReference> ListItemReferences(const json& body) {
  std::vector<ItemReference> references;
  const auto input = body.find("input");
  if (input == body.end() || !input->is_array() || input->size() > kMaxMessageCount) return {};
  for (size_t index = 0; index < input->size(); ++index) {
    if (IsItemReference((*input)[index])) references.push_back({index, (*input)[index]["id"]});
  }
  return references;
}

Awaitable<ApiStatus> ResolveItemReferences(RequestContext& context,
                                           std::vector<ItemReference>& references) {
  const size_t limit = context.services.settings.limits.max_json_body_bytes;
  size_t total_byte_count = 0;
  std::optional<Answer> answer;
  for (ItemReference& reference : references) {
    const std::string path = fmt::format("input[{}]", reference.input_index);
    ApiResult<json> item = co_await ReadItem(context, reference.item_id, answer);
    if (!item) {
      item.error().parameter = path;
      co_return std::unexpected(item.error());
    }
    // The text is as valid as that of an item that a client sends back.
    const std::string text = SerializeJson(*item);
    total_byte_count += text.size();
    if (total_byte_count > limit) {
      co_return MakeApiError(
          413, "body_too_large",
          fmt::format("The referenced items exceed the limit of {} bytes.", limit), path);
    }
    const ApiStatus status = co_await context.ReserveDerivedBytes(text.size());
    if (!status) co_return status;
    reference.item = json::parse(text);
  }
  co_return ApiStatus();
}

}  // namespace seqsplit
