#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/http/http_server.h"
#include "api/people/api_key.h"
#include "api/people/initial_key_marker.h"
#include "api/requests/schema_trial.h"
#include "audit/audit_log.h"
#include "cli/command.h"
#include "cli/credential_file.h"
#include "cli/node_options.h"
#include "model/model.h"
#include "node/administration.h"
#include "node/backup_access.h"
#include "node/host/heap_trimmer.h"
#include "node/https_certificate.h"
#include "node/node.h"
#include "node/worker_node.h"

namespace seqsplit {
namespace {

constexpr char kSchemaTrialName[] = "schema-trial";
constexpr std::chrono::seconds kShutdownTimeout(20);

Result<WriteRegistryCall> ParseModelChange(const Node& node, const std::string& body) {
  const nlohmann::json json = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (json.is_object() && json.contains("model") && json["model"].is_string()) {
    const nlohmann::json bit_count = json.value("weight_bits", nlohmann::json(8));
    const nlohmann::json is_dry_run = json.value("dry_run", nlohmann::json(false));
    if (std::ranges::any_of(kWeightBitCounts, [&](int count) { return bit_count == count; }) &&
        is_dry_run.is_boolean()) {
      return BuildModelChangeEntry(node.GetState(), json["model"], bit_count, is_dry_run);
    }
  }
  return MakeError(
      ErrorCode::kInvalidArgument,
      R"(expected {{"model": NAME}}, optionally with "weight_bits": 4, 5 or 8 and "dry_run": true)");
}

std::vector<AdminRoute> BuildAdminRoutes(const Node& node) {
  using Text = const std::string&;
  return {
      {"POST", "/v1/admin/nodes/{id}/drain",
       [&](Text id, Text) { return BuildDrainEntry(node.GetState(), id, true); }},
      {"DELETE", "/v1/admin/nodes/{id}/drain",
       [&](Text id, Text) { return BuildDrainEntry(node.GetState(), id, false); }},
      {"DELETE", "/v1/admin/nodes/{id}",
       [&](Text id, Text) { return BuildRemovalEntry(node.GetState(), id); }},
      {"POST", "/v1/admin/model", [&](Text, Text body) { return ParseModelChange(node, body); }}};
}

Result<HttpServerSettings> BuildHttpSettings(const NodeOptions& options) {
  HttpServerSettings http;
  const HostPort address = *ParseHostPort(options.http_listen_address);
  http.listen_address = address.host;
  http.port = address.port;
  http.vocabulary_directory = options.settings.GetVocabularyDirectory();
  http.schema_trial_command = {std::string("/proc/self/exe"), kSchemaTrialName};
  if (options.UsesHttps()) {
    const CertificateFiles files(options.settings.data_directory);
    const bool is_supplied = !options.certificate_file.empty();
    http.certificate_chain_file = is_supplied ? options.certificate_file : files.server_certificate;
    http.private_key_file = is_supplied ? options.private_key_file : files.server_key;
    if (!is_supplied) http.authority_certificate_file = files.authority_certificate;
  }
  // Once the cluster has the key's hash, an administrator may delete the file.
  if (!options.initial_api_key_file.empty() &&
      !std::filesystem::exists(options.initial_api_key_file)) {
    spdlog::warn("{} does not exist, so no initial API key is added",
                 options.initial_api_key_file.string());
  } else if (!options.initial_api_key_file.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string key,
                              ReadCredentialFile(options.initial_api_key_file));
    if (key.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is empty",
                       options.initial_api_key_file.string());
    }
    if (const auto marker_path =
            FindRevocationMarker(options.initial_api_key_file, HashApiKey(key))) {
      spdlog::info("{} marks the initial API key as revoked, so it is neither added nor enabled",
                   marker_path->string());
    } else {
      http.initial_api_key_hash = HashApiKey(key);
      http.initial_api_key_file = options.initial_api_key_file;
    }
  }
  return http;
}

// The destructors join threads that can be blocked on a disk. The stored data tolerates an exit at
// any point.
void StartShutdownTimer() {
  std::thread([logger = spdlog::default_logger()] {
    std::this_thread::sleep_for(kShutdownTimeout);
    logger->error("exiting after {} s with a thread that has not ended; check the disk",
                  kShutdownTimeout.count());
    std::_Exit(EXIT_FAILURE);
  }).detach();
}

Result<NodeExit> RunNode(const NodeOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeSettings settings, options.BuildSettings());
  if (settings.IsWorker()) return RunWorkerNode(settings);
  SEQSPLIT_ASSIGN_OR_RETURN(const HttpServerSettings configured_http, BuildHttpSettings(options));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node, Node::Create(settings));
  HttpServerSettings http = configured_http;  // Its audit log must not outlive `node`.
  http.audit_log = std::make_shared<AuditLog>(node->GetService(), settings.node_id,
                                              SEQSPLIT_VERSION, settings.data_directory);
  http.model_name = node->GetModelName();
  http.model_shape = node->GetModel().config.shape;
  http.context_token_limit = node->GetModel().config.shape.max_position_count;
  http.metrics_registry = node->GetMetricsRegistry();
  http.selection = node->GetSelection();
  http.library = node->GetLibrary();
  http.search = node->GetSearch();
  http.is_known_to_be_ready = [&] { return node->IsKnownToBeReady(); };
  http.admin_routes = BuildAdminRoutes(*node);
  http.list_cluster_secrets = [&] {
    return BuildPeerTrust(settings.secret, node->GetState()).secrets;
  };
  http.read_authority_files = [&] { return ReadAuthorityFiles(settings); };
  http.is_backup_client = [&](const std::string& address) {
    return IsBackupClient(address, node->GetState(), options.backup_clients);
  };
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::unique_ptr<HttpServer> server,
      HttpServer::Start(http, node->GetService(), node->GetModel().tokenizer));
  spdlog::info("serving at {}", options.GetUrl());
  const Result<NodeExit> exit =
      node->Run([&] { return server->HasOpenRequest() || http.audit_log->ContinueFlush(); });
  if (exit != NodeExit::kRestartNeeded) StartShutdownTimer();
  return exit;
}

void ConfigureProcess(const NodeOptions& options) {
  spdlog::set_default_logger(spdlog::default_logger()->clone(options.settings.node_id));
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  UseSingleHeap();
  umask(S_IRWXG | S_IRWXO);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGINT, SIG_DFL);  // A background job of a shell inherits SIG_IGN.
  // The usual soft limit of 1,024 descriptors is below HttpLimits::max_connection_count.
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

CommandAction DefineServe(CLI::App& parser) {
  const auto options = std::make_shared<NodeOptions>();
  options->AddOptions(parser);
  return [options, &parser]() -> Status {
    SEQSPLIT_RETURN_IF_ERROR(options->ApplyConfigFile(parser));
    ConfigureProcess(*options);
    while (true) {
      SEQSPLIT_ASSIGN_OR_RETURN(const NodeExit exit, RunNode(*options));
      if (exit == NodeExit::kStopped) return {};
      TrimHeap();
    }
  };
}

CommandAction DefineSchemaTrial(CLI::App& parser) {
  parser.group("");  // Hides the subcommand.
  return [] {
    RunSchemaTrial();
    return Status();
  };
}

const CommandRegistration kSchemaTrialCommand({kSchemaTrialName,
                                               "Check a request's schemas for `serve`",
                                               DefineSchemaTrial});
const CommandRegistration kServeCommand({"serve", "Run one node", DefineServe});

}  // namespace
}  // namespace seqsplit
