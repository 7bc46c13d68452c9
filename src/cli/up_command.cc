#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <map>
#include <ranges>

#include "api/people/api_key.h"
#include "api/people/initial_key_marker.h"
#include "base/file.h"
#include "base/resource_limits.h"
#include "base/signals.h"
#include "cli/cluster_client.h"
#include "cli/cluster_restore.h"
#include "cli/command.h"
#include "cli/credential_file.h"
#include "cli/model_options.h"
#include "cli/node_options.h"
#include "node/administration.h"
#include "node/storage/state_file.h"
#include "node/storage/store_setup.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kRestoreFileName = "restore.json";
constexpr int kWholeDocumentDeadlineMs = 600'000;

struct UpOptions {
  ModelOptions model;
  int node_count = 3;
  fs::path data_directory = "seqsplit-data";
  int port = kDefaultHttpPort;
  int64_t memory_budget_mb = 0;
  SettingTexts setting_texts;
  std::vector<std::string> serve_arguments;
  RestoreOptions restore;
  bool has_model_option = false;
  bool has_weight_bits_option = false;
};

struct LocalNode {
  std::string id;
  std::string url;
  fs::path data_directory;
  std::vector<std::string> command;
  pid_t process_id = 0;  // 0 once it has exited.
};

// Returns a loopback address whose port stays bound until this process exits, so that no other
// program or outgoing connection takes it while a node starts or is stopped. The node can still
// listen there, because both sockets have SO_REUSEADDR and this one never listens.
Result<std::string> ReserveAddress() {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  const int is_reusable = 1;
  if (descriptor < 0 || bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_reusable, sizeof(is_reusable)) != 0 ||
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot reserve a port: {}", std::strerror(errno));
  }
  return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

std::string FormatNodeId(int index) { return fmt::format("node{}", index); }

// By node ID. The state of a node that has never started is empty.
Result<std::map<std::string, wire::NodeState>> ReadNodeStates(const UpOptions& options) {
  std::map<std::string, wire::NodeState> states;
  for (int index = 0; index < options.node_count; ++index) {
    const std::string id = FormatNodeId(index);
    SEQSPLIT_ASSIGN_OR_RETURN(states[id], ReadNodeState(options.data_directory / id));
  }
  return states;
}

// A node that is added after a removal needs the secret that replaced the first one.
Result<fs::path> PrepareSecretFile(const fs::path& directory, const std::string& id,
                                   const std::map<std::string, wire::NodeState>& states) {
  const fs::path own_path = directory / id / "secret";
  const wire::NodeState& latest_state = std::ranges::max_element(states, {}, [](const auto& entry) {
                                          return entry.second.removals_size();
                                        })->second;
  if (states.at(id).member_keys().keys().empty() && latest_state.removals_size() > 0) {
    SEQSPLIT_RETURN_IF_ERROR(CreatePrivateDirectory(directory / id));
    SEQSPLIT_RETURN_IF_ERROR(
        WriteFileAtomically(own_path, BuildPeerTrust("", latest_state).secrets.back() + "\n"));
  }
  return fs::exists(own_path) ? own_path : directory / "secret";
}

