#include "api/routes/router.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/experimental/awaitable_operators.hpp>
#include <typeinfo>

#include "api/audit/request_audit.h"
#include "api/comparison/comparison_routes.h"
#include "api/comparison/export_routes.h"
#include "api/library/creation_key.h"
#include "api/library/library_access.h"
#include "api/node_urls.h"
#include "api/people/authentication.h"
#include "api/requests/record_key.h"
#include "api/reviews/internal_client.h"
#include "api/reviews/review_routes.h"
#include "api/search/search_routes.h"
#include "base/json_structure.h"
#include "base/request_memory.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr int kClientLeftStatus = 499;  // As in nginx's logs. It is never sent.
constexpr size_t kMaxIdBytes = 256;
// Its ID is a percent-encoded metadata value, which only the header's limit bounds.
constexpr std::string_view kConversationPattern = "/v1/records/conversations/{id}";
constexpr std::string_view kModelPattern = "/v1/models/{id}";  // A model's name has slashes.
// OpenAI's paths that would otherwise match the route of an ID.
constexpr std::pair<std::string_view, std::string_view> kUnsupportedPaths[] = {
    {"/v1/responses/input_tokens", "POST /v1/tokenize counts the tokens of messages."},
    {"/v1/responses/compact", "Send fewer turns, or ask for a summary of the earlier ones."}};

std::unexpected<ApiError> MakeClientLeftError() {
  return MakeApiError(kClientLeftStatus, "client_left", "");
}

// Returns the segment of `path` that matches "{id}" in `pattern`, which is empty if there is none.
std::optional<std::string_view> MatchPath(std::string_view pattern, std::string_view path) {
  constexpr std::string_view kPlaceholder = "{id}";
  const size_t offset = pattern.find(kPlaceholder);
  if (offset == std::string_view::npos) {
    return pattern == path ? std::optional(std::string_view()) : std::nullopt;
  }
  const std::string_view suffix = pattern.substr(offset + kPlaceholder.size());
  if (path.size() <= offset + suffix.size() || !path.starts_with(pattern.substr(0, offset)) ||
      !path.ends_with(suffix)) {
    return std::nullopt;
  }
  const std::string_view id = path.substr(offset, path.size() - offset - suffix.size());
  if ((id.contains('/') && pattern != kModelPattern) ||
      (id.size() > kMaxIdBytes && pattern != kConversationPattern) || !IsValidUtf8(id))
    return std::nullopt;
  return id;
}

// Returns the segments of `path` that match "{id}" and "{child_id}".
std::optional<std::pair<std::string_view, std::string_view>> MatchNestedPath(
    std::string_view pattern, std::string_view path) {
  constexpr std::string_view kPlaceholder = "{child_id}";
  const size_t offset = pattern.find(kPlaceholder);
  const std::string_view parent_pattern = pattern.substr(0, offset);
  size_t parent_size = path.size();
  std::string child_pattern;
  if (offset != std::string_view::npos) {
    child_pattern = "{id}" + std::string(pattern.substr(offset + kPlaceholder.size()));
    parent_size = 0;
    for (auto slash_count = std::ranges::count(parent_pattern, '/'); slash_count > 0; --slash_count)
      parent_size = path.find('/', parent_size) + 1;
  }
  const auto id = MatchPath(parent_pattern, path.substr(0, parent_size));
  const auto child_id = MatchPath(child_pattern, path.substr(parent_size));
  if (!id || !child_id) return std::nullopt;
  return std::pair(*id, *child_id);
}

// Lets a page that one node served call the others, and admits the origins of the settings.
Awaitable<void> AddCorsHeaders(RequestContext& context) {
  const std::string origin = context.GetRequest().GetHeader("origin");
  if (origin.empty() || origin.ends_with("//" + context.GetRequest().GetHeader("host"))) co_return;
  const ApiResult<StatusRead> status = co_await context.ReadStatus();
  if (!status || !IsAllowedOrigin(status->json,
                                  context.services.cluster.GetSettings()->allowed_origins, origin))
    co_return;
  context.exchange.AddResponseHeader("Access-Control-Allow-Origin", origin);
  context.exchange.AddResponseHeader("Access-Control-Expose-Headers",
                                     "Retry-After, Seqsplit-Warning, x-should-retry");
}

