#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <semaphore>
#include <string>
#include <vector>

#include "api/api_key.h"
#include "api/api_metrics.h"
#include "api/http_exchange.h"
#include "api/http_server.h"
#include "api/pending_call.h"
#include "api/rate_limiter.h"
#include "api/request_fields.h"
#include "api/vocabulary_archive.h"

namespace seqsplit {

// What the routes of one server share. It outlives every request.
struct ApiServices {
  const HttpServerSettings settings;
  ClusterService& cluster;
  const Tokenizer& tokenizer;
  ApiMetrics metrics;
  VocabularyArchive vocabularies{settings.vocabulary_directory, tokenizer};
  std::atomic<bool> is_initial_key_registered = false;
};

// An authenticated request whose body has been read.
struct RequestContext {
  ApiServices& services;
  HttpExchange& exchange;
  Principal principal;  // Empty on a public route.
  std::string id;       // The path segment that matched "{id}".
  std::string body;
  std::chrono::steady_clock::time_point last_byte_time;

  const HttpRequest& GetRequest() const { return exchange.GetRequest(); }

  ApiResult<nlohmann::json> ParseBody() const {
    return ParseJsonBody(body, services.settings.limits.max_json_depth);
  }

  // Runs the call `CallType{arguments...}`, which one event of type `Reply` answers.
  template <typename Reply, typename CallType, typename... Arguments>
  Awaitable<ApiResult<Reply>> RunCall(Arguments&&... arguments) const {
    return CallCluster<Reply>(services.cluster, CallType{std::forward<Arguments>(arguments)...});
  }

  // Reads the cluster's status, by default without the list of requests.
  Awaitable<ApiResult<StatusRead>> ReadStatus(bool includes_requests = false) const {
    return RunCall<StatusRead, ReadStatusCall>(includes_requests);
  }

  // Reads the principal's record with the ID in the path.
  Awaitable<ApiResult<RecordRead>> ReadRecord() const {
    return RunCall<RecordRead, ReadRecordCall>(id, principal.id);
  }
};

enum class Access : uint8_t { kPublic, kUser, kMetrics, kAdmin };

// The router sends the result, unless the handler has started an event stream.
using RouteResult = Awaitable<ApiResult<HttpResponse>>;

struct Route {
  std::string method;
  std::string path_pattern;  // Has at most one "{id}", which matches one segment.
  Access access = Access::kUser;
  // Cancelled, by an exception from its next co_await, when the client leaves.
  std::function<RouteResult(RequestContext&)> handler;
  size_t max_body_bytes = 0;  // 0 selects HttpLimits::max_json_body_bytes.
  // If set, a request holds one count from before its body is read, and is refused as busy if none
  // is free.
  std::shared_ptr<std::counting_semaphore<>> concurrency_limit;
};

// Each is defined in the file with its name.
std::vector<Route> BuildGenerationRoutes();
std::vector<Route> BuildRecordRoutes();
std::vector<Route> BuildPromptRoutes();
std::vector<Route> BuildDocumentRoutes();
std::vector<Route> BuildStatusRoutes();
std::vector<Route> BuildPageRoutes();
std::vector<Route> BuildAdminRoutes(const std::vector<AdminRoute>& node_routes);

// Takes one count of `limit`, which may be null and must outlive the permit. If none is free, fails
// as busy with a message that names `subject`.
ApiResult<RateLimiter::Permit> AcquirePermit(
    const std::shared_ptr<std::counting_semaphore<>>& limit, std::string_view subject);

// Returns {"unreached_nodes": [...]} merged into `body`.
HttpResponse BuildChangeResponse(const ChangeApplied& change, nlohmann::json body);

// Returns the page of `items`, which have an "id", that the query parameters `after` and `limit`
// select, as OpenAI's list object. Fails with status 400.
ApiResult<nlohmann::json> BuildListPage(const HttpRequest& request, const nlohmann::json& items,
                                        int default_limit);
ApiResult<HttpResponse> BuildListResponse(const HttpRequest& request, const nlohmann::json& items,
                                          int default_limit);

}  // namespace seqsplit