// Leaves out the nodes that were removed from the cluster.
Result<std::vector<LocalNode>> DescribeNodes(const UpOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto states, ReadNodeStates(options));
  const auto is_removed = [&](const std::string& id) {
    return std::ranges::any_of(std::views::values(states), [&](const wire::NodeState& state) {
      return state.removals().contains(id);
    });
  };
  const auto changed_state = std::ranges::find_if(states, [&](const auto& entry) {
    return !is_removed(entry.first) && !entry.second.model().change_id().empty();
  });
  const bool has_changed_model = changed_state != states.end();
  if (has_changed_model && changed_state->second.model().name() != options.model.name) {
    fmt::print(stderr, "`seqsplit set-model` chose {}, which takes precedence over --model {}.\n",
               changed_state->second.model().name(), options.model.name);
  }
  std::vector<std::string> http_addresses(options.node_count);
  std::vector<std::string> peer_addresses(options.node_count);
  for (int index = 0; index < options.node_count; ++index) {
    SEQSPLIT_ASSIGN_OR_RETURN(peer_addresses[index], ReserveAddress());
    SEQSPLIT_ASSIGN_OR_RETURN(
        http_addresses[index],
        options.port == 0 ? ReserveAddress() : fmt::format("127.0.0.1:{}", options.port + index));
  }
  std::vector<LocalNode> nodes;
  for (int index = 0; index < options.node_count; ++index) {
    const std::string id = FormatNodeId(index);
    if (is_removed(id)) {
      fmt::print(stderr, "{} was removed from the cluster, and is not started.\n", id);
      continue;
    }
    LocalNode node{id, "http://" + http_addresses[index], options.data_directory / id};
    node.command = {fs::read_symlink("/proc/self/exe"), "serve"};
    const auto add_option = [&](const char* name, const auto& value) {
      node.command.insert(node.command.end(), {name, fmt::to_string(value)});
    };
    add_option("--node-id", id);
    add_option("--machine-id", id);
    add_option("--data-dir", node.data_directory.string());
    add_option("--http-listen", http_addresses[index]);
    add_option("--peer-listen", peer_addresses[index]);
    for (int offset = 1; offset < std::min(options.node_count, 4); ++offset) {
      add_option("--seed", peer_addresses[(index + offset) % options.node_count]);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const fs::path secret_file,
                              PrepareSecretFile(options.data_directory, id, states));
    add_option("--secret-file", secret_file.string());
    add_option("--initial-api-key-file", (options.data_directory / "admin.key").string());
    // A node loads a changed --model instead of the cluster's. Without one, it copies the
    // cluster's.
    const std::string& model =
        has_changed_model ? states.at(id).configured_model() : options.model.name;
    if (!model.empty()) add_option("--model", model);
    add_option("--weight-bits", options.model.weight_bit_count);
    add_option("--threads", options.model.thread_count);
    add_option("--memory-budget-mb", options.memory_budget_mb / options.node_count);
    std::ranges::copy(options.serve_arguments, std::back_inserter(node.command));
    nodes.push_back(std::move(node));
  }
  return nodes;
}

Result<pid_t> StartProcess(std::vector<std::string> command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& text) { return text.data(); });
  const pid_t process_id = fork();
  if (process_id < 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot start a node: {}", std::strerror(errno));
  }
  if (process_id > 0) return process_id;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  std::signal(SIGINT, SIG_DFL);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execv(arguments[0], arguments.data());
  _exit(127);
}

bool IsNodeReady(const LocalNode& node, const std::string& api_key, int node_count) {
  const ClusterEndpoints endpoints{{node.url}, api_key};
  constexpr std::chrono::seconds kTimeout(2);
  const bool is_healthy =
      RequestJson(endpoints, {.path = "/health", .timeout = kTimeout}).has_value();
  const Result<json> status = RequestJson(endpoints, {.path = "/v1/cluster", .timeout = kTimeout});
  // The first admin key can have been rotated or revoked.
  if (!status) return is_healthy && status.error().code == ErrorCode::kUnauthenticated;
  const json peers = status->value("nodes", json::array());
  const bool is_drained = std::ranges::any_of(peers, [&](const json& peer) {
    return peer.value("id", "") == node.id && peer.value("is_draining", false);
  });
  if (!is_healthy && !is_drained) return false;
  return std::ranges::count_if(peers, [](const json& peer) {
           return peer.value("is_reachable", false);
         }) >= node_count;
}

