#include "simulator/scenarios/scenario.h"

#include <random>
#include <sstream>
#include <stdexcept>

#include "cluster/planner/node_capacity.h"
#include "simulator/fake_model.h"
#include "simulator/recovery_checker.h"
#include "simulator/scenarios/scripted_clients.h"
#include "simulator/scenarios/trial_processes.h"
#include "simulator/simulated_survey.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartUpTime = 3s;
constexpr Duration kMeasurementDelay = 1s;
constexpr Duration kRetryDelay = 500ms;

struct Command {
  explicit Command(const std::string& line) {
    std::istringstream words(line);
    words >> verb >> name;
    for (std::string key; std::getline(words >> std::ws, key, '=');) words >> options[key];
  }

  std::string GetText(const std::string& key, const std::string& default_value = {}) const {
    return options.contains(key) ? options.at(key) : default_value;
  }
  double GetNumber(const std::string& key, double default_value) const {
    return options.contains(key) ? std::stod(options.at(key)) : default_value;
  }
  int GetInteger(const std::string& key, int default_value) const {
    return static_cast<int>(GetNumber(key, default_value));
  }

  std::string verb;
  std::string name;
  std::map<std::string, std::string> options;
};

ClusterProfile BuildProfile(const Command& command) {
  ClusterProfile profile =
      command.name == "firm"
          ? BuildFirmProfile(command.GetInteger("machines", 5), command.GetInteger("lent", 64),
                             command.GetNumber("uplink_mbit", 1000) * 1e6)
          : BuildOfficeProfile(command.GetInteger("machines", 6));
  if (command.GetInteger("shares_channel", 0) != 0) ShareOfficeChannel(profile);
  if (const std::string zones = command.GetText("zones"); !zones.empty()) {
    for (auto& node : profile.nodes)
      node.hardware.topology.source =
          zones == "ignored" ? ZoneSource::kMeasured : ZoneSource::kConfigured;
  }
  if (command.GetInteger("has_measured_costs", 0) != 0) ApplyMeasuredCosts(profile);
  profile.costs.attention_time_factor =
      command.GetNumber("attention_factor", profile.costs.attention_time_factor);
  profile.keeps_spares = command.GetInteger("keeps_spares", 1) != 0;
  if (command.GetInteger("is_compressed", 0) != 0) profile.model_hash = kCompressedLargeModelHash;
  if (command.GetInteger("has_coarse_summary", 0) != 0) profile.model_hash = kCoarseLargeModelHash;
  if (const int64_t megabyte_count = command.GetInteger("memory_mb", 0); megabyte_count > 0) {
    for (auto& node : profile.nodes) node.hardware.memory_budget_bytes = megabyte_count << 20;
  }
  if (profile.workers.empty()) {
    profile.workers.emplace_back(profile.nodes.back()).hardware.machine_id = "laptop";
    profile.starts_workers = false;
  }
  return profile;
}

// The shares are those of the 8B model's selection steps.
const std::string kStoredContextKey = std::string(kStoredContextKeyPrefix) + "document";

std::vector<PromptVariant> ListPassageVariants(int token_count) {
  std::vector<PromptVariant> variants;
  for (const int percent : {25, 12, 8}) {
    const int half_count = token_count * percent / 200;
    variants.push_back({.kept_ranges = {{0, half_count}, {token_count - half_count, token_count}},
                        .gap_tokens = {7},
                        .selection_step = std::string(kFakeSelectionStep)});
  }
  return variants;
}

class ScenarioRunner {
 public:
  ScenarioRunner(Environment& environment, const Command& command)
      : environment_(environment),
        arrival_random_(std::mt19937_64(environment.GetSeed())()),
        cluster_(environment, BuildProfile(command)) {
    cluster_.GetNetwork().AddSendObserver([this](int sender, int receiver, const auto& message) {
      trace_.AddMessage(GetNodeId(sender), GetNodeId(receiver), message);
    });
    environment_.RunFor(kStartUpTime);
  }

