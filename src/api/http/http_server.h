#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/cluster_service.h"

namespace prometheus {
class Registry;
}  // namespace prometheus

namespace seqsplit {

class AuditLog;
class Library;
class SearchService;
class SelectionService;
class Tokenizer;

// Each limit applies to one node. docs/api.md lists the refusal for each.
struct HttpLimits {
  size_t max_json_body_bytes = size_t{4} << 20;
  int max_json_depth = 32;
  int max_connection_count = 2048;
  // A token bucket for each API key.
  double requests_per_second_per_key = 50;
  int request_burst_per_key = 500;
  int max_open_requests_per_key = 256;
  // For a TLS handshake, a request header, a request body and an idle connection.
  std::chrono::milliseconds read_timeout = std::chrono::seconds(60);
  // A stream's header waits this long for the first event, so that a refusal can be a 503. Comments
  // then keep a proxy from closing the connection.
  std::chrono::milliseconds max_initial_silence = std::chrono::seconds(10);
  // A client that accepts no bytes for this long is disconnected, and can resume.
  std::chrono::milliseconds write_timeout = std::chrono::seconds(30);
};

// A route that needs an admin key and writes one registry entry. Its reply is
// {"unreached_nodes": [...]}.
struct AdminRoute {
  std::string method;        // Such as "POST".
  std::string path_pattern;  // Such as "/v1/admin/nodes/{id}/drain", with at most one "{id}".
  // Runs as ChangeRegistryCall::build_change does. `body` is the raw request body.
  std::function<Result<WriteRegistryCall>(const std::string& id, const std::string& body)>
      build_call;
};

struct HttpServerSettings {
  std::string listen_address = "127.0.0.1";  // An IPv4 or IPv6 address.
  uint16_t port = 0;                         // 0 selects a free port.
  // PEM files. The server speaks HTTPS if they are set, and else HTTP.
  std::filesystem::path certificate_chain_file;
  std::filesystem::path private_key_file;
  std::filesystem::path authority_certificate_file;  // Served at /ca.crt if it is set.

  std::string model_name;
  ModelShape model_shape;
  int context_token_limit = 0;  // For the prompt and the answer together.
  // Keeps each served model's vocabulary, which stored responses need after a model change.
  std::filesystem::path vocabulary_directory;
  std::vector<std::string> schema_trial_command;  // See SchemaTrials.

  // HashApiKey of the cluster's first admin key, or empty. The server writes its registry entry
  // unless that exists or was revoked, and /health is not ready before then.
  std::string initial_api_key_hash;
  std::filesystem::path initial_api_key_file;  // The one with that key, or empty.

  std::shared_ptr<prometheus::Registry> metrics_registry;  // Served at /metrics. Not null.
  std::shared_ptr<SelectionService> selection;             // Not null.
  std::shared_ptr<Library> library;       // The routes of matters and files need it.
  std::shared_ptr<SearchService> search;  // The search routes and the file_search tool need it.
  std::shared_ptr<AuditLog> audit_log;    // If it is null, nothing is logged.
  // If it returns true, /health needs no call of the cluster. It must not block.
  std::function<bool()> is_known_to_be_ready = [] { return false; };
  std::vector<AdminRoute> admin_routes;
  // For the backup routes. They can block. The argument is the client's IP address.
  std::function<bool(const std::string&)> is_backup_client = [](const auto&) { return false; };
  std::function<std::map<std::string, std::string>()> read_authority_files;
  std::function<std::vector<std::string>()> list_cluster_secrets;
  HttpLimits limits;
  int thread_count = 4;
};

// The HTTP API and the web page of one node, on threads of its own. Thread-safe.
class HttpServer {
 public:
  // Listens and serves until the result is destroyed, which closes every connection and call.
  // `cluster` and `tokenizer` must outlive the result. Fails with kIoFailure if the port or the
  // certificate cannot be used.
  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerSettings& settings,
                                                   ClusterService& cluster,
                                                   const Tokenizer& tokenizer);

  virtual ~HttpServer() = default;

  virtual uint16_t GetPort() const = 0;

  // True while a user's POST request, such as a file conversion, is being read or handled.
  virtual bool HasOpenRequest() const = 0;
};

}  // namespace seqsplit
