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
  co_return fmt::format("\n{}\n{}", author.id, key);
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