// Writes the settings whose options differ from those of the previous start. So a new option takes
// effect, and a repeated one does not undo `seqsplit settings`.
Status ApplyChangedSettings(const UpOptions& options, const ClusterEndpoints& endpoints) {
  const fs::path path = options.data_directory / "options.json";
  const json previous_values =
      json::parse(ReadFile(path).value_or("{}"), nullptr, /*allow_exceptions=*/false);
  SEQSPLIT_ASSIGN_OR_RETURN(const json values, ParseSettingTexts(options.setting_texts));
  json changes;
  for (const auto& [key, value] : values.items()) {
    if (!previous_values.contains(key) || previous_values[key] != value) changes[key] = value;
  }
  if (!changes.empty()) {
    SEQSPLIT_RETURN_IF_ERROR(RequestJson(endpoints, {"POST", "/v1/admin/settings", changes}));
  }
  return WriteFileAtomically(path, values.dump());
}

// One host can be too slow for the default deadline, and the example programs send none.
Status AllowWholeDocuments(const ClusterEndpoints& endpoints) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json key, RequestJson(endpoints, {.path = "/v1/me"}));
  const json body = {{"whole_document_deadline_ms", kWholeDocumentDeadlineMs}};
  SEQSPLIT_RETURN_IF_ERROR(
      RequestJson(endpoints, {"POST", "/v1/admin/keys/" + key.value("id", ""), body}));
  return {};
}

Status WriteClusterFile(const fs::path& path, const std::string& api_key,
                        const std::vector<LocalNode>& nodes) {
  json cluster = {{"api_key", api_key}};
  for (const LocalNode& node : nodes) {
    cluster["nodes"].push_back({{"id", node.id},
                                {"url", node.url},
                                {"pid", node.process_id},
                                {"data_dir", node.data_directory.string()},
                                {"command", node.command}});
  }
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, cluster.dump(2) + "\n"));
  fmt::print("Ready at {}. The API key and all nodes are in {}.\n", nodes.front().url,
             path.string());
  std::fflush(stdout);
  return {};
}

std::string DescribeExit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("on signal {} ({})", WTERMSIG(wait_status),
                                                strsignal(WTERMSIG(wait_status)))
                                  : fmt::format("with status {}", WEXITSTATUS(wait_status));
}

// Returns once one of `signals` other than SIGCHLD arrives, or fails if the start does.
Status SuperviseNodes(std::vector<LocalNode>& nodes, const sigset_t& signals,
                      const std::string& api_key, const std::function<Status()>& on_ready) {
  for (bool is_ready = false;;) {
    const timespec timeout = is_ready ? timespec{3600, 0} : timespec{0, 50'000'000};
    const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number > 0 && signal_number != SIGCHLD) {
      fmt::print(stderr, "Stopping the nodes on SIG{}.\n", sigabbrev_np(signal_number));
      return {};
    }
    for (LocalNode& node : nodes) {
      int wait_status = 0;
      if (node.process_id == 0 || waitpid(node.process_id, &wait_status, WNOHANG) <= 0) continue;
      node.process_id = 0;
      const std::string cause = DescribeExit(wait_status);
      if (!is_ready) {
        return MakeError(ErrorCode::kInternal, "{} exited {} before the cluster was ready", node.id,
                         cause);
      }
      fmt::print(stderr, "{} has exited {} and is not restarted.\n", node.id, cause);
    }
    if (!is_ready && std::ranges::all_of(nodes, [&](const LocalNode& node) {
          return IsNodeReady(node, api_key, nodes.size());
        })) {
      SEQSPLIT_RETURN_IF_ERROR(on_ready());
      is_ready = true;
    }
  }
}

void StopNodes(const std::vector<LocalNode>& nodes) {
  for (const LocalNode& node : nodes) {
    if (node.process_id == 0) continue;
    kill(node.process_id, SIGINT);
    kill(node.process_id, SIGCONT);
  }
  for (const LocalNode& node : nodes) {
    if (node.process_id != 0) waitpid(node.process_id, nullptr, 0);
  }
}

// Returns an empty object unless `--restore` created the cluster.
json ReadRestoreFile(const UpOptions& options) {
  const json description =
      json::parse(ReadFile(options.data_directory / kRestoreFileName).value_or(""), nullptr,
                  /*allow_exceptions=*/false);
  return description.is_object() ? description : json::object();
}

