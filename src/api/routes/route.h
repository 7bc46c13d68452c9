#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "api/answers/pending_call.h"
#include "api/answers/vocabulary_archive.h"
#include "api/api_metrics.h"
#include "api/http/http_exchange.h"
#include "api/http/http_server.h"
#include "api/http/overflow_body_quota.h"
#include "api/http/rate_limiter.h"
#include "api/http/shared_quota.h"
#include "api/http/worker_pool.h"
#include "api/people/request_access.h"
#include "api/requests/conversation_times.h"
#include "api/requests/idempotency.h"
#include "api/requests/request_deadline.h"
#include "api/requests/request_fields.h"
#include "api/requests/schema_trial.h"
#include "base/file.h"

namespace seqsplit {

class DirectoryService;

// The limit of connections bounds the sum of these.
inline constexpr size_t kMaxUncountedBodyBytes = size_t{8} << 10;
inline constexpr size_t kMaxSmallBodyBytes = size_t{128} << 10;
// With the quota of small bodies, this is RequestMemory::kAllowanceBytes.
inline constexpr size_t kMaxLargeBodyMemoryBytes = size_t{104} << 20;
inline constexpr size_t kMaxReplyPermitBytes = size_t{96} << 20;  // For one person.
// Counts each possible token of each choice, and each of its alternatives.
inline constexpr size_t kMaxRequestLogprobCount = 1'400'000;
// A read also holds the record, and a Responses stream's four end events.
inline constexpr size_t kMaxReadLogprobCount = 350'000;
inline constexpr size_t kLogprobBytes = 112;  // Measured on a gateway that also generates them.

// What the routes of one server share. It outlives every request.
struct ApiServices {
  const HttpServerSettings settings;
  ClusterService& cluster;
  const Tokenizer& tokenizer;
  ApiMetrics metrics;
  const std::shared_ptr<DirectoryService> directory;
  VocabularyArchive vocabularies{settings.vocabulary_directory, tokenizer};
  // Read once, because a hung disk would block an I/O thread. A node restarts when its CA changes.
  const Result<std::string> authority_certificate = ReadFile(settings.authority_certificate_file);
  std::atomic<bool> is_initial_key_registered = false;
  std::atomic<int64_t> sdk_refusal_unix_ms = 0;  // See RecordRefusal.
  // Each request that a drain waits for holds a copy.
  const std::shared_ptr<int> open_request_token = std::make_shared<int>();
  ConversationTimes conversation_times;
  ConversationTimes tool_refusal_times;  // In Unix seconds; see ToolPrefix.
  SchemaTrials schema_trials{settings.schema_trial_command};
  // These two count each body until its prompt is tokenized, and the text of its files.
  SharedQuota large_body_memory_quota{"bytes of large request bodies",
                                      kMaxLargeBodyMemoryBytes,
                                      size_t{96} << 20,
                                      /*reserved_amount=*/size_t{8} << 20,
                                      {.unit_bytes = 1}};
  SharedQuota small_body_memory_quota{"bytes of small request bodies",
                                      size_t{24} << 20,
                                      size_t{12} << 20,
                                      /*reserved_amount=*/size_t{2} << 20,
                                      {.unit_bytes = 1, .ignores_limit = true}};
  // A large body also counts in one of body_quota and flex_file_quota.
  SharedQuota body_quota{"bytes of large request bodies", kMaxLargeBodyMemoryBytes,
                         size_t{64} << 20, /*reserved_amount=*/size_t{8} << 20};
  SharedQuota reply_quota{"bytes of replies that are being sent",
                          4 * kMaxReplyPermitBytes,
                          kMaxReplyPermitBytes,
                          /*reserved_amount=*/size_t{32} << 20,
                          {.unit_bytes = 1}};
  SharedQuota conversion_quota{"open file conversions", 4, 3};
  SharedQuota logprob_quota{"log probabilities of large requests",
                            kMaxRequestLogprobCount,
                            kMaxRequestLogprobCount,
                            /*reserved_amount=*/0,
                            {.unit_bytes = kLogprobBytes}};
  SharedQuota logprob_read_quota{
      "log probabilities of stored answers",
      kMaxReadLogprobCount,
      kMaxReadLogprobCount,
      /*reserved_amount=*/0,
      {.unit_bytes = kLogprobBytes * kMaxRequestLogprobCount / kMaxReadLogprobCount}};
  SharedQuota flex_quota{"open flex requests", 256, 64};
  OverflowBodyQuota overflow_body_quota;
  // These two keep waiting flex requests from using up body_quota and conversion_quota.
  SharedQuota flex_file_quota{"bytes of flex requests with unconverted files", size_t{72} << 20,
                              size_t{64} << 20};
  SharedQuota flex_conversion_quota{"file conversions of flex requests", 2, 2};
  WorkerPool workers;
  WorkerPool body_scan_workers{2};  // Each job is one pass over a body, and waits for nothing.
  // For jobs that can wait for the sentence encoder. It embeds short texts first, so long ones must
  // not occupy their threads.
  WorkerPool encoder_workers;
  WorkerPool long_text_encoder_workers;
  WorkerPool library_workers{16};  // For calls of the Library, which wait for other nodes.
  WorkerPool library_write_workers{16};
  WorkerPool library_deletion_workers{16};
};

// What decides the admission of a request, from its parsed body.
struct ServiceTier {
  bool is_flex = false;
  std::chrono::milliseconds flex_timeout{0};
};

// A request that a review's run sends; see InternalClient.
struct ReviewStep {
  std::optional<FileInfo> file;  // The stored file whose text, or a part of it, the prompt has.
  std::vector<std::string> blob_tags;  // The deletion of one of these blobs ends the step.
};

// An authenticated request whose body has been read.
struct RequestContext {
  ApiServices& services;
  HttpExchange& exchange;
  std::string client_address;  // The IP address of the connection's other end.
  Principal principal;         // Empty on a public route.
  std::string id;              // The path segment that matched "{id}".
  std::string child_id;        // Likewise for "{child_id}".
  std::string body;
  std::chrono::steady_clock::time_point last_byte_time;
  SharedQuota::Permit body_permit;  // Of body_quota, flex_file_quota or overflow_body_quota.
  std::vector<SharedQuota::Permit> memory_permits;  // Of the two memory quotas.
  size_t reserved_body_bytes = 0;                   // By ReserveBodyBytes.
  SharedQuota::Permit logprob_permit;               // Lasts until the reply has been sent.
  SharedQuota::Permit flex_permit;
  std::optional<std::chrono::steady_clock::time_point> flex_deadline;  // Set with flex_permit.
  const std::shared_ptr<RequestDeadline> deadline = std::make_shared<RequestDeadline>();
  std::optional<ApiError> body_refusal;     // Of body_quota. It applies unless the tier is flex.
  bool accepts_flex = false;                // As in Route.
  std::shared_ptr<int> open_request_token;  // Lasts until the reply has been sent.
  std::string warnings;
  RequestIdentity request_identity;  // Set if the request generates and has an Idempotency-Key.
  std::string previous_response_id;  // As in GenerateCall.
  std::optional<ReviewStep> review_step;
  std::shared_ptr<RequestAccess> access;  // Null on a public route.
  // Set once the handler runs a RevocationMonitor, to end its stream with an error event.
  bool has_own_monitor = false;
  bool logs_reads_at_once = false;           // Otherwise they are logged when the reply starts.
  std::set<std::string> prompt_owner_ids;    // See AddPromptOwner.
  std::set<std::string> stored_part_hashes;  // For these two, see shared_prefix.h.
  std::vector<TokenId> shared_tokens;

