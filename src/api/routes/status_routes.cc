// The routes that describe the node, the model and the cluster.

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include "api/node_urls.h"
#include "api/requests/passages.h"
#include "api/routes/route.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json FormatModel(const ApiServices& services, const StatusRead& status) {
  const HttpServerSettings& settings = services.settings;
  const std::vector<SelectionStep> steps = ListUsableSteps(services);
  int selection_token_limit = 0;
  for (const SelectionStep& step : steps)
    selection_token_limit = std::max(selection_token_limit, GetDocumentTokenLimit(step));
  return {{"id", settings.model_name},
          {"object", "model"},
          {"created", 0},
          {"owned_by", "seqsplit"},
          {"model_hash", settings.model_shape.model_hash},
          {"selects_passages", !steps.empty()},
          {"selection_token_limit", selection_token_limit},
          {"max_model_len", status.context_token_limit > 0 ? status.context_token_limit
                                                           : settings.context_token_limit}};
}

std::string DescribeMissingNodes(const StatusRead& status) {
  const nlohmann::json::json_pointer path("/storage/missing_nodes");
  const auto nodes = nlohmann::json::parse(status.json).value(path, std::vector<std::string>());
  return nodes.empty() ? "" : fmt::format(" Switch on or reconnect: {}.", fmt::join(nodes, ", "));
}

RouteResult GetHealth(RequestContext& context) {
  // A call wakes two more threads of normal priority, each of which can wait for a busy CPU.
  if (context.services.is_initial_key_registered &&
      context.services.settings.is_known_to_be_ready())
    co_return BuildJsonResponse({{"status", "ok"}});
  const ApiResult<StatusRead> status = co_await context.ReadStatus();
  if (!status || !status->is_ready || !context.services.is_initial_key_registered) {
    const std::string cause = status ? DescribeMissingNodes(*status) : "";
    co_return MakeApiError(503, "unavailable", "This node is not ready to admit requests." + cause);
  }
  co_return BuildJsonResponse({{"status", "ok"}});
}

RouteResult GetMetrics(RequestContext& context) {
  HttpResponse response;
  response.headers["Content-Type"] = "text/plain; version=0.0.4; charset=utf-8";
  response.body =
      prometheus::TextSerializer().Serialize(context.services.settings.metrics_registry->Collect());
  co_return response;
}

RouteResult ListModels(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead status, co_await context.ReadStatus());
  co_return BuildJsonResponse(
      {{"object", "list"}, {"data", json::array({FormatModel(context.services, status)})}});
}

// Every name selects the cluster's model, as it does in a request for an answer.
RouteResult GetModel(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const StatusRead status, co_await context.ReadStatus());
  co_return BuildJsonResponse(FormatModel(context.services, status));
}

// Without the admin role, the reply has only what failover needs, and no other person's requests.
RouteResult GetCluster(RequestContext& context) {
  const bool is_admin = context.principal.role == Role::kAdmin;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(StatusRead status, co_await context.ReadStatus(is_admin));
  HttpResponse response = BuildJsonResponse({{"nodes", ExtractNodeUrls(status.json)}});
  if (is_admin) response.body = std::move(status.json);
  co_return response;
}

RouteResult GetPrincipal(RequestContext& context) {
  co_return BuildJsonResponse(FormatPrincipalJson(context.principal));
}

}  // namespace

std::vector<Route> BuildStatusRoutes() {
  return {{"GET", "/health", Access::kPublic, GetHealth},
          {"GET", "/metrics", Access::kMetrics, GetMetrics},
          {"GET", "/v1/models", Access::kUser, ListModels},
          {"GET", "/v1/models/{id}", Access::kUser, GetModel},
          {"GET", "/v1/cluster", Access::kUser, GetCluster},
          {"GET", "/v1/me", Access::kUser, GetPrincipal}};
}

}  // namespace seqsplit
