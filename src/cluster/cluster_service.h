#pragma once

#include <functional>
#include <memory>

#include "cluster/client_call.h"
#include "cluster/cluster_settings.h"

namespace seqsplit {

// The cluster as the HTTP API sees it. The node shell implements it. Thread-safe.
class ClusterService {
 public:
  // Runs on the shell's thread and must not block.
  using EventHandler = std::function<void(ClientEvent)>;

  virtual ~ClusterService() = default;

  // Starts `call`. `handler` receives its events in order, and is released after the last one.
  virtual CallId StartCall(ClientCall call, EventHandler handler) = 0;

  // Reports that the client left, and releases the handler. An event in flight can still arrive.
  virtual void CloseCall(CallId call_id) = 0;

  // True while this node is about to stop or cannot commit tokens, so that clients should resume
  // their streams on another.
  virtual bool IsHandoverDue() const = 0;

  // Returns the settings in force, without a call. After a call that needed this node's lease, such
  // as the check of an API key, they include every change that was confirmed before it.
  virtual std::shared_ptr<const ClusterSettings> GetSettings() const = 0;
};

}  // namespace seqsplit