  const HttpRequest& GetRequest() const { return exchange.GetRequest(); }

  ApiResult<nlohmann::json> ParseBody() const {
    return ParseJsonBody(body, services.settings.limits.max_json_depth);
  }

  // Returns the permit that parsing the schemas requires, or null if there are none. Blocks, so it
  // needs a worker thread.
  ApiResult<std::shared_ptr<void>> CheckSchemas(const nlohmann::json& parsed_body) const;

  // Appends a sentence to the response's Seqsplit-Warning header.
  void AddWarning(std::string_view sentence);

  // Returns the share of the read quota for `token_count` tokens of the record with `header`. It is
  // null for a small record, and if the request has a logprob_permit.
  Awaitable<ApiResult<SharedQuota::Permit>> ReserveLogprobRead(const wire::ResponseHeader& header,
                                                               size_t token_count) const;

  // Also starts the timer of `deadline`, if the request generates and is not flex.
  ServiceTier ReadServiceTier(const nlohmann::json& parsed_body) const;

  // Gives a flex request its permit and its deadline. Fails for another request with body_refusal.
  Awaitable<ApiStatus> AdmitServiceTier(ServiceTier tier);

  // Replaces the request's permits with those for a body of `byte_count` bytes. Keeps them if it
  // fails.
  Awaitable<ApiStatus> ReserveBodyBytes(size_t byte_count);

  // Moves the body of an admitted flex request to flex_file_quota, where it can wait.
  Awaitable<ApiStatus> QueueFlexBody();

  // Adds `byte_count` bytes that are derived from the body. A flex request waits until its
  // deadline.
  Awaitable<ApiStatus> ReserveDerivedBytes(size_t byte_count);

