#include "cli/node_options.h"

#include <unistd.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/posix_file.h"
#include "base/worker_id.h"
#include "cli/credential_file.h"
#include "cli/model_options.h"
#include "cli/toml_options.h"
#include "cluster/worker_nodes/worker_registry.h"
#include "cluster/zones/zone_setting.h"
#include "model/model.h"
#include "node/host/machine_id.h"
#include "node/storage/state_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinSecretLength = 16;

// `init` and `join` write the absolute paths of the data directory's entry `name`. After a move of
// that directory, `path` is missing or is in the original, and is changed to the moved entry.
void FollowMovedDirectory(const fs::path& data_directory, const char* name, fs::path& path) {
  if (path.filename() != name || path == data_directory / name ||
      !PathExists(data_directory / name))
    return;
  const auto read_node_id = [](const fs::path& directory) {
    return ReadNodeState(directory).value_or(wire::NodeState()).node_id();
  };
  const std::string node_id = read_node_id(data_directory);
  if (!PathExists(path) || (!node_id.empty() && read_node_id(path.parent_path()) == node_id))
    path = data_directory / name;
}

std::string CheckAddress(const std::string& text) {
  const Result<HostPort> address = ParseHostPort(text);
  return address ? "" : address.error().message;
}

std::string CheckListenAddress(const std::string& text) {
  const Result<HostPort> address = ParseHostPort(text);
  return address && IsIpAddress(address->host) && address->port != 0
             ? ""
             : fmt::format("\"{}\" is not an IP address and a port, such as 0.0.0.0:7400", text);
}

std::string CheckNodeId(const std::string& text) {
  return IsNodeName(text) ? "" : "a node ID has 1 to 63 ASCII letters, digits, '-', '_' or '.'";
}

bool IsPeerAddressDetected(const NodeOptions& options) {
  return options.peer_address.empty() &&
         IsWildcardHost(ParseHostPort(options.peer_listen_address)->host);
}

// Returns the address that other machines use for a socket that listens on `listen_address`.
HostPort FindPublicAddress(const NodeOptions& options, const std::string& listen_address) {
  HostPort address = *ParseHostPort(listen_address);
  if (!IsWildcardHost(address.host)) return address;
  if (!IsPeerAddressDetected(options)) return {SelectLocalHost("", {}), address.port};
  const auto state = ReadNodeState(options.settings.data_directory).value_or(wire::NodeState());
  std::vector<std::string> peer_addresses = options.settings.seed_addresses;
  for (const wire::Member& member : state.members())
    peer_addresses.push_back(member.peer_address());
  return {SelectLocalHost(state.source_host(), peer_addresses), address.port};
}

std::vector<std::string> ListCertificateHosts(const std::string& url,
                                              const HostPort& http_address) {
  std::string authority = url.substr(url.find("://") + 3);
  authority = authority.substr(0, authority.find('/'));
  const Result<HostPort> address = ParseHostPort(authority);
  return {address ? address->host : authority,
          http_address.host,
          GetHostName(),
          GetHostName() + ".local",
          "localhost",
          "127.0.0.1"};
}

fs::path GetHomePath(const char* relative_path) {
  const char* home = std::getenv("HOME");
  return fs::path(home != nullptr ? home : ".") / relative_path;
}

CLI::Option* AddPathOption(CLI::App& parser, const char* name, fs::path& path,
                           const char* description) {
  const auto assign = [&path](const std::string& text) { path = fs::absolute(text); };
  return parser.add_option_function<std::string>(name, assign, description)
      ->type_name(std::string(kPathTypeName))
      ->check([](const std::string& text) { return text.empty() ? "the path is empty" : ""; })
      ->default_str(path);
}

}  // namespace

fs::path GetDefaultConfigFile() {
  constexpr const char* kSystemFile = "/etc/seqsplit/seqsplit.toml";
  return geteuid() == 0 || access(kSystemFile, R_OK) == 0
             ? kSystemFile
             : GetHomePath(".config/seqsplit/seqsplit.toml");
}

fs::path GetDefaultDataDirectory() {
  return geteuid() == 0 ? "/var/lib/seqsplit" : GetHomePath(".local/share/seqsplit");
}

NodeOptions::NodeOptions()
    : peer_listen_address(FormatHostPort({"0.0.0.0", kDefaultPeerPort})),
      http_listen_address(FormatHostPort({"127.0.0.1", kDefaultHttpPort})) {
  settings.node_id = GetHostName();
  settings.data_directory = GetDefaultDataDirectory();
  settings.thread_count = CountAvailableProcessors();
}

