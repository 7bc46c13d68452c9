#pragma once

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "cluster/lease.h"

namespace seqsplit {

// Returns `assignment` with only what its tasks need. The header names no person, group or request
// key, and each prompt token that no task reads is 0.
wire::JobAssignment RedactAssignment(const wire::JobAssignment& assignment);

// Decides which session messages pass between the storage nodes and one worker node, and with
// which fields. A message of any type that it does not list is dropped.
//
// The worker knows a request only by its response ID. The filter keeps the rest of each SpanOwner,
// so it also decides which responses an erasure removes from the worker.
class WorkerFilter {
 public:
  explicit WorkerFilter(const SessionContext& context) : context_(&context) {}

  // Both change `message` in place, and return false if it must be dropped.
  bool FilterMessageToWorker(const NodeId& source, wire::SessionMessage& message);
  bool FilterMessageFromWorker(const NodeId& destination, wire::SessionMessage& message) const;

  // Erases the responses that are deleted or restricted, or to which one of `erasures` applies. As
  // on a storage node, only a deletion stops a running job.
  void ApplyErasures(std::span<const wire::ContextErasure> erasures);
  // Returns and clears the responses whose jobs and spans the worker must erase.
  std::vector<std::string> TakeErasedResponseIds();
  // Returns an erasure for each response that the worker can have computed a span of.
  std::vector<wire::ContextErasure> ListContexts() const;

 private:
  using JobKey = std::pair<NodeId, uint64_t>;  // The gateway and its job ID.

  struct Job {
    bool generates = false;
    Lease lease;
  };

  struct Response {
    wire::SpanOwner owner;
    std::map<JobKey, Job> jobs;
    std::string cache_scope;  // Empty until the first assignment.
    bool is_erased = false;   // The erasure awaits the end of its jobs.

    bool HasRunningJob() const;
  };

  // Returns null if the response is deleted.
  Response* AddResponse(wire::SpanOwner owner);
  const Response* FindResponse(const std::string& response_id) const;
  bool IsGeneratingJob(const JobKey& key) const;
  bool RedactStandbyUpdate(wire::StandbyUpdate& update);
  bool RestoreStandbyUpdate(wire::StandbyUpdate& update) const;

  const SessionContext* context_;
  std::deque<Response> responses_;  // The oldest is first.
  std::vector<std::string> erased_ids_;
  bool has_deferred_erasure_ = false;
};

}  // namespace seqsplit
