#include "simulator/scenarios/scripted_clients.h"

#include "cluster/planner/node_capacity.h"

namespace seqsplit::simulator {
namespace {

// A client gives up on a silent node after this time.
constexpr Duration kFailoverDelay = std::chrono::milliseconds(750);

// A gateway refuses an admitted request just before its deadline.
constexpr Duration kRefusalMargin = std::chrono::milliseconds(100);
constexpr double kMaxPredictionError = 0.15;

double FindMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

std::string DescribeError(const Error& error) {
  switch (error.code) {
    case ErrorCode::kBusy:
      return "busy";
    case ErrorCode::kDeadlineUnreachable:
      return "deadline_unreachable";
    case ErrorCode::kLimitExceeded:
      return "limit_exceeded";
    case ErrorCode::kDataCorrupt:
      return "data_corrupt";
    default:
      return error.message;
  }
}

}  // namespace

void ScriptedClients::StartClient(const std::string& name, int gateway, ClientCall call) {
  const auto* generation = std::get_if<GenerateCall>(&call);
  const Duration elapsed_time = generation != nullptr ? generation->elapsed : Duration();
  clients_[name] = {.call = std::move(call), .start_time = environment_.GetTime() - elapsed_time};
  StartCall(name, gateway);
}

void ScriptedClients::CloseClient(const std::string& name) {
  clients_.at(name).has_ended = true;
  cluster_.CloseCall(clients_.at(name).call_id);
}

void ScriptedClients::ResumeClient(const std::string& name, int gateway) {
  clients_.at(name).has_ended = false;
  clients_.at(name).last_token_time = environment_.GetTime();
  StartCall(name, gateway);
}

void ScriptedClients::LeaveGateways(const std::set<int>& gateways) {
  abandoned_gateways_.insert(gateways.begin(), gateways.end());
  for (const auto& [name, client] : clients_) {
    if (client.has_ended || !client.gateway || !gateways.contains(*client.gateway)) continue;
    cluster_.CloseCall(client.call_id);
    StartCall(name, *client.gateway);
  }
}

void ScriptedClients::StartCall(const std::string& name, int gateway) {
  const int storage_node_count = cluster_.CountNodes() - 1;
  gateway %= storage_node_count;
  while (!cluster_.GetNode(gateway).process || abandoned_gateways_.contains(gateway))
    gateway = (gateway + 1) % storage_node_count;
  Client& client = clients_.at(name);
  client.gateway = gateway;
  const ClientCall call =
      client.header ? ResumeCall{client.header->response_id(), client.principal} : client.call;
  CallHistory history = checker_.BeginCall(gateway, call);
  client.principal = history.principal;
  client.call_id =
      cluster_.StartCall(gateway, call, [=, this](const std::optional<ClientEvent>& event) mutable {
        if (!event) {
          clients_.at(name).gateway.reset();
          return environment_.Schedule(kFailoverDelay, [=, this] { StartCall(name, gateway + 1); });
        }
        if (is_checked_) checker_.CheckEvent(history, *event);
        HandleEvent(name, *event);
      });
}

void ScriptedClients::HandleEvent(const std::string& name, const ClientEvent& event) {
  Client& client = clients_.at(name);
  const Duration now = environment_.GetTime();
  client.has_ended = IsFinalEvent(event);
  if (client.has_ended && client.end_handler) client.end_handler();
  if (const auto* opened = std::get_if<StreamOpened>(&event)) {
    client.header = opened->header;
    trace_.AddLine(client.principal, fmt::format("client {} opened", name));
  } else if (const auto* committed = std::get_if<TokensCommitted>(&event)) {
    if (committed->tokens.back().index() < client.token_count) return;
    if (client.token_count == 0) {
      client.first_token_delay = now - client.start_time;
    } else if (now - client.last_token_time > client.longest_pause) {
      client.longest_pause = now - client.last_token_time;
      environment_.Log("client {} of {} paused for {:.2f} s", name, client.header->response_id(),
                       ConvertToSeconds(client.longest_pause));
    }
    client.token_count = committed->tokens.back().index() + 1;
    client.last_token_time = now;
  } else if (const auto* failure = std::get_if<CallFailed>(&event)) {
    client.error_code = failure->error.code;
    const auto* call = std::get_if<GenerateCall>(&client.call);
    client.has_missed_deadline = call != nullptr && client.token_count == 0 &&
                                 now - client.start_time + kRefusalMargin > call->deadline;
    environment_.Log("client {} failed: {}", name, failure->error.message);
    trace_.AddLine(client.principal,
                   fmt::format("client {} failed: {}", name, DescribeError(failure->error)));
  } else if (client.has_ended) {
    trace_.AddLine(client.principal, fmt::format("client {} completed", name));
  }
}

void ScriptedClients::ResetMetrics() {
  reset_time_ = environment_.GetTime();
  for (auto& [name, client] : clients_) {
    client.longest_pause = {};
    client.reset_token_count = client.token_count;
    client.is_measured = !client.has_ended;
  }
}

std::map<std::string, double> ScriptedClients::ComputeMetrics(const std::string& prefix) const {
  std::map<std::string, double> metrics;
  const auto raise_metric = [&](const char* metric, Duration time) {
    metrics[metric] = std::max(metrics[metric], ConvertToSeconds(time));
  };
  std::set<std::string> response_ids;
  std::vector<double> first_token_seconds;
  std::vector<double> prompt_token_counts;
  std::vector<double> prediction_ratios;
  for (const auto& [name, client] : clients_) {
    if (!name.starts_with(prefix) || !client.is_measured) continue;
    const bool is_streaming = client.token_count > 0 && !client.has_ended;
    const MessageTrace::Roles& roles = trace_.GetRoles(client.principal);
    const auto* call = std::get_if<GenerateCall>(&client.call);
    const std::optional<Duration> first_token_delay =
        client.reset_token_count == 0 ? client.first_token_delay : std::nullopt;
    const bool is_late = call != nullptr && first_token_delay > call->deadline;
    const double tokens_per_second = (client.token_count - client.reset_token_count) /
                                     ConvertToSeconds(environment_.GetTime() - reset_time_);
    metrics["tokens_per_s"] += tokens_per_second;
    if (is_streaming && client.reset_token_count > 0) {
      double& lowest_rate =
          metrics.try_emplace("lowest_tokens_per_s", tokens_per_second).first->second;
      lowest_rate = std::min(lowest_rate, tokens_per_second);
    }
    raise_metric("pause_s", client.longest_pause);
    if (is_streaming) raise_metric("pause_s", environment_.GetTime() - client.last_token_time);
    raise_metric("first_token_s", first_token_delay.value_or(Duration()));
    if (first_token_delay) {
      first_token_seconds.push_back(ConvertToSeconds(*first_token_delay));
      prompt_token_counts.push_back(client.header->prompt_tokens_size());
      if (roles.prediction_ratio > 0) prediction_ratios.push_back(roles.prediction_ratio);
    }
    metrics["streaming"] += is_streaming;
    metrics["with_standby"] += is_streaming && !roles.ready_standby.empty();
    metrics["on_laptop"] += is_streaming && roles.owner == GetNodeId(cluster_.CountNodes());
    metrics["on_time"] += first_token_delay && !is_late;
    metrics["prefills"] += client.header && client.header->cached_token_count() == 0;
    metrics["late"] += is_late;
    metrics["missed"] += client.has_missed_deadline;
    metrics["busy"] += client.error_code == ErrorCode::kBusy;
    metrics["failed"] += client.error_code && client.error_code != ErrorCode::kBusy;
    metrics["interrupted"] += client.error_code && client.token_count > 0;
    if (client.header) response_ids.insert(client.header->response_id());
  }
  metrics["responses"] = static_cast<double>(response_ids.size());
  metrics["median_first_token_s"] = FindMedian(first_token_seconds);
  metrics["median_prompt_tokens"] = FindMedian(prompt_token_counts);
  metrics["median_prediction_ratio"] = FindMedian(prediction_ratios);
  metrics["mispredicted"] = static_cast<double>(std::ranges::count_if(
      prediction_ratios, [](double ratio) { return std::abs(ratio - 1) > kMaxPredictionError; }));
  return metrics;
}

}  // namespace seqsplit::simulator