  std::vector<std::string> RunCommand(const Command& command) {
    const std::string& verb = command.verb;
    if (verb == "expect" || verb == "report") return FormatMetrics(command);
    if (verb == "memory") return FormatMemory();
    if (verb == "zones") return FormatZones();
    if (verb == "request" || verb == "prefill") {
      trace_.TracePrincipal(command.GetText("principal", command.name));
      StartClient(command, FindNode(command.GetText("gateway", "n0")));
    } else if (verb == "traffic") {
      ScheduleTraffic(command);
    } else if (verb == "sleep") {
      ScheduleSleep(command);
    } else if (verb == "close") {
      clients_.CloseClient(command.name);
    } else if (verb == "resume") {
      clients_.ResumeClient(command.name, FindNode(command.GetText("gateway", "n0")));
    } else if (verb == "wait") {
      environment_.RunFor(ConvertToDuration(std::stod(command.name)));
    } else if (verb == "await") {
      AwaitEvent(command);
    } else if (verb == "reset_metrics") {
      clients_.ResetMetrics();
    } else if (verb == "trial") {
      arrival_random_.seed(command.GetInteger("arrival_seed", 0));
      if (command.GetInteger("is_verbose", 0) != 0) environment_.EnableLog();
    } else if (verb == "partition") {
      SplitNetwork(FindNodes(command.name));
    } else if (verb == "fail_over") {
      clients_.LeaveGateways(FindNodes(command.name));
    } else if (verb == "alias") {
      SetAlias(command);
    } else if (verb == "start" && command.name == "laptop") {
      cluster_.GetWorkers().front().Start();
    } else if (verb == "drain" && command.name == "laptop") {
      cluster_.GetWorkers().front().PostInput(MembershipInput(DrainRequested{}));
    } else {
      ChangeNode(command, FindNode(command.name));
    }
    return trace_.TakeLines();
  }

 private:
  int FindNode(const std::string& name) const {
    for (int index = 0; index < cluster_.CountNodes(); ++index) {
      if (GetNodeId(index) == trace_.ResolveAlias(name)) return index;
    }
    throw std::invalid_argument("unknown node " + name);
  }

  std::set<int> FindNodes(const std::string& comma_separated_names) const {
    std::set<int> indexes;
    std::istringstream names(comma_separated_names);
    for (std::string name; std::getline(names, name, ',');) indexes.insert(FindNode(name));
    return indexes;
  }

  void StartClient(const Command& command, int gateway, int question_index = 0) {
    const std::string name =
        question_index == 0 ? command.name : fmt::format("{}_{}", command.name, question_index);
    GenerateCall call{.deadline = ConvertToDuration(command.GetNumber("deadline_s", 4))};
    call.elapsed = ConvertToDuration(command.GetNumber("elapsed_s", 0));
    call.is_flex = command.GetInteger("is_flex", 0) != 0;
    wire::ResponseHeader& header = call.header;
    header.set_principal(command.GetText("principal", command.name));
    header.set_cache_scope(command.GetText("group"));
    std::vector<TokenId> tokens(command.GetInteger("tokens", 1600), 1);
    if (command.verb == "prefill") {
      PrefillCall prefill{tokens, header.principal()};
      if (command.GetInteger("is_stored", 0) != 0) prefill.context_tags = {kStoredContextKey};
      return clients_.StartClient(command.name, gateway, std::move(prefill));
    }
    tokens.resize(tokens.size() + command.GetInteger("question", 0), 2 + question_index);
    header.mutable_prompt_tokens()->Assign(tokens.begin(), tokens.end());
    if (command.GetInteger("selects_passages", 0) != 0)
      call.prompt_variants = ListPassageVariants(header.prompt_tokens_size());
    header.set_idempotency_key(command.GetText("key"));
    header.set_nonce(name);
    header.set_is_temporary(command.GetInteger("store", 1) == 0);
    header.set_created_unix_ms(cluster_.GetUnixMs(0));
    header.mutable_sampling()->set_top_p(1);
    header.mutable_sampling()->set_min_tokens(command.GetInteger("answer", 100));
    header.mutable_sampling()->set_max_tokens(
        command.GetInteger("answer_limit", header.sampling().min_tokens()));
    clients_.StartClient(name, gateway, std::move(call));
    if (question_index + 1 == command.GetInteger("questions", 1)) return;
    clients_.SetEndHandler(name, [=, this] {
      environment_.Schedule(clients_.GetClient(name).error_code ? kRetryDelay : kTickInterval,
                            [=, this] { StartClient(command, gateway, question_index + 1); });
    });
  }

  void ScheduleTraffic(const Command& command) {
    double delay_seconds = 0;
    for (int index = 0; index < command.GetInteger("count", 1); ++index) {
      Command request = command;
      request.name += std::to_string(index);
      environment_.Schedule(ConvertToDuration(delay_seconds),
                            [=, this] { StartClient(request, index); });
      const double exponential_draw =
          -std::log((static_cast<double>(arrival_random_()) + 1) * 0x1p-64);
      delay_seconds += command.GetNumber("interval_s", 0) *
                       (command.GetInteger("is_random", 0) != 0 ? exponential_draw : 1);
    }
  }