  // Reserves what the request's permits do not cover of a reply of `byte_count` bytes, while the
  // reply is sent. Fails as busy, but never for a request that can have had an effect.
  ApiResult<SharedQuota::Permit> ReserveReplyBytes(size_t byte_count) const;

  // Frees the body and its permits, before a long wait.
  void ReleaseBody() {
    std::string().swap(body);
    body_permit.reset();
    memory_permits.clear();
    reserved_body_bytes = 0;
  }

  // Returns the result of `function`, which runs as a job of a worker pool, and which gives the
  // sentence encoder up to `encoder_byte_count` bytes of text.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Awaitable<Value> RunOnWorker(Function function, size_t encoder_byte_count = 0) const {
    constexpr size_t kMaxShortTextBytes = size_t{128} << 10;  // About 32,000 tokens.
    std::packaged_task<Value()> task(std::move(function));
    WorkerPool& pool = encoder_byte_count > kMaxShortTextBytes ? services.long_text_encoder_workers
                       : encoder_byte_count > 0                ? services.encoder_workers
                                                               : services.workers;
    co_await pool.RunJob(principal.id, last_byte_time, std::ref(task));
    co_return task.get_future().get();
  }

  // Runs the call `CallType{arguments...}`, which one event of type `Reply` answers.
  template <typename Reply, typename CallType, typename... Arguments>
  Awaitable<ApiResult<Reply>> RunCall(Arguments&&... arguments) const {
    return CallCluster<Reply>(services.cluster, CallType{std::forward<Arguments>(arguments)...});
  }

  // Reads the cluster's status, by default without the list of requests.
  Awaitable<ApiResult<StatusRead>> ReadStatus(bool includes_requests = false) const {
    return RunCall<StatusRead, ReadStatusCall>(includes_requests, principal.GetRecordOwner(),
                                               principal.GetCacheScope());
  }

  // Reads one of the principal's records. One that the key does not open gives status 404.
  // `is_header_only` is as in ReadRecordCall.
  Awaitable<ApiResult<RecordRead>> ReadRecord(std::string response_id, std::string idempotency_key,
                                              bool is_header_only = false) const;
  // The same for the ID in the path.
  Awaitable<ApiResult<RecordRead>> ReadRecord() const { return ReadRecord(id, ""); }

  // Succeeds if the key opens the record with the ID in the path, or the person has no such record.
  Awaitable<ApiStatus> CheckRecordAccess() const;

  // As ReadRecord, but first ends an unfinished record as a failure if no reachable node runs its
  // model. That is stored, so a later change of the model does not revert it.
  Awaitable<ApiResult<RecordRead>> ReadRecordOutcome() const;
};

enum class Access : uint8_t { kPublic, kUser, kMetrics, kAdmin };

// The router sends the result, unless the handler has started an event stream.
using RouteResult = Awaitable<ApiResult<HttpResponse>>;

struct Route {
  std::string method;
  std::string path_pattern;  // Can have "{id}" and then "{child_id}". Each matches one segment.
  Access access = Access::kUser;
  // Cancelled, by an exception from its next co_await, when the client leaves.
  std::function<RouteResult(RequestContext&)> handler;
  size_t max_body_bytes = 0;  // 0 selects HttpLimits::max_json_body_bytes.
  bool accepts_flex = false;  // The handler must then call AdmitServiceTier.
};

// Each is defined in the file with its name.
std::vector<Route> BuildGenerationRoutes();
std::vector<Route> BuildRecordRoutes();
std::vector<Route> BuildSourceRoutes();
std::vector<Route> BuildPromptRoutes();
std::vector<Route> BuildDocumentRoutes();
std::vector<Route> BuildFileRoutes();
std::vector<Route> BuildMatterRoutes();
std::vector<Route> BuildMatterFileRoutes();
std::vector<Route> BuildMemberRoutes();
std::vector<Route> BuildStatusRoutes();
std::vector<Route> BuildPageRoutes();
std::vector<Route> BuildMergeRoutes();
std::vector<Route> BuildBackupRoutes();
std::vector<Route> BuildAdminRoutes(const std::vector<AdminRoute>& node_routes);

// Returns {"unreached_nodes": [...]} merged into `body`.
HttpResponse BuildChangeResponse(const ChangeApplied& change, nlohmann::json body);

// Returns the query parameter `limit` of a list. Fails with status 400.
ApiResult<int> ParseListLimit(const HttpRequest& request, int default_limit);

// Returns the page of `items`, which have an "id", that the query parameters `after` and `limit`
// select, as OpenAI's list object. Unless `is_immutable`, a list of several pages is in descending
// order of ID, so that no change or deletion moves a cursor. Fails with status 400.
ApiResult<HttpResponse> BuildListResponse(const HttpRequest& request, nlohmann::json items,
                                          int default_limit, bool is_immutable = false);

}  // namespace seqsplit