RouteResult AnswerPreflight(RequestContext& /*context*/) {
  HttpResponse response{.status = 204};
  response.headers["Access-Control-Allow-Methods"] = "GET, POST, PUT, DELETE";
  // OpenAI's JavaScript client adds headers of its own. The wildcard does not cover Authorization.
  response.headers["Access-Control-Allow-Headers"] = "Authorization, *";
  response.headers["Access-Control-Max-Age"] = "600";
  co_return response;
}

Awaitable<ApiResult<Principal>> AuthorizeRequest(const Route& route, const RequestContext& context,
                                                 bool requires_confirmation) {
  const std::string authorization = context.GetRequest().GetHeader("authorization");
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      Principal principal,
      co_await AuthenticateRequest(context.services.cluster, authorization,
                                   context.services.settings.initial_api_key_hash,
                                   requires_confirmation));
  const Access role_access = principal.role == Role::kUser ? Access::kUser : Access::kMetrics;
  if (principal.role == Role::kAdmin || route.access == role_access) co_return principal;
  co_return MakeError(ErrorCode::kPermissionDenied, "This route needs {}an admin key.",
                      route.access == Access::kUser      ? "a user key or "
                      : route.access == Access::kMetrics ? "a metrics key or "
                                                         : "");
}

// Decides only whether the body is read, so a key that the node knows needs no round trip yet.
Awaitable<ApiResult<Principal>> AuthorizeHeader(const Route& route, const RequestContext& context) {
  const ApiResult<Principal> principal =
      co_await AuthorizeRequest(route, context, /*requires_confirmation=*/false);
  if (principal || principal.error().status >= 500) co_return principal;
  co_return co_await AuthorizeRequest(route, context, /*requires_confirmation=*/true);
}

// Never throws, because the operator || would then wait for the client to disconnect.
RouteResult RunHandler(const Route& route, RequestContext& context) {
  try {
    if (route.access == Access::kUser) {
      const ApiStatus status = co_await OpenNamedMatters(context);
      if (!status) co_return std::unexpected(status.error());
    }
    co_return co_await route.handler(context);
  } catch (const boost::system::system_error&) {
    co_return MakeClientLeftError();
  } catch (const std::exception& exception) {
    // The message of a JSON exception can quote a document, so only the type is logged.
    spdlog::error("{} {} threw {}", route.method, route.path_pattern, typeid(exception).name());
    co_return MakeError(ErrorCode::kInternal, "The request failed with an internal error.");
  }
}

// Each step of a change has its own check, and can itself remove the caller's access. So this does
// not return once a change has started.
Awaitable<Error> WaitForLossOfAccess(const RequestContext& context) {
  if (!context.access) co_await WaitForDelay(std::chrono::steady_clock::duration::max());
  RevocationMonitor monitor(context.services.cluster, *context.access);
  while (true) {
    const Error error = co_await monitor.WaitForRevocation();
    if (!context.has_own_monitor && !context.access->HasStartedChange()) co_return error;
  }
}

// Reads a body that has no permit, and keeps it only if it needs none. Otherwise it fails with
// `context.body_refusal`, or with 429 if the body names the flex tier.
Awaitable<ApiResult<std::string>> ReadBodyWithoutPermit(RequestContext& context,
                                                        size_t max_byte_count) {
  static const TextPattern kFlexTier(R"("service_tier"\s*:\s*"flex")");
  constexpr size_t kOverlapByteCount = 256;  // Of two searches.
  bool is_flex = false;
  bool is_discarded = false;
  const auto scan_and_discard = [&](std::string& body) {
    is_flex = is_flex || kFlexTier.OccursIn(body);
    if (body.size() <= kMaxUncountedBodyBytes) return;
    is_discarded = true;
    body.erase(0, body.size() - kOverlapByteCount);
    body.shrink_to_fit();
  };
  ApiResult<std::string> body =
      co_await context.exchange.ReadBody(max_byte_count, scan_and_discard);
  if (!body || !is_discarded) co_return body;
  if (is_flex) co_return MakeApiError(429, "flex_queue_full", context.body_refusal->message);
  co_return std::unexpected(*context.body_refusal);
}

// Reads a body that exceeds its quota, to learn whether its tier lets it wait.
Awaitable<ApiResult<std::string>> ReadOverflowBody(RequestContext& context, size_t max_byte_count) {
  const std::shared_ptr<OverflowBodyQuota::Upload> upload =
      co_await context.services.overflow_body_quota.AcquirePermit(context.principal.id);
  if (!upload) co_return co_await ReadBodyWithoutPermit(context, max_byte_count);
  context.body_permit = upload;
  const auto record_progress = [&](const std::string& body) {
    upload->RecordProgress(body.size());
  };
  ApiResult<std::string> body = co_await context.exchange.ReadBody(max_byte_count, record_progress);
  upload->RecordCompletion();
  co_return body;
}

