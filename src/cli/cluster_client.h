#pragma once

#include <CLI/App.hpp>
#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/command.h"

namespace seqsplit {

// How a command reaches a cluster's HTTP API.
struct ClusterEndpoints {
  std::vector<std::string> urls;  // Not empty, and without trailing slashes.
  std::string api_key;
  std::filesystem::path ca_file;  // Empty: the system's certificate authorities.
};

// The options of every subcommand that calls the HTTP API.
struct ClientOptions {
  // This object must outlive the parsing.
  void AddOptions(CLI::App& parser);

  // Completes the options from --cluster, or else from this machine's node configuration.
  Result<ClusterEndpoints> ResolveEndpoints() const;

  ClusterEndpoints endpoints;
  std::filesystem::path cluster_file;
  std::filesystem::path config_file;
};

struct JsonRequest {
  std::string method = "GET";
  std::string path;
  nlohmann::json body;  // Null for none.
  std::chrono::milliseconds timeout = std::chrono::seconds(15);
  std::string binary_body;     // Sent if `body` is null.
  bool is_idempotent = false;  // It fails over like a GET.
};

// Sends `request` to the first URL whose node is available, and returns the body of its reply.
// Fails with the server's message for a status other than 2xx, and with kUnavailable without one.
Result<nlohmann::json> RequestJson(const ClusterEndpoints& endpoints, const JsonRequest& request);

// As RequestJson, but repeats an idempotent `request` while no node is available, until
// `retry_timeout` has passed.
Result<nlohmann::json> RetryRequest(const ClusterEndpoints& endpoints, const JsonRequest& request,
                                    std::chrono::milliseconds retry_timeout);

// Returns `endpoints.urls`. If that is one URL, appends the others that its node lists; plain
// HTTP ones only if it is a listed plain HTTP URL itself. Fails with kUnavailable if that node
// is unavailable for `retry_timeout`.
Result<std::vector<std::string>> ListFailoverUrls(const ClusterEndpoints& endpoints,
                                                  std::chrono::milliseconds retry_timeout);

// Returns the body of GET /v1/cluster. Fails with kPermissionDenied without an admin key.
Result<nlohmann::json> ReadClusterStatus(const ClusterEndpoints& endpoints);

using ClusterAction = std::function<Status(const ClusterEndpoints&)>;

// Adds ClientOptions to `parser`, and returns an action that passes their endpoints to `action`.
CommandAction BindToCluster(CLI::App& parser, ClusterAction action);

// Calls RequestJson, and prints the nodes that the change has not reached.
Result<nlohmann::json> ApplyChange(const ClusterEndpoints& endpoints, const JsonRequest& request);

}  // namespace seqsplit
