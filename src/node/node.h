#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "cluster/cluster_service.h"
#include "model/model.h"
#include "node/node_settings.h"
#include "node/node_state.pb.h"

namespace prometheus {
class Registry;
}  // namespace prometheus

namespace seqsplit {

class Library;
class SearchService;
class SelectionService;

enum class NodeExit : uint8_t {
  kStopped,
  kRestartNeeded,  // For another model, address, HTTPS certificate, epoch or store.
};

// One member of a cluster: its core, with the network, the store and the executor around it.
// Thread-safe, except for Run.
class Node {
 public:
  // Blocks while it gets the model and the HTTPS certificate and measures this machine.
  static Result<std::unique_ptr<Node>> Create(NodeSettings settings);
  virtual ~Node() = default;

  // Serves on the calling thread, and releases every call's handler before it returns. SIGTERM
  // and SIGHUP drain the node first; SIGINT or a second SIGTERM does not. Fails with kConflict if
  // the cluster runs another model, or a restore has replaced it. A drain also waits while
  // `has_open_request` returns true. It is called once.
  virtual Result<NodeExit> Run(std::function<bool()> has_open_request) = 0;

  virtual ClusterService& GetService() = 0;
  virtual bool IsKnownToBeReady() const = 0;  // See CoreDriver.
  virtual const Model& GetModel() const = 0;
  virtual std::shared_ptr<SelectionService> GetSelection() const = 0;
  virtual std::shared_ptr<Library> GetLibrary() const = 0;
  virtual std::shared_ptr<SearchService> GetSearch() const = 0;
  virtual std::string GetModelName() const = 0;
  virtual wire::NodeState GetState() const = 0;
  virtual std::shared_ptr<prometheus::Registry> GetMetricsRegistry() const = 0;
};

}  // namespace seqsplit