// Creates the first node's store, unless an earlier start has done so from the same inputs. The
// file kRestoreFileName identifies those, and names their model.
Status RestoreCluster(UpOptions options) {
  ClusterRestore restore(options.restore, options.data_directory);
  const fs::path path = options.data_directory / kRestoreFileName;
  json description = ReadRestoreFile(options);
  const std::string input_versions = DescribeInputVersions(options.restore);
  if (description.value("inputs", "") == input_versions &&
      CheckNoInterruptedRestore(options.data_directory)) {
    fmt::print(stderr, "{} has already been restored from these inputs.\n",
               options.data_directory.string());
    return {};
  }
  SEQSPLIT_RETURN_IF_ERROR(restore.PrepareDestination(/*config_file=*/{}));
  SEQSPLIT_RETURN_IF_ERROR(restore.ReadInputs());
  if (const SourceDescription* source = restore.FindModelSource();
      source != nullptr && !options.has_model_option) {
    SEQSPLIT_RETURN_IF_ERROR(CheckRestoredModelExists(*source));
    options.model.name = source->model_name;
    if (!options.has_weight_bits_option) options.model.weight_bit_count = source->weight_bit_count;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape,
                            ReadModelShape(options.model.name, options.model.GetLoadOptions()));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string api_key,
      LoadOrGenerateCredential(options.data_directory / "admin.key", GenerateApiKey));
  const std::string id = FormatNodeId(0);
  SEQSPLIT_RETURN_IF_ERROR(CreatePrivateDirectory(options.data_directory / id));
  SEQSPLIT_RETURN_IF_ERROR(restore.RestoreAuthority(options.data_directory / id));
  SEQSPLIT_RETURN_IF_ERROR(restore.RestoreStore({id, id, api_key}, options.setting_texts, shape,
                                                options.data_directory / id));
  description = {{"inputs", input_versions},
                 {"model", options.model.name},
                 {"weight_bits", options.model.weight_bit_count}};
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(path, description.dump()));
  restore.PrintOutcome();
  return restore.FinishRestore();
}

Status RunCluster(UpOptions options) {
  options.data_directory = fs::absolute(options.data_directory).lexically_normal();
  if (fs::exists(options.model.name)) options.model.name = fs::absolute(options.model.name);
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryLock lock,
                            DirectoryLock::Acquire(options.data_directory));
  const fs::path cluster_file = options.data_directory / "cluster.json";
  SEQSPLIT_RETURN_IF_ERROR(options.restore.paths.empty()
                               ? CheckNoInterruptedRestore(options.data_directory)
                               : RestoreCluster(options));
  if (const json restored = ReadRestoreFile(options); !options.has_model_option) {
    options.model.name = restored.value("model", options.model.name);
    if (!options.has_weight_bits_option)
      options.model.weight_bit_count =
          restored.value("weight_bits", options.model.weight_bit_count);
  }
  fs::remove(cluster_file);
  SEQSPLIT_RETURN_IF_ERROR(
      LoadOrGenerateCredential(options.data_directory / "secret", GenerateClusterSecret));
  const auto has_store = [](const fs::path& path) { return fs::exists(path / "records.db"); };
  const bool is_new_cluster =
      std::ranges::none_of(fs::directory_iterator(options.data_directory), has_store);
  const fs::path key_path = options.data_directory / "admin.key";
  // No node adds a key that an earlier cluster in this directory has revoked.
  if (is_new_cluster &&
      FindRevocationMarker(key_path, HashApiKey(ReadCredentialFile(key_path).value_or(""))))
    fs::remove(key_path);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string api_key,
                            LoadOrGenerateCredential(key_path, GenerateApiKey));
  // One download, with one progress bar, serves all nodes.
  SEQSPLIT_RETURN_IF_ERROR(ReadModelShape(options.model.name, options.model.GetLoadOptions()));
  if (options.memory_budget_mb == 0) options.memory_budget_mb = ReadMemoryLimitBytes() / 2 >> 20;
  fmt::print(stderr,
             "Starting {} nodes of {} threads. Each counts as a machine of its own, so the two "
             "copies of a token are on this one host.\n",
             options.node_count, options.model.thread_count);

  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, number);
  // A blocked signal is delivered even if it is ignored, as SIGHUP is under nohup.
  if (!IsSignalIgnored(SIGHUP)) sigaddset(&signals, SIGHUP);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<LocalNode> nodes, DescribeNodes(options));
  if (is_new_cluster) {
    const LocalNode& founder = nodes.front();
    SEQSPLIT_RETURN_IF_ERROR(CreateCluster(founder.data_directory, founder.id, founder.id));
  }
  for (LocalNode& node : nodes) {
    SEQSPLIT_ASSIGN_OR_RETURN(node.process_id, StartProcess(node.command));
  }
  Status status = SuperviseNodes(nodes, signals, api_key, [&]() -> Status {
    const ClusterEndpoints endpoints{{nodes.front().url}, api_key};
    if (const Result<json> holder = RequestJson(endpoints, {.path = "/v1/me"});
        !holder && holder.error().code == ErrorCode::kUnauthenticated) {
      fmt::print(stderr, "The key in {} is revoked. Put a current admin key there, and restart.\n",
                 key_path.string());
    }
    SEQSPLIT_RETURN_IF_ERROR(ApplyChangedSettings(options, endpoints));
    if (is_new_cluster && !options.setting_texts.contains("deadline_ms"))
      SEQSPLIT_RETURN_IF_ERROR(AllowWholeDocuments(endpoints));
    return WriteClusterFile(cluster_file, api_key, nodes);
  });
  StopNodes(nodes);
  return status;
}

