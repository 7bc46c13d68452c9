#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/types.h"
#include "net/transport.h"
#include "node/node_settings.h"
#include "node/peer_message.pb.h"

namespace seqsplit {

// The transport of one node, with typed messages and any number of subscribers. It has the thread
// safety and the lifetime rule of Transport, and subscribers must live as long as the loop runs.
class PeerNetwork {
 public:
  // Every handler sees every message, and may take the contents of the kinds that are its own.
  using MessageHandler = std::function<void(const NodeId& sender, wire::PeerMessage& message,
                                            const SharedBytes& attachment)>;
  using EventHandler = std::function<void(const NodeId& peer, PeerEvent event)>;

  // Listens unless this is a worker node, and connects to the seeds and to the members in `state`.
  static Result<std::unique_ptr<PeerNetwork>> Start(boost::asio::io_context& event_loop,
                                                    const NodeSettings& settings,
                                                    const std::string& private_key,
                                                    const wire::NodeState& state);

  void SubscribeToMessages(MessageHandler handler) {
    message_handlers_.push_back(std::move(handler));
  }
  void SubscribeToEvents(EventHandler handler) { event_handlers_.push_back(std::move(handler)); }

  // Only this handler gets the events of worker nodes.
  void SetWorkerEventHandler(EventHandler handler) { worker_event_handler_ = std::move(handler); }

  // Between a storage node and a worker node, only envelopes, probes and model files pass.
  void Send(const NodeId& peer, Channel channel, const wire::PeerMessage& message,
            SharedBytes attachment = nullptr, uint64_t transfer_id = 0,
            const SendOrder& order = {});

  Transport& GetTransport() { return *transport_; }

 private:
  void DispatchFrame(const NodeId& sender, const Frame& frame);

  void DispatchEvent(const NodeId& peer, PeerEvent event);

  std::unique_ptr<Transport> transport_;
  std::vector<MessageHandler> message_handlers_;
  std::vector<EventHandler> event_handlers_;
  EventHandler worker_event_handler_ = [](const NodeId&, PeerEvent) {};
};

}  // namespace seqsplit
