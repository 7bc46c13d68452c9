#include "api/routes/route.h"

#include <algorithm>

#include "api/answers/answer.h"
#include "api/library/library_access.h"
#include "base/request_memory.h"
#include "cluster/timing.h"
#include "grammar/automaton_cache.h"

namespace seqsplit {

using nlohmann::json;

namespace {

ApiResult<SharedQuota::Permit> ConvertFlexRefusal(ApiResult<SharedQuota::Permit> permit) {
  if (!permit) return MakeApiError(429, "flex_queue_full", permit.error().message);
  return permit;
}

}  // namespace

ApiResult<std::shared_ptr<void>> RequestContext::CheckSchemas(const json& parsed_body) const {
  if (!CanHaveSchemas(parsed_body)) return nullptr;
  SEQSPLIT_RETURN_IF_ERROR(services.schema_trials.CheckRequest(
      parsed_body, body, services.tokenizer.GetToolCallSyntax()));
  return AutomatonCache::GetProcessCache().AcquireCompilationPermit(principal.id);
}

void RequestContext::AddWarning(std::string_view sentence) {
  constexpr size_t kMaxWarningBytes = 2048;  // By default, nginx allows 4 KiB for all headers.
  constexpr std::string_view kOmissionNotice = "Further warnings are left out.";
  if (warnings.ends_with(kOmissionNotice)) return;
  if (warnings.size() + sentence.size() > kMaxWarningBytes) sentence = kOmissionNotice;
  warnings.append(warnings.empty() ? "" : " ").append(sentence);
  exchange.AddResponseHeader("Seqsplit-Warning", warnings);
}

Awaitable<ApiResult<SharedQuota::Permit>> RequestContext::ReserveLogprobRead(
    const wire::ResponseHeader& header, size_t token_count) const {
  constexpr size_t kMaxSmallCount = 8192;
  const size_t count = token_count * (1 + header.sampling().top_logprob_count());
  if (logprob_permit || !header.sampling().logprobs() || count <= kMaxSmallCount)
    co_return SharedQuota::Permit();
  co_return co_await services.logprob_read_quota.AcquirePermit(
      principal.id, std::min(count, kMaxReadLogprobCount));
}

ServiceTier RequestContext::ReadServiceTier(const json& parsed_body) const {
  if (!accepts_flex) return {};
  const bool is_flex =
      parsed_body.contains("service_tier") && parsed_body["service_tier"] == "flex";
  // Whether the key's deadline applies is known only after the passage selection.
  std::chrono::milliseconds timeout =
      is_flex ? kFlexDeadline
              : std::max(std::chrono::ceil<std::chrono::milliseconds>(
                             services.cluster.GetSettings()->deadline),
                         std::chrono::milliseconds(principal.whole_document_deadline_ms));
  // The request's parser rejects an invalid deadline_ms.
  if (const auto value = parsed_body.find("deadline_ms");
      value != parsed_body.end() && value->is_number() && *value >= 1)
    timeout = std::chrono::milliseconds(static_cast<int64_t>(
        std::min<double>(value->get<double>(), std::chrono::milliseconds(kFlexDeadline).count())));
  if (is_flex) return {.is_flex = true, .flex_timeout = timeout};
  deadline->StartTimer(last_byte_time, timeout);
  return {};
}

Awaitable<ApiStatus> RequestContext::AdmitServiceTier(ServiceTier tier) {
  if (!tier.is_flex) co_return body_refusal ? std::unexpected(*body_refusal) : ApiStatus();
  const auto permit = co_await services.flex_quota.AcquirePermit(principal.id, 1);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(flex_permit, ConvertFlexRefusal(permit));
  flex_deadline = last_byte_time + tier.flex_timeout;
  co_return ApiStatus();
}

Awaitable<ApiStatus> RequestContext::ReserveBodyBytes(size_t byte_count) {
  SharedQuota::Permit share_permit;
  SharedQuota::Permit memory_permit;
  if (byte_count > kMaxSmallBodyBytes) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        share_permit, co_await services.body_quota.AcquirePermit(principal.id, byte_count));
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        memory_permit,
        co_await services.large_body_memory_quota.AcquirePermit(principal.id, byte_count));
  } else if (byte_count > kMaxUncountedBodyBytes) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        memory_permit,
        co_await services.small_body_memory_quota.AcquirePermit(principal.id, byte_count));
  }
  body_permit = std::move(share_permit);
  memory_permits.assign(1, memory_permit);
  reserved_body_bytes = byte_count;
  co_return ApiStatus();
}

Awaitable<ApiStatus> RequestContext::QueueFlexBody() {
  if (body.size() <= kMaxUncountedBodyBytes) co_return ApiStatus();
  // A wait would keep the body in body_quota, which other requests need.
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      SharedQuota::Permit share_permit,
      ConvertFlexRefusal(services.flex_file_quota.TryAcquirePermit(principal.id, body.size())));
  const bool is_chunked = !GetRequest().GetHeader("transfer-encoding").empty();
  if (body_refusal || is_chunked || body.size() <= kMaxSmallBodyBytes) {
    const auto permit =
        co_await services.large_body_memory_quota.AcquirePermit(principal.id, body.size());
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const SharedQuota::Permit memory_permit,
                                 ConvertFlexRefusal(permit));
    memory_permits.assign(1, memory_permit);
  }
  body_permit = std::move(share_permit);
  co_return ApiStatus();
}

Awaitable<ApiStatus> RequestContext::ReserveDerivedBytes(size_t byte_count) {
  if (byte_count <= kMaxUncountedBodyBytes) co_return ApiStatus();
  SharedQuota& quota = byte_count > kMaxSmallBodyBytes ? services.large_body_memory_quota
                                                       : services.small_body_memory_quota;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      SharedQuota::Permit permit,
      co_await quota.AcquirePermit(principal.id, byte_count, flex_deadline));
  memory_permits.push_back(std::move(permit));
  co_return ApiStatus();
}

