#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulator/history_checker.h"
#include "simulator/scenarios/message_trace.h"

namespace seqsplit::simulator {

// The named clients of a scenario. One that loses its gateway continues through the next node.
class ScriptedClients {
 public:
  struct Client {
    ClientCall call;
    std::string principal;
    Duration start_time{0};
    CallId call_id = 0;
    std::optional<int> gateway;  // Unset while it fails over.
    SharedHeader header;
    int token_count = 0;
    std::optional<Duration> first_token_delay;
    Duration last_token_time{0};
    Duration longest_pause{0};
    int reset_token_count = 0;  // token_count at the latest ResetMetrics.
    bool is_measured = true;    // False if it had ended by then.
    std::optional<ErrorCode> error_code;
    bool has_missed_deadline = false;  // It was refused only at its deadline.
    bool has_ended = false;
    std::function<void()> end_handler;
  };

  ScriptedClients(Environment& environment, SimulatedCluster& cluster, MessageTrace& trace)
      : environment_(environment),
        cluster_(cluster),
        trace_(trace),
        checker_(environment, cluster) {}

  // Uses the first running storage node from `gateway` on.
  void StartClient(const std::string& name, int gateway, ClientCall call);
  // `handler` runs at the client's final event, and must not call the cluster.
  void SetEndHandler(const std::string& name, std::function<void()> handler) {
    clients_.at(name).end_handler = std::move(handler);
  }
  void CloseClient(const std::string& name);
  void ResumeClient(const std::string& name, int gateway);
  // Moves the open calls from `gateways` to other nodes. No later call uses them.
  void LeaveGateways(const std::set<int>& gateways);
  const Client& GetClient(const std::string& name) const { return clients_.at(name); }

  // Stops comparing events with the reference run, for a scenario that corrupts tokens.
  void DisableChecker() { is_checked_ = false; }

  void ResetMetrics();
  // Returns figures over the clients whose names start with `prefix`.
  std::map<std::string, double> ComputeMetrics(const std::string& prefix) const;

 private:
  void StartCall(const std::string& name, int gateway);
  void HandleEvent(const std::string& name, const ClientEvent& event);

  Environment& environment_;
  SimulatedCluster& cluster_;
  MessageTrace& trace_;
  HistoryChecker checker_;
  bool is_checked_ = true;
  Duration reset_time_{0};
  std::set<int> abandoned_gateways_;
  std::map<std::string, Client> clients_;
};

}  // namespace seqsplit::simulator