  void AwaitEvent(const Command& command) {
    const ScriptedClients::Client& client = clients_.GetClient(command.name);
    const std::string event = command.GetText("event");
    const int token_count = client.token_count;
    const Duration end_time =
        environment_.GetTime() + ConvertToDuration(command.GetNumber("timeout_s", 60));
    while (!client.has_ended && !environment_.GetViolation()) {
      if (event == "token" && client.token_count > token_count) return;
      if (event == "standby" && !trace_.GetRoles(client.principal).ready_standby.empty()) return;
      if (environment_.GetTime() >= end_time) return trace_.AddLine(client.principal, "TIMEOUT");
      environment_.RunFor(kTickInterval);
    }
  }

  void SetAlias(const Command& command) {
    const auto& roles = trace_.GetRoles(clients_.GetClient(command.GetText("client")).principal);
    std::map<std::string, NodeId> nodes = {{"owner", roles.owner},
                                           {"standby", roles.ready_standby}};
    for (int index = 0; const auto& [position, node] : roles.task_nodes)
      nodes[std::to_string(index++)] = node;
    trace_.SetAlias(nodes.at(command.GetText("role")), command.name);
  }

  void ChangeNode(const Command& command, int index) {
    const auto post_measurement = [&](const MembershipInput& input) {
      if (command.GetInteger("is_measured", 1) == 0) return;
      environment_.Schedule(kMeasurementDelay, [=, this] { cluster_.PostInput(index, input); });
    };
    if (command.verb == "crash") {
      cluster_.Crash(index, /*is_silent=*/true);
    } else if (command.verb == "start") {
      cluster_.Start(index);
    } else if (command.verb == "drain") {
      cluster_.PostInput(index, MembershipInput(DrainRequested{}));
      ExitWhenIdle(index);
    } else if (command.verb == "isolate" || command.verb == "reconnect") {
      const auto change_link = command.verb == "isolate" ? &Network::Block : &Network::Unblock;
      for (int peer = 0; peer < cluster_.CountNodes(); ++peer) {
        if (peer == index) continue;
        (cluster_.GetNetwork().*change_link)(index, peer);
        (cluster_.GetNetwork().*change_link)(peer, index);
      }
    } else if (command.verb == "cpu") {
      const double share = command.GetNumber("share", 1);
      cluster_.GetNode(index).executor->SetCpuShare(share);
      post_measurement(CpuShareMeasured{share});
    } else if (command.verb == "steal") {
      cluster_.GetNode(index).executor->SetStealTime(command.GetInteger("percent", 0),
                                                     command.GetNumber("share", 1));
    } else if (command.verb == "link") {
      const double rate = command.GetNumber("mbit", 900) * 1e6;
      cluster_.GetNetwork().SetLink(index,
                                    {rate, cluster_.GetNode(index).ordinary_link.max_jitter});
      post_measurement(LinkRatesMeasured{rate, rate});
    } else if (command.verb == "slow_disk") {
      cluster_.GetNode(index).disk->SetSlow(true);
    } else if (command.verb == "offer_context") {
      cluster_.StartCall(index, SelectStoredContextsCall{std::set{kStoredContextKey}},
                         [](const auto&) {});
    } else if (command.verb == "corrupt") {
      CorruptTokens(GetNodeId(index));
    } else {
      throw std::invalid_argument("unknown command " + command.verb);
    }
  }

  void SplitNetwork(const std::set<int>& side) {
    for (const int index : side) {
      for (int peer = 0; peer < cluster_.CountNodes(); ++peer) {
        if (side.contains(peer)) continue;
        cluster_.GetNetwork().Block(index, peer);
        cluster_.GetNetwork().Block(peer, index);
      }
    }
  }

  void ExitWhenIdle(int index) {
    environment_.Schedule(300ms, [=, this] {
      cluster_.GetNode(index).core->IsIdle() ? cluster_.Crash(index, /*is_silent=*/false)
                                             : ExitWhenIdle(index);
    });
  }

  void ScheduleSleep(const Command& command) {
    const auto suspend_worker = [this, duration =
                                           ConvertToDuration(command.GetNumber("duration_s", 30))] {
      std::vector<SimulatedWorker*> workers;
      for (SimulatedWorker& worker : cluster_.GetWorkers()) {
        if (worker.IsActive()) workers.push_back(&worker);
      }
      if (workers.empty()) return;
      SimulatedWorker* worker = environment_.DrawElement(workers);
      worker->Suspend();
      environment_.Schedule(duration, [worker] { worker->Resume(); });
    };
    for (int index = 0; index < command.GetInteger("count", 1); ++index)
      environment_.Schedule(ConvertToDuration(index * command.GetNumber("interval_s", 5)),
                            suspend_worker);
  }

