#include "cli/cluster_client.h"

#include <fmt/format.h>

#include <thread>

#include "api/node_urls.h"
#include "base/file.h"
#include "cli/credential_file.h"
#include "cli/node_options.h"
#include "http_client/http_client.h"
#include "node/https_certificate.h"
#include "node/storage/state_file.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kStatusTimeout(3);
constexpr std::chrono::milliseconds kRetryDelay(250);

Result<HttpClientReply> SendRequest(const ClusterEndpoints& endpoints, const std::string& url,
                                    const JsonRequest& request) {
  return SendHttpRequest(
      {.method = request.method,
       .url = url + request.path,
       .api_key = endpoints.api_key,
       .body = request.body.is_null()
                   ? request.binary_body
                   : request.body.dump(-1, ' ', false, json::error_handler_t::replace),
       .ca_file = endpoints.ca_file,
       .should_continue = [&](std::chrono::milliseconds silence) {
         return silence < request.timeout;
       }});
}

Result<ClusterEndpoints> ReadClusterFile(std::filesystem::path path) {
  if (std::filesystem::is_directory(path)) path /= "cluster.json";
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  try {
    const json cluster = json::parse(text);
    ClusterEndpoints endpoints;
    endpoints.api_key = cluster.at("api_key");
    for (const json& node : cluster.at("nodes")) endpoints.urls.push_back(node.at("url"));
    return endpoints;
  } catch (const json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a cluster.json: {}", path.string(),
                     error.what());
  }
}

Result<ClusterEndpoints> ReadLocalNode(const std::filesystem::path& config_file) {
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeOptions options, ReadNodeOptions(config_file));
  const std::filesystem::path& data_directory = options.settings.data_directory;
  ClusterEndpoints endpoints{.urls = {options.GetUrl()}};
  const wire::NodeState state = ReadNodeState(data_directory).value_or(wire::NodeState());
  for (const wire::Member& member : state.members()) {
    if (member.node_id() != state.node_id()) endpoints.urls.push_back(member.url());
  }
  endpoints.api_key = ReadCredentialFile(options.initial_api_key_file).value_or("");
  const std::filesystem::path authority = CertificateFiles(data_directory).authority_certificate;
  if (options.certificate_file.empty() && ReadFile(authority)) endpoints.ca_file = authority;
  return endpoints;
}

}  // namespace

void ClientOptions::AddOptions(CLI::App& parser) {
  parser.add_option("--url", endpoints.urls, "URL of a node; repeatable; default: this machine's")
      ->envname("SEQSPLIT_URL")
      ->allow_extra_args(false)
      ->delimiter(',');
  parser.add_option("--api-key", endpoints.api_key, "API key")->envname("SEQSPLIT_API_KEY");
  parser.add_option("--ca-file", endpoints.ca_file, "The cluster CA's certificate, for HTTPS")
      ->envname("SEQSPLIT_CA_FILE");
  parser
      .add_option("--cluster", cluster_file,
                  "The data directory of `seqsplit up`, or its cluster.json")
      ->envname("SEQSPLIT_CLUSTER");
  parser.add_option("--config", config_file, "The TOML file of this machine's node");
}

Result<ClusterEndpoints> ClientOptions::ResolveEndpoints() const {
  const Result<ClusterEndpoints> defaults =
      cluster_file.empty() ? ReadLocalNode(config_file) : ReadClusterFile(cluster_file);
  if (!defaults && (endpoints.urls.empty() || !cluster_file.empty() || !config_file.empty())) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}; or name the cluster with --url, --cluster or --config",
                     defaults.error().message);
  }
  ClusterEndpoints resolved = defaults.value_or(ClusterEndpoints());
  if (!endpoints.urls.empty()) {
    const std::vector<std::string> known_urls = std::exchange(resolved.urls, endpoints.urls);
    for (std::string& url : resolved.urls) {
      // curl would assume plain HTTP, and so send the key and the document unencrypted.
      if (!url.starts_with("https://") && !url.starts_with("http://")) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "--url {} must start with https:// or http://", url);
      }
      url.erase(url.find_last_not_of('/') + 1);
      if (url.ends_with("/v1")) url.erase(url.rfind('/'));  // The base URL of OpenAI's clients.
      // This machine's key goes only to its own cluster.
      if (std::ranges::count(known_urls, url) == 0 && cluster_file.empty())
        resolved.api_key.clear();
    }
  }
  if (!endpoints.api_key.empty()) resolved.api_key = endpoints.api_key;
  if (!endpoints.ca_file.empty()) resolved.ca_file = endpoints.ca_file;
  if (resolved.urls.empty())
    return MakeError(ErrorCode::kInvalidArgument, "no node URL: pass --url");
  if (resolved.api_key.empty()) {
    return MakeError(
        ErrorCode::kUnauthenticated,
        "no API key: pass --api-key or set SEQSPLIT_API_KEY (after sudo, if you use it)");
  }
  return resolved;
}