// A body takes its permits before it is read. One of unknown size counts as `max_byte_count`.
Awaitable<ApiStatus> ReadBody(RequestContext& context, size_t max_byte_count) {
  const HttpRequest& request = context.GetRequest();
  const size_t declared_byte_count =
      request.GetHeader("transfer-encoding").empty()
          ? std::strtoull(request.GetHeader("content-length").c_str(), nullptr, 10)
          : max_byte_count;
  if (declared_byte_count <= max_byte_count) {
    const ApiStatus status = co_await context.ReserveBodyBytes(declared_byte_count);
    if (!status && !context.accepts_flex) co_return status;
    if (!status) context.body_refusal = status.error();
  }
  if (context.body_refusal) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(context.body, co_await ReadOverflowBody(context, max_byte_count));
  } else {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(context.body,
                                 co_await context.exchange.ReadBody(max_byte_count, nullptr));
  }
  context.last_byte_time = std::chrono::steady_clock::now();
  context.body.shrink_to_fit();
  if (context.body.size() <= kMaxSmallBodyBytes && declared_byte_count > kMaxSmallBodyBytes) {
    const ApiStatus status = co_await context.ReserveBodyBytes(context.body.size());
    if (status) context.body_refusal.reset();
  }
  co_return ApiStatus();
}

// Returns false if the connection fails. After an exception, `||` would wait for its other operand.
Awaitable<bool> TrySendResponse(HttpExchange& exchange, HttpResponse response) {
  try {
    co_await exchange.SendResponse(std::move(response));
  } catch (const boost::system::system_error&) {
    co_return false;
  }
  co_return true;
}

// The handler's own parse of the body can wait for a worker thread and for the parser's lock.
Awaitable<void> StartDeadlineTimer(const RequestContext& context) {
  const auto read_tier = [&] {
    const auto body = ParseJsonBody(KeepTopLevelScalars(context.body), /*max_depth=*/2);
    if (body) context.ReadServiceTier(*body);
  };
  if (context.body.size() <= kMaxSmallBodyBytes) co_return read_tier();
  co_await context.services.body_scan_workers.RunJob(context.principal.id, context.last_byte_time,
                                                     std::ref(read_tier));
}

// Refuses a request that has not reached the gateway at its deadline. It sends the refusal itself,
// because the handler's cancellation waits for a running job.
Awaitable<ApiError> RefuseAtDeadline(const RequestContext& context) {
  using namespace boost::asio::experimental::awaitable_operators;
  using Clock = RequestDeadline::Clock;
  constexpr std::chrono::milliseconds kPollInterval(250);
  RequestDeadline& deadline = *context.deadline;
  const std::shared_ptr<void> guard(nullptr, [&](void*) { deadline.StopEmbeddings(); });
  if (!context.accepts_flex) co_await WaitForDelay(Clock::duration::max());
  for (bool has_looked_up_key = false; Clock::now() < deadline.GetRefusalTime();) {
    const Clock::duration remaining_time = deadline.GetRefusalTime() - Clock::now();
    if (remaining_time < 2 * kPollInterval && !std::exchange(has_looked_up_key, true)) {
      // The repeat of a stored response gets it, whatever its deadline is.
      const auto is_repeat = co_await (IsRepeatOfRecord(context) || WaitForDelay(remaining_time));
      if (is_repeat.index() == 0 && std::get<0>(is_repeat)) deadline.CancelTimer();
      continue;
    }
    co_await WaitForDelay(std::min<Clock::duration>(kPollInterval, remaining_time));
  }
  const ApiError error = MakePreparationRefusal().error();
  HttpResponse response = BuildErrorResponse(error);
  response.closes_connection = true;  // A further request would wait for that job.
  co_await TrySendResponse(context.exchange, std::move(response));
  co_return error;
}