void NodeOptions::AddOptions(CLI::App& parser) {
  parser.option_defaults()->always_capture_default();
  AddPathOption(parser, "--config", config_file, "TOML file of these options")
      ->default_str(GetDefaultConfigFile());
  parser.add_option("--node-id", settings.node_id, "Unique name of this node")->check(CheckNodeId);
  parser.add_option("--machine-id", settings.machine_id,
                    "Nodes with different machine IDs count as different machines");
  AddPathOption(parser, "--data-dir", settings.data_directory,
                "Directory of the records, keys and model copies");
  parser.add_flag("--lend-only", is_lend_only, "Run as a worker, which only computes");
  AddNetworkOptions(parser);
  AddServingOptions(parser);
}

void NodeOptions::AddNetworkOptions(CLI::App& parser) {
  parser.add_option("--peer-listen", peer_listen_address, "Address to listen on for other nodes")
      ->check(CheckListenAddress);
  parser.add_option("--zone", settings.zones,
                    "Shared capacity in front of this node: NAME[=MBIT] for a floor's uplink, "
                    "wifi:NAME[=MBIT] for a channel, or none; default: measured");
  parser.add_option("--peer-address", peer_address, "HOST:PORT under which other nodes reach it")
      ->check(CheckAddress);
  parser.add_option("--seed", settings.seed_addresses, "HOST:PORT of another node; repeatable")
      ->check(CheckAddress);
  AddPathOption(parser, "--secret-file", secret_file,
                "The cluster secret; default: DATA_DIR/secret");

  parser.add_option("--http-listen", http_listen_address, "Address of the HTTP API")
      ->check(CheckListenAddress);
  parser.add_option("--url", settings.url, "URL under which clients reach this node")
      ->check([](const std::string& url) {
        return url.starts_with("http://") || url.starts_with("https://")
                   ? ""
                   : "a URL starts with https:// or http://";
      });
  AddPathOption(parser, "--certificate-file", certificate_file,
                "PEM chain for HTTPS; default: from the cluster CA");
  AddPathOption(parser, "--private-key-file", private_key_file, "PEM key of --certificate-file");
  parser.add_option("--ca-name", settings.authority_names, std::string(kAuthorityNameDescription));
  parser.add_flag("--plain-http", is_plain_http, "No TLS beyond loopback, as behind a TLS proxy");
  AddPathOption(parser, "--initial-api-key-file", initial_api_key_file,
                "The cluster's first admin key");
  parser.add_option("--backup-client", backup_clients,
                    "A host outside the cluster that may run `seqsplit backup`; repeatable");
}

void NodeOptions::AddServingOptions(CLI::App& parser) {
  parser.add_option("--model", settings.model,
                    "Hugging Face name, directory or GGUF file; default: the peers' model, or " +
                        std::string(kDefaultModelName));
  parser.add_option("--weight-bits", settings.weight_bit_count, "Bits per weight of linear layers")
      ->check(CLI::IsMember(kWeightBitCounts));
  parser.add_option("--encoder", settings.encoder,
                    "The sentence encoder's name or directory. Default: intfloat/e5-small-v2");
  parser.add_option(
      "--draft-model", settings.draft_model,
      "The draft model's name or directory, or none. Default: the calibration table's");
  AddPathOption(parser, "--cache-dir", settings.cache_directory,
                "Directory of downloads and converted weights");
  parser.add_option("--threads", settings.thread_count, "Compute threads")
      ->check(CLI::Range(1, 1024));
  parser
      .add_option("--memory-budget-mb", memory_budget_mb,
                  "MiB for keys and values; 0: at least half of what the weights leave")
      ->check(CLI::Range(0, 1 << 30));
  parser
      .add_option("--context-disk-mb", context_disk_mb,
                  "MiB of disk for the contexts of filed documents; 0: none; -1: up to 32,768")
      ->check(CLI::Range(-1, 1 << 30));
  AddSettingOptions(parser, setting_texts);
  const std::map<std::string, Balancing> balancing_names = {{"auto", Balancing::kAuto},
                                                            {"off", Balancing::kOff},
                                                            {"sessions", Balancing::kSessions},
                                                            {"heads", Balancing::kHeads}};
  parser
      .add_option_function<std::string>(
          "--balancing",
          [this, balancing_names](const std::string& name) {
            settings.balancing = balancing_names.at(name);
          },
          "For benchmarks: move only sessions, always move heads, or move nothing")
      ->check(CLI::IsMember(balancing_names))
      ->default_str("auto");
  parser.add_option("--log-level", log_level, "Lowest level that is logged")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error"}));
}

