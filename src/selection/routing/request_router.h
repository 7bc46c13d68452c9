#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "model/model.h"
#include "plan/routing_probe.h"
#include "selection/model_task.h"
#include "selection/routing/routing_options.h"

namespace seqsplit {

// Runs RoutingProbes on a model, one batch at a time in order of arrival, on threads of its own. It
// caches logits by scope and hash of the text, and holds no text. It takes no memory and no pool of
// threads before its first use. Thread-safe.
class RequestRouter {
 public:
  using Clock = std::chrono::steady_clock;

  RequestRouter(std::shared_ptr<const Model> model, int thread_count,
                ModelTaskDispatcher dispatch_task = RunTaskLocally);
  ~RequestRouter();

  // Returns the most memory that a router takes.
  static int64_t EstimateMemoryBytes(const ModelShape& shape);

  // Computes the probe's prompts in the background, so that no request waits for them. `probe` can
  // be null here and below.
  void PrepareProbe(const std::shared_ptr<const RoutingProbe>& probe);

  // Returns classifiers that block while the model runs, or none if `probe` is not usable. A text
  // that the model cannot process is uncertain. This object must outlive the result.
  RoutingOptions BuildRoutingOptions(const std::shared_ptr<const RoutingProbe>& probe,
                                     const std::string& cache_scope);

  // Fails unless `task` is for the probe of the latest PrepareProbe.
  ModelTaskResult RunPeerTask(const ModelTask& task);

  void EraseScope(const std::string& cache_scope);
  void EraseEntriesUnusedSince(Clock::time_point time);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace seqsplit
