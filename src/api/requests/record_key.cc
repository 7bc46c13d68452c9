#include "api/requests/record_key.h"

#include "api/answers/record_metadata.h"
#include "tokenizer/utf8.h"

namespace seqsplit {

Awaitable<ApiResult<std::string>> SelectRecordKey(const RequestContext& context) {
  const Principal& author = context.principal;
  const std::string key = context.GetRequest().GetHeader("idempotency-key");
  if (key.empty() || author.matter_id.empty() || context.review_step) co_return key;
  // Release 0.3.0 stored the client's key as it is.
  const ApiResult<RecordRead> record =
      co_await context.ReadRecord("", key, /*is_header_only=*/true);
  if (!record && record.error().status != 404) co_return std::unexpected(record.error());
  if (record && DecodeRecordMetadata(record->header->api_metadata()).author_id == author.id)
    co_return key;
  const std::string author_key = fmt::format("\n{}\n{}", author.id, key);
  if (record) co_return author_key;
  // A repeat can reach a node of that release, which looks only for the client's key.
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead status, co_await context.ReadStatus());
  if (!nlohmann::json::parse(status.json).contains("has_earlier_release")) co_return author_key;
  const ApiResult<RecordRead> author_record =
      co_await context.ReadRecord("", author_key, /*is_header_only=*/true);
  if (author_record) co_return author_key;
  if (author_record.error().status != 404) co_return std::unexpected(author_record.error());
  co_return key;
}

Awaitable<bool> IsRepeatOfRecord(const RequestContext& context) {
  if (!IsValidUtf8(context.GetRequest().GetHeader("idempotency-key"))) co_return false;
  const ApiResult<std::string> key = co_await SelectRecordKey(context);
  if (!key || key->empty()) co_return false;
  const ApiResult<RecordRead> record =
      co_await context.ReadRecord("", *key, /*is_header_only=*/true);
  co_return record.has_value();
}

}  // namespace seqsplit