Result<json> RequestJson(const ClusterEndpoints& endpoints, const JsonRequest& request) {
  std::string failures;
  for (const std::string& url : endpoints.urls) {
    // A change goes to one node only, because it can take effect even if its reply is lost.
    const bool is_change = request.method != "GET";
    if (is_change && &url != &endpoints.urls.back() &&
        !RequestJson({{url}, endpoints.api_key, endpoints.ca_file},
                     {.path = "/v1/me", .timeout = kStatusTimeout})) {
      continue;
    }
    const Result<HttpClientReply> reply = SendRequest(endpoints, url, request);
    if (reply) {
      json body = json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
      if (reply->status / 100 == 2 && body.is_object()) return body;
      const json::json_pointer message("/error/message");
      const std::string failure = fmt::format("{} answered with status {}: {}", url, reply->status,
                                              body.contains(message) && body[message].is_string()
                                                  ? body[message].get<std::string>()
                                                  : "the reply is not from seqsplit");
      if (reply->status == 401) return MakeError(ErrorCode::kUnauthenticated, "{}", failure);
      if (reply->status != 503) return MakeError(ErrorCode::kInvalidArgument, "{}", failure);
      failures += "\n  " + failure;
    } else {
      failures += "\n  " + reply.error().message;
    }
    if (is_change && !request.is_idempotent) break;
  }
  if (endpoints.ca_file.empty() && failures.contains("certificate")) {
    failures += "\n  Pass the cluster's ca.crt as --ca-file.";
  }
  return MakeError(ErrorCode::kUnavailable, "no node can answer:{}", failures);
}

Result<json> RetryRequest(const ClusterEndpoints& endpoints, const JsonRequest& request,
                          std::chrono::milliseconds retry_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<json> reply = RequestJson(endpoints, request);
    if (reply || reply.error().code != ErrorCode::kUnavailable ||
        std::chrono::steady_clock::now() >= deadline)
      return reply;
    if (is_first_attempt) fmt::print(stderr, "seqsplit: retrying: {}\n", reply.error().message);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<std::vector<std::string>> ListFailoverUrls(const ClusterEndpoints& endpoints,
                                                  std::chrono::milliseconds retry_timeout) {
  std::vector<std::string> urls = endpoints.urls;
  if (urls.size() > 1) return urls;
  const Result<json> status =
      RetryRequest(endpoints, {.path = "/v1/cluster", .timeout = kStatusTimeout}, retry_timeout);
  if (!status && status.error().code == ErrorCode::kUnavailable)
    return std::unexpected(status.error());
  const json nodes = ExtractNodeUrls(status.value_or(json()).dump());
  // Through a tunnel or a proxy, a listed address can belong to another service, which only a
  // certificate would reveal.
  const bool allows_plain_http =
      !urls.front().starts_with("https:") &&
      std::ranges::any_of(nodes, [&](const json& node) { return node["url"] == urls.front(); });
  for (const json& node : nodes) {
    const std::string url = node["url"];
    if (url != urls.front() && (allows_plain_http || url.starts_with("https:")))
      urls.push_back(url);
  }
  return urls;
}

Result<json> ReadClusterStatus(const ClusterEndpoints& endpoints) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      json status, RequestJson(endpoints, {.path = "/v1/cluster", .timeout = kStatusTimeout}));
  if (status.contains("self")) return status;
  return MakeError(ErrorCode::kPermissionDenied, "this command needs an admin key");
}

CommandAction BindToCluster(CLI::App& parser, ClusterAction action) {
  const auto options = std::make_shared<ClientOptions>();
  options->AddOptions(parser);
  return [options, action = std::move(action)]() -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(const ClusterEndpoints endpoints, options->ResolveEndpoints());
    return action(endpoints);
  };
}

Result<json> ApplyChange(const ClusterEndpoints& endpoints, const JsonRequest& request) {
  SEQSPLIT_ASSIGN_OR_RETURN(json reply, RequestJson(endpoints, request));
  const auto unreached_nodes = reply.value("unreached_nodes", std::vector<std::string>());
  if (!unreached_nodes.empty()) {
    fmt::print(stderr, "These nodes apply the change when they are reachable again: {}\n",
               fmt::join(unreached_nodes, ", "));
  }
  return reply;
}

}  // namespace seqsplit