CommandAction DefineUp(CLI::App& parser) {
  const auto options = std::make_shared<UpOptions>();
  options->model.AddOptions(parser);
  parser.get_option("--threads")
      ->description("Compute threads of each node")
      ->default_str("cores / nodes");
  parser.add_option("--nodes", options->node_count, "Node processes; tokens need two copies")
      ->check(CLI::Range(2, 256))
      ->capture_default_str();
  parser.add_option("--data-dir", options->data_directory, "Directory of all nodes' data")
      ->capture_default_str();
  parser.add_option("--port", options->port, "HTTP port of the first node; 0 selects free ports")
      ->check(CLI::Range(0, 65000))
      ->capture_default_str();
  parser
      .add_option("--memory-budget-mb", options->memory_budget_mb,
                  "MiB for keys and values, shared by the nodes; default: half of the memory")
      ->check(CLI::Range(256, 1 << 30));
  options->restore.AddOptions(parser, "--restore");
  const size_t own_option_count = parser.get_options().size();
  AddSettingOptions(parser, options->setting_texts);
  for (const char* name :
       {"--balancing", "--context-disk-mb", "--draft-model", "--encoder", "--log-level"}) {
    parser.add_option(name)->description("As for `seqsplit serve`");
  }
  return [options, &parser, own_option_count] {
    for (const CLI::Option* option : parser.get_options() | std::views::drop(own_option_count)) {
      if (option->count() == 0) continue;
      options->serve_arguments.push_back(option->get_name());
      if (option->get_expected_max() == 0) continue;
      options->serve_arguments.push_back(option->get_name() == "--calibration-file"
                                             ? options->setting_texts.at("calibration")
                                             : option->results().front());
    }
    if (parser.count("--threads") == 0) {
      options->model.thread_count = std::max(1, CountAvailableProcessors() / options->node_count);
    }
    options->has_model_option = parser.count("--model") > 0;
    options->has_weight_bits_option = parser.count("--weight-bits") > 0;
    return RunCluster(*options);
  };
}

const CommandRegistration kUpCommand({"up", "Run a whole cluster on this host", DefineUp});

}  // namespace
}  // namespace seqsplit