Status NodeOptions::ApplyConfigFile(CLI::App& parser) {
  if (config_file.empty()) {
    if (parser.count("--data-dir") > 0 || !fs::exists(GetDefaultConfigFile())) return {};
    config_file = GetDefaultConfigFile();
  }
  SEQSPLIT_RETURN_IF_ERROR(ApplyTomlFile(parser, config_file));
  FollowMovedDirectory(settings.data_directory, "admin.key", initial_api_key_file);
  FollowMovedDirectory(settings.data_directory, "cache", settings.cache_directory);
  return {};
}

bool NodeOptions::UsesHttps() const {
  return !certificate_file.empty() ||
         !(is_plain_http || IsLoopbackHost(ParseHostPort(http_listen_address)->host));
}

std::string NodeOptions::GetUrl() const {
  if (!settings.url.empty()) return settings.url.substr(0, settings.url.find_last_not_of('/') + 1);
  return fmt::format("{}://{}", UsesHttps() ? "https" : "http",
                     FormatHostPort(FindPublicAddress(*this, http_listen_address)));
}

Result<NodeSettings> NodeOptions::BuildSettings() const {
  const Result<std::string> secret = ReadCredentialFile(GetSecretFile());
  if (secret) return BuildSettings(*secret);
  return MakeError(
      ErrorCode::kInvalidArgument,
      "no cluster secret: {}. Run `seqsplit init` or `seqsplit join`, or pass --secret-file",
      secret.error().message);
}

Result<NodeSettings> NodeOptions::BuildSettings(std::string secret) const {
  if (certificate_file.empty() != private_key_file.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--certificate-file and --private-key-file must be given together");
  }
  SEQSPLIT_RETURN_IF_ERROR(ParseZoneSetting(settings.zones));
  NodeSettings result = settings;
  if (secret.size() < kMinSecretLength) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the cluster secret has {} characters, but needs {}", secret.size(),
                     kMinSecretLength);
  }
  result.secret = std::move(secret);
  if (result.machine_id.empty()) result.machine_id = ReadMachineId();
  result.memory_budget_bytes = memory_budget_mb << 20;
  if (context_disk_mb >= 0) result.context_disk_bytes = context_disk_mb << 20;
  if (const auto token = ParseEnrolmentToken(result.secret))
    result.enrolment_id = token->enrolment_id;
  if (is_lend_only && !result.IsWorker()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--lend-only needs the enrolment token that `seqsplit workers enrol` prints, "
                     "not the cluster secret. If this machine is a member, first remove it with "
                     "`seqsplit remove`, and erase its data directory and configuration file");
  }
  if (result.IsWorker() && result.seed_addresses.empty())
    return MakeError(ErrorCode::kInvalidArgument, "a worker needs the --seed of a storage node");
  if (result.IsWorker()) return result;
  result.peer_listen_address = *ParseHostPort(peer_listen_address);
  result.peer_address = peer_address.empty() ? FindPublicAddress(*this, peer_listen_address)
                                             : *ParseHostPort(peer_address);
  result.is_peer_address_detected = IsPeerAddressDetected(*this);
  std::erase(result.seed_addresses, FormatHostPort(result.peer_address));
  result.url = GetUrl();
  if (UsesHttps() && certificate_file.empty()) {
    result.certificate_hosts =
        ListCertificateHosts(result.url, FindPublicAddress(*this, http_listen_address));
  }
  SettingTexts initial_texts = setting_texts;
  // The cluster has stored the initial calibration table, so a member needs its file no longer.
  if (const auto path = initial_texts.find("calibration");
      path != initial_texts.end() && fs::path(path->second).is_absolute() &&
      !PathExists(path->second) &&
      !ReadNodeState(settings.data_directory).value_or(wire::NodeState()).members().empty()) {
    initial_texts.erase(path);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const nlohmann::json initial_settings,
                            ParseSettingTexts(initial_texts));
  result.initial_settings_json = initial_settings.dump();
  return result;
}

Result<NodeOptions> ReadNodeOptions(const fs::path& config_file) {
  NodeOptions options;
  CLI::App parser;
  options.AddOptions(parser);
  options.config_file = fs::absolute(config_file.empty() ? GetDefaultConfigFile() : config_file);
  SEQSPLIT_RETURN_IF_ERROR(options.ApplyConfigFile(parser));
  if (access(options.settings.data_directory.c_str(), R_OK | X_OK) != 0 && errno == EACCES) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "this user cannot read {}: run the command with sudo",
                     options.settings.data_directory.string());
  }
  return options;
}

}  // namespace seqsplit
