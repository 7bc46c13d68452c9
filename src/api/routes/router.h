#pragma once

#include <vector>

#include "api/http/rate_limiter.h"
#include "api/routes/route.h"

namespace seqsplit {

// Returns every route of a server with these settings.
std::vector<Route> BuildRoutes(const HttpServerSettings& settings);

// Applies CORS, authentication, roles and limits to a request, and runs its route. Thread-safe.
class Router {
 public:
  explicit Router(ApiServices& services);

  // Sends a response unless the client leaves first. Throws if the connection fails. Sets
  // `is_authenticated` once the request has shown a valid key.
  Awaitable<void> HandleExchange(HttpExchange& exchange, std::string client_address,
                                 std::atomic<bool>& is_authenticated,
                                 std::optional<ReviewStep> review_step = std::nullopt);

 private:
  // Returns the route, and stores the value of its "{id}" in `context`.
  ApiResult<const Route*> FindRoute(RequestContext& context) const;

  // Authenticates the request, checks its limits, reads its body and runs the handler.
  RouteResult RunRoute(const Route& route, RequestContext& context,
                       std::atomic<bool>& is_authenticated);

  ApiServices& services_;
  const std::vector<Route> routes_;
  RateLimiter rate_limiter_;
};

}  // namespace seqsplit
