#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/inheriting_mutex.h"
#include "cluster/cluster_service.h"
#include "cluster/node_core.h"

namespace seqsplit {

// Turns ClusterService calls into core inputs, and the core's events into handler calls.
// Thread-safe.
class CallTable final : public ClusterService {
 public:
  // `post_input` must be thread-safe and must not block.
  explicit CallTable(std::function<void(CoreInput)> post_input)
      : post_input_(std::move(post_input)) {}

  CallId StartCall(ClientCall call, EventHandler handler) override;
  void CloseCall(CallId call_id) override;
  bool IsHandoverDue() const override { return is_stopping_ || is_cut_off_; }
  std::shared_ptr<const ClusterSettings> GetSettings() const override;

  void PublishSettings(const std::shared_ptr<const ClusterSettings>& settings);
  void StartHandover() { is_stopping_ = true; }
  void SetCutOff(bool is_cut_off) { is_cut_off_ = is_cut_off; }

  // Does nothing if the call is closed.
  void DeliverEvent(CallId call_id, ClientEvent event);

  // True until every stream's caller has closed it. The caller can still be writing to its client
  // after the last event.
  bool HasOpenStream();

  // Releases every handler, and those of later calls at once.
  void Shutdown();

 private:
  const std::function<void(CoreInput)> post_input_;
  mutable InheritingMutex mutex_;
  std::shared_ptr<const ClusterSettings> settings_;
  std::map<CallId, std::shared_ptr<EventHandler>> handlers_;
  std::set<CallId> open_stream_ids_;
  CallId last_call_id_ = 0;
  bool is_shut_down_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_cut_off_ = false;
};

}  // namespace seqsplit