// Returns the permit of a reply of `byte_count` bytes, and releases those of the request's body and
// of its files. A reply has no time limit, so with them it could block other people's requests.
Awaitable<ApiResult<SharedQuota::Permit>> ReplaceBodyPermits(RequestContext& context,
                                                             size_t byte_count) {
  std::string().swap(context.body);
  ApiResult<SharedQuota::Permit> permit = nullptr;
  // A reply can wait for its permit only while another one covers its memory.
  if (byte_count > kMaxSmallBodyBytes && byte_count <= context.reserved_body_bytes) {
    permit = co_await context.services.reply_quota.AcquirePermit(context.principal.id, byte_count);
  }
  context.ReleaseBody();
  if (!permit || !*permit) permit = context.ReserveReplyBytes(byte_count);
  if (permit && *permit && context.GetRequest().method == "GET") {
    // With a small budget, downloads could take all the memory that bodies share with them. This
    // and the largest file together fit the memory that running tables leave free.
    constexpr int64_t kBodyHeadroomBytes = int64_t{16} << 20;
    const auto headroom = RequestMemory::GetProcessMemory().TryReserveBytes(0, kBodyHeadroomBytes);
    if (!headroom) co_return std::unexpected(headroom.error());
  }
  co_return permit;
}

// A slow reader can take minutes for a large reply, so a revocation closes its connection.
Awaitable<void> SendResponse(const RequestContext& context, HttpResponse response) {
  using namespace boost::asio::experimental::awaitable_operators;
  constexpr size_t kMaxUnmonitoredBytes = 64 << 10;
  if (!context.access || response.body.size() <= kMaxUnmonitoredBytes) {
    co_await context.exchange.SendResponse(std::move(response));
    co_return;
  }
  // An answer outlasts its files, but a download does not.
  const bool is_download = context.GetRequest().method == "GET";
  RevocationMonitor monitor(
      context.services.cluster, *context.access,
      is_download ? context.access->ListContextTags() : std::vector<std::string>());
  const auto outcome = co_await (TrySendResponse(context.exchange, std::move(response)) ||
                                 monitor.WaitForRevocation());
  if (outcome.index() != 0 || !std::get<0>(outcome))
    throw boost::system::system_error(boost::asio::error::connection_aborted);
}

}  // namespace

std::vector<Route> BuildRoutes(const HttpServerSettings& settings) {
  std::vector<Route> routes;
  for (const std::vector<Route>& group :
       {BuildGenerationRoutes(), BuildRecordRoutes(),
        BuildSourceRoutes(),     BuildPromptRoutes(),
        BuildDocumentRoutes(),   BuildFileRoutes(),
        BuildMatterRoutes(),     BuildMatterFileRoutes(),
        BuildMemberRoutes(),     BuildSearchRoutes(),
        BuildEmbeddingRoutes(),  BuildStatusRoutes(),
        BuildPageRoutes(),       BuildMergeRoutes(),
        BuildBackupRoutes(),     BuildAuditRoutes(),
        BuildExportRoutes(),     BuildComparisonRoutes(),
        BuildReviewRoutes(),     BuildAdminRoutes(settings.admin_routes)}) {
    routes.insert(routes.end(), group.begin(), group.end());
  }
  return routes;
}

Router::Router(ApiServices& services)
    : services_(services),
      routes_(BuildRoutes(services.settings)),
      rate_limiter_(services.settings.limits) {}

Awaitable<void> Router::HandleExchange(HttpExchange& exchange, std::string client_address,
                                       std::atomic<bool>& is_authenticated,
                                       std::optional<ReviewStep> review_step) {
  RequestContext context{.services = services_,
                         .exchange = exchange,
                         .client_address = std::move(client_address),
                         .review_step = std::move(review_step)};
  co_await AddCorsHeaders(context);
  const ApiResult<const Route*> route = FindRoute(context);
  ApiResult<HttpResponse> result;
  if (route) {
    result = co_await RunRoute(**route, context, is_authenticated);
  } else {
    result = std::unexpected(route.error());
  }

  // Public replies are static, and an admin's, such as a backup's, must not depend on staff's load.
  ApiResult<SharedQuota::Permit> reply_permit;
  if (result && (*route)->access == Access::kUser && exchange.GetSentStatus() == 0) {
    reply_permit = co_await ReplaceBodyPermits(context, result->body.size());
    if (!reply_permit) result = std::unexpected(reply_permit.error());
  }

  HttpResponse response = result ? std::move(*result) : BuildErrorResponse(result.error());
  const int status = exchange.GetSentStatus() != 0 ? exchange.GetSentStatus() : response.status;
  const std::string route_name = route ? (*route)->method + " " + (*route)->path_pattern : "none";
  services_.metrics.requests.Add({{"route", route_name}, {"status", std::to_string(status)}})
      .Increment();
  if (response.status == kClientLeftStatus) {
    throw boost::system::system_error(boost::asio::error::connection_aborted);
  }
  if (status == 429 || status == 503) RecordRefusal(context);
  if (!result) services_.metrics.errors.Add({{"code", result.error().code}}).Increment();
  if (exchange.GetSentStatus() == 0) co_await SendResponse(context, std::move(response));
}