  std::vector<std::string> FormatZones() const {
    std::map<std::string, std::string> members;
    for (const auto& [id, node] :
         cluster_.GetNode(cluster_.ListRunningNodes().at(0)).core->GetComputeView().nodes) {
      if (node.topology.source == ZoneSource::kUnknown) members["unknown"] += " " + id;
      for (const Zone& zone : {node.topology.channel, node.topology.site})
        members[zone.name] += " " + id;
    }
    std::vector<std::string> lines;
    for (const auto& [name, nodes] : members) {
      if (!name.empty()) lines.push_back(fmt::format("{}:{}", name, nodes));
    }
    return lines;
  }

  void CorruptTokens(const NodeId& node) {
    clients_.DisableChecker();
    for (const int index : cluster_.ListRunningNodes())
      cluster_.GetNode(index).executor->AllowFailures();
    cluster_.SetMessageFilter([node](MessageReceived& message) {
      if (message.sender != node || !message.envelope.session().has_token_delivery()) return;
      for (auto& token :
           *message.envelope.mutable_session()->mutable_token_delivery()->mutable_tokens()) {
        token.set_logits_hash(~token.logits_hash());
      }
    });
  }

  std::vector<std::string> FormatMetrics(const Command& command) const {
    const std::map<std::string, double> metrics = clients_.ComputeMetrics(command.name);
    std::vector<std::string> lines;
    if (command.verb == "report") {
      std::string& line = lines.emplace_back(command.name + ":");
      for (const auto& [name, value] : metrics) line += fmt::format(" {}={:.3g}", name, value);
    }
    for (const auto& [key, bound] : command.options) {
      const double value = metrics.at(key.substr(key.find('_') + 1));
      if (key.starts_with("min_") ? value < std::stod(bound) : value > std::stod(bound)) {
        lines.push_back(fmt::format("FAILED {}: {:.3g}", key, value));
      }
    }
    return lines;
  }

  std::vector<std::string> FormatMemory() const {
    std::vector<std::string> lines;
    for (const int index : cluster_.ListRunningNodes()) {
      const NodeView& node = cluster_.GetNode(index).GetView().nodes.at(GetNodeId(index));
      const SessionMemory& memory = node.session_memory;
      lines.push_back(fmt::format(
          "{}: sessions={} stream_mb={} reserved_mb={} cached_mb={} takeover_mb={} final_mb={}",
          GetNodeId(index), node.generating_session_count, memory.stream_bytes >> 20,
          node.memory_reserved_bytes >> 20, memory.cached_bytes >> 20,
          memory.GetMaxTakeoverBytes() >> 20, memory.final_bytes >> 20));
    }
    return lines;
  }

  Environment& environment_;
  std::mt19937_64 arrival_random_;  // Separate, so that two builds get the same arrivals.
  SimulatedCluster cluster_;
  RecoveryChecker recovery_checker_{environment_, cluster_};
  SimulatedSurvey survey_{environment_, cluster_};
  MessageTrace trace_;
  ScriptedClients clients_{environment_, cluster_, trace_};
};

// The first command of the outermost script creates `runner`.
std::string RunScript(const std::string& script, Environment& environment,
                      std::optional<ScenarioRunner>& runner) {
  TrialProcesses trials;
  std::istringstream lines(script);
  std::string result;
  for (std::string line; !environment.GetViolation() && std::getline(lines, line);) {
    if (line.starts_with(' ')) continue;
    if (line == "fork") {
      std::string trial_script;
      while (std::getline(lines, line) && line != "end") trial_script += line + "\n";
      trials.StartTrial([&] { return RunScript(trial_script, environment, runner); });
      continue;
    }
    result += line + "\n";
    if (line.empty() || line.starts_with('#')) continue;
    environment.Log("{}", line);
    try {
      if (!runner) {
        runner.emplace(environment, Command(line));
        continue;
      }
      for (const std::string& output : runner->RunCommand(Command(line)))
        result += "  " + output + "\n";
    } catch (const std::exception& exception) {
      environment.ReportViolation("exception", "{}", exception.what());
    }
  }
  if (!trials.WaitForTrials()) environment.ReportViolation("trial", "a forked trial has crashed");
  if (environment.GetViolation()) result += "  FAILED " + *environment.GetViolation() + "\n";
  return result;
}

}  // namespace

std::string RunScenario(const std::string& script, uint64_t seed, bool is_verbose) {
  Environment environment(seed, is_verbose);
  environment.SetLatencyInterval(1s);
  std::optional<ScenarioRunner> runner;
  return RunScript(script, environment, runner);
}

}  // namespace seqsplit::simulator
