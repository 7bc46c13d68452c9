#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <set>

#include "api/api_key.h"
#include "base/file.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/model_options.h"
#include "cli/node_options.h"
#include "node/administration.h"
#include "node/host_resources.h"
#include "node/state_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
constexpr int kFirstSparePort = 20000;
constexpr int kLastSparePort = 32000;

struct UpOptions {
  ModelOptions model;
  int node_count = 3;
  fs::path data_directory = "seqsplit-data";
  int port = kDefaultHttpPort;
  int64_t memory_budget_mb = 0;
  std::vector<std::string> serve_arguments;
};

struct LocalNode {
  std::string id;
  std::string url;
  fs::path data_directory;
  std::vector<std::string> command;
  pid_t process_id = 0;  // 0 once it has exited.
};

bool IsPortFree(int port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const bool is_free =
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

// Returns a free port that is not in `used_ports`, and adds it there.
int ReserveSparePort(std::set<int>& used_ports) {
  std::random_device random;
  while (true) {
    const int port = std::uniform_int_distribution(kFirstSparePort, kLastSparePort)(random);
    if (IsPortFree(port) && used_ports.insert(port).second) return port;
  }
}

std::vector<LocalNode> DescribeNodes(const UpOptions& options) {
  std::set<int> used_ports;
  std::vector<std::string> http_addresses;
  std::vector<std::string> peer_addresses;
  for (int index = 0; index < options.node_count; ++index) {
    const int port = options.port == 0 ? ReserveSparePort(used_ports) : options.port + index;
    used_ports.insert(port);
    http_addresses.push_back(fmt::format("127.0.0.1:{}", port));
  }
  while (std::ssize(peer_addresses) < options.node_count) {
    peer_addresses.push_back(fmt::format("127.0.0.1:{}", ReserveSparePort(used_ports)));
  }
  std::vector<LocalNode> nodes;
  for (int index = 0; index < options.node_count; ++index) {
    const std::string id = fmt::format("node{}", index);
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
    add_option("--secret-file", (options.data_directory / "secret").string());
    add_option("--initial-api-key-file", (options.data_directory / "admin.key").string());
    add_option("--model", options.model.name);
    add_option("--weight-bits", options.model.weight_bit_count);
    add_option("--threads", options.model.thread_count);
    add_option("--memory-budget-mb", options.memory_budget_mb / options.node_count);
    std::ranges::copy(options.serve_arguments, std::back_inserter(node.command));
    nodes.push_back(std::move(node));
  }
  return nodes;
}

// Returns 0 if no process could be created.
pid_t StartProcess(std::vector<std::string> command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& text) { return text.data(); });
  const pid_t process_id = fork();
  if (process_id != 0) return std::max(process_id, 0);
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
  if (!RequestJson(endpoints, {.path = "/health", .timeout = kTimeout})) return false;
  const Result<json> status = RequestJson(endpoints, {.path = "/v1/cluster", .timeout = kTimeout});
  return status &&
         std::ranges::count_if(status->value("nodes", json::array()), [](const json& peer) {
           return peer.value("is_reachable", false);
         }) >= node_count;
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

// Returns once one of `signals` other than SIGCHLD arrives, or fails if the start does.
Status SuperviseNodes(std::vector<LocalNode>& nodes, const sigset_t& signals,
                      const fs::path& cluster_file, const std::string& api_key) {
  for (bool is_ready = false;;) {
    const timespec timeout = is_ready ? timespec{3600, 0} : timespec{0, 50'000'000};
    const int signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number > 0 && signal_number != SIGCHLD) return {};
    for (LocalNode& node : nodes) {
      if (node.process_id != 0 && waitpid(node.process_id, nullptr, WNOHANG) > 0) {
        node.process_id = 0;
        if (is_ready) fmt::print(stderr, "{} has exited and is not restarted.\n", node.id);
      }
      if (node.process_id == 0 && !is_ready) {
        return MakeError(ErrorCode::kInternal, "{} exited before the cluster was ready", node.id);
      }
    }
    if (!is_ready && std::ranges::all_of(nodes, [&](const LocalNode& node) {
          return IsNodeReady(node, api_key, nodes.size());
        })) {
      SEQSPLIT_RETURN_IF_ERROR(WriteClusterFile(cluster_file, api_key, nodes));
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

Status RunCluster(UpOptions options) {
  options.data_directory = fs::absolute(options.data_directory).lexically_normal();
  if (fs::exists(options.model.name)) options.model.name = fs::absolute(options.model.name);
  SEQSPLIT_ASSIGN_OR_RETURN(const DirectoryLock lock,
                            DirectoryLock::Acquire(options.data_directory));
  const fs::path cluster_file = options.data_directory / "cluster.json";
  fs::remove(cluster_file);
  SEQSPLIT_RETURN_IF_ERROR(
      LoadOrGenerateCredential(options.data_directory / "secret", GenerateClusterSecret));
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::string api_key,
      LoadOrGenerateCredential(options.data_directory / "admin.key", GenerateApiKey));
  // One download, with one progress bar, serves all nodes.
  SEQSPLIT_RETURN_IF_ERROR(ReadModelShape(options.model.name, options.model.GetLoadOptions()));
  if (options.memory_budget_mb == 0) options.memory_budget_mb = ReadMemoryLimitBytes() / 2 >> 20;
  fmt::print(stderr,
             "Starting {} nodes of {} threads. Each counts as a machine of its own, so the two "
             "copies of a token are on this one host.\n",
             options.node_count, options.model.thread_count);

  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::vector<LocalNode> nodes = DescribeNodes(options);
  for (LocalNode& node : nodes) node.process_id = StartProcess(node.command);
  Status status = SuperviseNodes(nodes, signals, cluster_file, api_key);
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
  for (const char* name : {"--deadline-ms", "--accuracy-floor", "--calibration-file",
                           "--retention-days", "--balancing", "--log-level"}) {
    const auto forward = [options, name](const std::string& value) {
      const bool is_path = std::string_view(name).ends_with("-file");
      options->serve_arguments.insert(options->serve_arguments.end(),
                                      {name, is_path ? fs::absolute(value).string() : value});
    };
    parser.add_option_function<std::string>(name, forward, "As for `seqsplit serve`");
  }
  parser.add_flag_callback(
      "--borrow-calibration",
      [options] { options->serve_arguments.emplace_back("--borrow-calibration"); },
      "As for `seqsplit serve`");
  return [options, &parser] {
    if (parser.count("--threads") == 0) {
      options->model.thread_count = std::max(1, CountAvailableProcessors() / options->node_count);
    }
    return RunCluster(*options);
  };
}

const CommandRegistration kUp({"up", "Run a whole cluster on this host", DefineUp});

}  // namespace
}  // namespace seqsplit
