#include "node/call_table.h"

namespace seqsplit {

// A handler's destructor can call CloseCall, so none is called or destroyed under the lock.

CallId CallTable::StartCall(ClientCall call, EventHandler handler) {
  const auto shared_handler = std::make_shared<EventHandler>(std::move(handler));
  const std::lock_guard lock(mutex_);
  const CallId call_id = ++last_call_id_;
  if (!is_shut_down_) {
    handlers_[call_id] = shared_handler;
    if (std::holds_alternative<GenerateCall>(call) || std::holds_alternative<ResumeCall>(call)) {
      open_stream_ids_.insert(call_id);
    }
    post_input_(CallStarted{call_id, std::move(call)});
  }
  return call_id;
}

void CallTable::CloseCall(CallId call_id) {
  std::unique_lock lock(mutex_);
  const auto entry = handlers_.extract(call_id);
  open_stream_ids_.erase(call_id);
  lock.unlock();
  if (entry) post_input_(CallClosed{call_id});
}

std::shared_ptr<const ClusterSettings> CallTable::GetSettings() const {
  const std::lock_guard lock(mutex_);
  return settings_;
}

void CallTable::PublishSettings(const std::shared_ptr<const ClusterSettings>& settings) {
  const std::lock_guard lock(mutex_);
  settings_ = settings;
}

void CallTable::DeliverEvent(CallId call_id, ClientEvent event) {
  std::unique_lock lock(mutex_);
  const auto entry = handlers_.find(call_id);
  if (entry == handlers_.end()) return;
  const std::shared_ptr<EventHandler> handler = entry->second;
  if (IsFinalEvent(event)) handlers_.erase(entry);
  lock.unlock();
  (*handler)(std::move(event));
}

bool CallTable::HasOpenStream() {
  const std::lock_guard lock(mutex_);
  return !open_stream_ids_.empty();
}

void CallTable::Shutdown() {
  std::unique_lock lock(mutex_);
  is_shut_down_ = true;
  const auto handlers = std::exchange(handlers_, {});
  lock.unlock();
}

}  // namespace seqsplit
