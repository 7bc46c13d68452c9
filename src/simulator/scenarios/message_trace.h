#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/session.pb.h"
#include "cluster/types.h"

namespace seqsplit::simulator {

// Describes the session messages that carry decisions, one line each. A line omits times, slice
// boundaries and nodes without an alias, so that it does not depend on the cost model's details.
class MessageTrace {
 public:
  // The nodes of a principal's latest job.
  struct Roles {
    std::map<int, NodeId> task_nodes;  // By first position.
    NodeId owner;                      // The sender of the latest token.
    NodeId ready_standby;
    double prediction_ratio = 0;  // The time to its latest first token, over the predicted one.
  };

  void AddMessage(const NodeId& sender, const NodeId& receiver,
                  const wire::SessionMessage& message);
  // Does nothing unless `principal` is traced, or if the line was added since TakeLines.
  void AddLine(const std::string& principal, const std::string& text);
  std::vector<std::string> TakeLines() { return std::exchange(lines_, {}); }

  void TracePrincipal(const std::string& principal) { traced_principals_.insert(principal); }
  void SetAlias(const NodeId& node, const std::string& alias) { aliases_[node] = alias; }
  // Returns `name` if it is no alias.
  NodeId ResolveAlias(const std::string& name) const;
  const Roles& GetRoles(const std::string& principal) { return roles_[principal]; }

 private:
  struct Job {
    std::string principal;
    int number = 0;
    NodeId owner;
    bool has_delivered = false;
  };

  void AddPlanRequest(const wire::PlanRequest& request);
  void AddAssignment(const NodeId& receiver, const wire::JobAssignment& assignment);
  void AddReport(const NodeId& sender, const wire::JobReport& report);
  std::string GetAlias(const NodeId& node) const;

  std::set<std::string> traced_principals_;
  std::map<NodeId, std::string> aliases_;
  std::map<uint64_t, std::string> request_principals_;
  std::map<std::string, std::string> response_principals_;
  std::map<uint64_t, Job> jobs_;
  std::map<std::string, int> job_counts_;  // By principal.
  std::map<std::string, Roles> roles_;
  std::vector<std::string> lines_;
};

}  // namespace seqsplit::simulator
