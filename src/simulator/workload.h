#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulator/history_checker.h"

namespace seqsplit::simulator {

// Clients that ask questions, resume broken streams through other nodes, and read, cancel and
// delete responses; and an administrator who creates and revokes keys. Every event goes to the
// checker. A client keeps trying until its response has ended.
class Workload {
 public:
  Workload(Environment& environment, SimulatedCluster& cluster, HistoryChecker& checker);

  // Starts operations at random times until `end_time`.
  void Run(Duration end_time);

  // Starts a short request that is retried at `node` until it is answered.
  void AddProbeRequest(int node);

  // Returns a description of a request that has not ended, if there is one.
  std::optional<std::string> FindUnfinishedRequest() const;

 private:
  struct Request {
    GenerateCall call;
    std::optional<int> required_node;
    std::string response_id;
    int refusal_count = 0;
    bool has_ended = false;
    // Of the current attempt. Events of an earlier one are checked, but start nothing.
    int attempt_number = 0;
    CallId call_id = 0;
    Duration last_event_time{0};
  };

  using EventHandler = std::function<void(const CallHistory&, const std::optional<ClientEvent>&)>;

  CallId StartCall(int node, ClientCall call, EventHandler handler = nullptr);
  void StartRandomOperation();
  void StartRecordCall(int node);
  void ScheduleRecordPoll();
  void StartRegistryWrite(int node);
  void StartAdminKeyChanges();
  void ProbeAllNodes();
  void ProbeDeletions(int node);
  GenerateCall DrawGenerateCall();
  void AppendRandomTokens(int count, wire::ResponseHeader& header);
  void StartAttempt(Request& request);
  void ScheduleAttempt(Request& request, Duration delay);
  void WatchAttempt(Request& request, int attempt_number);
  void HandleEvent(Request& request, const CallHistory& call,
                   const std::optional<ClientEvent>& event);

  Environment& environment_;
  SimulatedCluster& cluster_;
  HistoryChecker& checker_;
  Duration mean_interval_;
  Duration end_time_{0};
  std::vector<wire::ResponseHeader> documents_;
  std::deque<Request> requests_;
  std::vector<std::string> response_ids_;  // In the order in which clients learned them.
  std::vector<std::string> registry_keys_;
  std::set<std::string> admin_keys_;
};

}  // namespace seqsplit::simulator