ApiResult<const Route*> Router::FindRoute(RequestContext& context) const {
  static const Route kPreflightRoute{"OPTIONS", "*", Access::kPublic, AnswerPreflight};
  const HttpRequest& request = context.GetRequest();
  if (request.method == kPreflightRoute.method) return &kPreflightRoute;
  for (const auto& [path, remedy] : kUnsupportedPaths) {
    if (request.path != path) continue;
    return MakeApiError(404, "unknown_path", fmt::format("{} is not supported. {}", path, remedy));
  }
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    const auto ids = MatchNestedPath(route.path_pattern, request.path);
    if (!ids) continue;
    // Load balancers probe public routes with HEAD.
    const bool is_probe = request.method == "HEAD" && route.access == Access::kPublic;
    if (route.method == request.method || is_probe) {
      std::tie(context.id, context.child_id) = *ids;
      return &route;
    }
    allowed_methods.push_back(route.method);
  }
  if (allowed_methods.empty()) {
    return MakeApiError(404, "unknown_path", "No route has this path. See GET /openapi.json.");
  }
  const std::string methods = fmt::to_string(fmt::join(allowed_methods, ", "));
  context.exchange.AddResponseHeader("Allow", methods);
  return MakeApiError(405, "method_not_allowed", fmt::format("This path allows {}.", methods));
}

RouteResult Router::RunRoute(const Route& route, RequestContext& context,
                             std::atomic<bool>& is_authenticated) {
  using namespace boost::asio::experimental::awaitable_operators;
  RateLimiter::Permit permit;
  size_t max_body_bytes = route.max_body_bytes;
  const auto header_time = std::chrono::steady_clock::now();
  if (route.access != Access::kPublic) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(context.principal, co_await AuthorizeHeader(route, context));
    is_authenticated = true;
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        permit, rate_limiter_.AcquirePermit(context.principal.id, RateLimiter::Clock::now()));
    max_body_bytes = route.max_body_bytes != 0 ? route.max_body_bytes
                                               : services_.settings.limits.max_json_body_bytes;
  }
  // Lists and status routes are polled, so they would keep a node draining.
  const bool delays_drain =
      route.access == Access::kUser && (route.method == "POST" || !context.id.empty());
  if (delays_drain) context.open_request_token = services_.open_request_token;
  context.accepts_flex = route.accepts_flex;
  const auto authorization_duration = std::chrono::steady_clock::now() - header_time;
  const ApiStatus body_status = co_await ReadBody(context, max_body_bytes);
  if (!body_status) co_return std::unexpected(body_status.error());
  // The body was unread meanwhile, which takes seconds on an overloaded node. A deadline counts it.
  if (route.accepts_flex) context.last_byte_time -= authorization_duration;
  if (route.access != Access::kPublic) {
    // The handler then sees every change that was confirmed before the request's last byte.
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        context.principal,
        co_await AuthorizeRequest(route, context, /*requires_confirmation=*/true));
    context.access =
        std::make_shared<RequestAccess>(context.principal, route.access == Access::kAdmin,
                                        context.exchange.CreateDisconnectProbe());
  }
  // A node that was paused finds requests that their clients have long repeated or reverted.
  if (route.method != "GET" && context.exchange.CreateDisconnectProbe()())
    co_return MakeClientLeftError();

  if (route.accepts_flex) co_await StartDeadlineTimer(context);

  RequestAudit audit(route, context);
  co_await audit.LogStart();
  auto outcome = co_await (RunHandler(route, context) || context.exchange.WaitForDisconnect() ||
                           WaitForLossOfAccess(context) || RefuseAtDeadline(context));
  if (context.access) context.access->MarkAsEnded();
  ApiResult<HttpResponse> result = MakeClientLeftError();
  if (outcome.index() == 0) result = std::move(std::get<0>(outcome));
  if (outcome.index() == 3) result = std::unexpected(std::get<3>(outcome));
  // After an interrupted stream, only the end of the connection can report the failure.
  if (outcome.index() == 2 && context.exchange.GetSentStatus() == 0)
    result = std::unexpected(std::get<2>(outcome));
  const ApiStatus audit_status = co_await audit.LogResult(result);
  if (!audit_status) co_return std::unexpected(audit_status.error());
  co_return result;
}

}  // namespace seqsplit