ApiResult<SharedQuota::Permit> RequestContext::ReserveReplyBytes(size_t byte_count) const {
  if (logprob_permit || byte_count <= reserved_body_bytes + kMaxSmallBodyBytes) return nullptr;
  byte_count -= reserved_body_bytes;
  ApiResult<SharedQuota::Permit> permit = services.reply_quota.TryAcquirePermit(
      principal.id, std::min(byte_count, kMaxReplyPermitBytes));
  if (permit || (!accepts_flex && !access->HasStartedChange())) return permit;
  return RequestMemory::GetProcessMemory().ReserveBytes(static_cast<int64_t>(byte_count));
}

HttpResponse BuildChangeResponse(const ChangeApplied& change, json body) {
  body["unreached_nodes"] = change.unreached_nodes;
  return BuildJsonResponse(body);
}

ApiResult<int> ParseListLimit(const HttpRequest& request, int default_limit) {
  constexpr int kMaxLimit = 10'000;
  const std::string text = request.GetQueryValue("limit");
  if (text.empty()) return default_limit;
  return ParseInteger("limit", text, 1, kMaxLimit);
}

ApiResult<HttpResponse> BuildListResponse(const HttpRequest& request, json items, int default_limit,
                                          bool is_immutable) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int limit, ParseListLimit(request, default_limit));
  const std::string after = request.GetQueryValue("after");
  const auto get_id = [](const json& item) -> const std::string& {
    return item.at("id").get_ref<const std::string&>();
  };
  auto begin = items.begin();
  if (!is_immutable && (!after.empty() || std::ssize(items) > limit)) {
    std::ranges::stable_sort(items.get_ref<json::array_t&>(), std::greater(), get_id);
    while (!after.empty() && begin != items.end() && get_id(*begin) >= after) ++begin;
  } else if (!after.empty()) {
    begin = std::find_if(begin, items.end(), [&](const json& item) { return item["id"] == after; });
    if (begin == items.end()) {
      return MakeApiError(400, "invalid_value", "Parameter 'after' names no item of this list.",
                          "after");
    }
    ++begin;
  }
  auto end = begin + std::min<ptrdiff_t>(limit, items.end() - begin);
  // Two matters can have a checklist with one ID, and a cursor cannot point between those.
  while (end != items.end() && get_id(*end) == get_id(*(end - 1))) ++end;
  return BuildJsonResponse({{"object", "list"},
                            {"data", json::array_t(begin, end)},
                            {"first_id", begin == end ? json() : (*begin)["id"]},
                            {"last_id", begin == end ? json() : (*(end - 1))["id"]},
                            {"has_more", end != items.end()}});
}

Awaitable<ApiResult<RecordRead>> RequestContext::ReadRecord(std::string response_id,
                                                            std::string idempotency_key,
                                                            bool is_header_only) const {
  ApiResult<RecordRead> record = co_await RunCall<RecordRead, ReadRecordCall>(
      response_id, principal.GetRecordOwner(), idempotency_key, is_header_only);
  if (record && !principal.CanReadRecord(record->header->api_metadata()))
    co_return std::unexpected(MakeNotFoundError(response_id));
  if (!record) co_return record;
  const ApiStatus file_status = co_await CheckStepFileExists(*this, *record->header);
  if (!file_status) co_return std::unexpected(file_status.error());
  if (!principal.matter_id.empty() && !response_id.empty())
    access->AddRead({"record.read", principal.matter_id, response_id});
  co_return record;
}

Awaitable<ApiStatus> RequestContext::CheckRecordAccess() const {
  if (principal.GetRecordRotation() == 0) co_return ApiStatus();
  const ApiResult<RecordRead> record = co_await RunCall<RecordRead, ReadRecordCall>(
      id, principal.GetRecordOwner(), "", /*is_header_only=*/true);
  if (record && !principal.CanReadRecord(record->header->api_metadata()))
    co_return std::unexpected(MakeNotFoundError(id));
  if (!record && record.error().status != 404) co_return std::unexpected(record.error());
  co_return ApiStatus();
}

Awaitable<ApiResult<RecordRead>> RequestContext::ReadRecordOutcome() const {
  ApiResult<RecordRead> record = co_await ReadRecord();
  if (!record || record->state != RecordState::kInProgress ||
      DescribeReleaseMismatch(*record->header) ||
      record->header->plan().model_hash() == services.settings.model_shape.model_hash) {
    co_return record;
  }
  // During a change of the model, a node that has not changed yet can still finish the response.
  const ApiResult<StatusRead> status = co_await ReadStatus();
  if (!status) co_return record;
  const auto has_other_model = [](const nlohmann::json& node) {
    return node.value("is_reachable", false) && !node.value("can_compute", false);
  };
  const nlohmann::json cluster = nlohmann::json::parse(status->json);
  // So can a node that has changed and is now restarting, while this one has the earlier model.
  const nlohmann::json change = cluster.value("model_change", nlohmann::json());
  const bool is_model_final = status->is_ready &&
                              cluster.value("is_model_change_confirmed", true) &&
                              (change.is_null() || change["state"] != "preparing");
  if (!is_model_final || std::ranges::any_of(cluster.at("nodes"), has_other_model))
    co_return record;
  co_return co_await RunCall<RecordRead, CancelCall>(id, principal.GetRecordOwner(),
                                                     principal.registry_key,
                                                     /*is_failure=*/true);
}

}  // namespace seqsplit
