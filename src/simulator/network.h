#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/node_core.h"
#include "simulator/environment.h"

namespace seqsplit::simulator {

inline NodeId GetNodeId(int index) { return fmt::format("n{}", index); }
inline int GetNodeIndex(const NodeId& id) { return std::stoi(id.substr(1)); }

// Connections with the transport's guarantees: each lane is first in, first out among messages of
// equal SendOrder, and loses messages only together with a ConnectionReset at both ends. A blocked
// direction holds its messages, as TCP does. Only bulk and background messages queue for the links,
// which are the sender's and those of the zones on the path.
class Network {
 public:
  using InputHandler = std::function<void(int node, CoreInput)>;

  struct LinkSettings {
    double bits_per_second = 0;
    Duration max_jitter{0};
  };

  using SendObserver = std::function<void(int sender, int receiver, const wire::SessionMessage&)>;

  using TransferHandler = std::function<void(int host, double byte_count)>;

  // An attachment takes the time of `attachment_scale` times its size.
  // The hosts from `node_count` on are worker nodes, which do not connect to each other.
  Network(Environment& environment, int node_count, int worker_count, int attachment_scale,
          InputHandler handler);

  NodeId GetHostId(int host) const { return GetNodeId(host) + (host < node_count_ ? "" : "@w"); }
  bool IsBlocked(int sender, const NodeId& receiver) const {
    return directions_[sender][GetNodeIndex(receiver)].block_count > 0;
  }

  // `observer` gets each session message when its sender queues it, even if it is then lost. A
  // relayed one has its original sender.
  void AddSendObserver(SendObserver observer) { observers_.push_back(std::move(observer)); }

  // `handler` gets the size of each bulk or background message, for its sender and for its
  // receiver.
  void SetTransferHandler(TransferHandler handler) { transfer_handler_ = std::move(handler); }

  void Send(int sender, OutgoingMessage message);
  void CancelTransfer(int sender, uint64_t transfer_id);

  void StartNode(int node);
  // `is_silent`: peers get no sign, as after a power loss.
  void StopNode(int node, bool is_silent);
  void ResetConnection(int first, int second);

  // Calls nest: a direction is open when each Block has had its Unblock.
  void Block(int sender, int receiver);
  void Unblock(int sender, int receiver);

  const LinkSettings& GetLink(int node) const { return hosts_[node].link; }
  void SetLink(int node, LinkSettings link);

  // Sets the real zones of `node`, which need capacities.
  void SetTopology(int node, NodeTopology topology) { hosts_[node].topology = std::move(topology); }
  // Returns the sum of the max-min fair rates of flows, each a sender and a receiver, on the idle
  // network. Returns 0 if one of them is blocked.
  double ComputeTotalRate(const std::vector<std::pair<int, int>>& flows) const;

  // Returns the time since which no fault has delayed messages between the two nodes by more than
  // milliseconds, or Duration::max().
  Duration GetUndisturbedTime(int first, int second) const;

 private:
  struct Packet {
    int sender = 0;
    int receiver = 0;
    uint64_t generation = 0;
    OutgoingMessage message;
  };

  struct Direction {
    uint64_t generation = 0;  // Packets of an earlier one are lost.
    bool is_connected = false;
    int block_count = 0;
    std::array<Duration, 4> last_arrival_times{};
    std::deque<Packet> held_packets;
    Duration disturbance_end_time{0};
  };

  struct Host {
    bool is_running = false;
    LinkSettings link;
    NodeTopology topology;
    Duration jitter_end_time{0};
    std::array<std::deque<Packet>, 2> queues;  // The bulk and the background lane.
    bool is_sending = false;
  };

  Direction& GetDirection(int sender, int receiver) { return directions_[sender][receiver]; }
  void Disconnect(int first, int second);
  void ScheduleConnection(int first, int second);
  void SendNextQueued(int sender);
  double CountBits(const Packet& packet) const;
  // Returns each use of a zone's capacity, with its bits per second.
  std::vector<std::pair<LinkId, double>> ListZoneLinks(int sender, int receiver) const;
  // Reserves the zones' capacity, and returns the time until the packet has passed all links.
  Duration ReserveLinks(const Packet& packet);
  void Propagate(Packet packet, Duration delay);
  void Deliver(Packet packet);
  void CountMessage(const wire::Envelope& envelope);

  Environment& environment_;
  int node_count_;
  int attachment_scale_;
  InputHandler handler_;
  TransferHandler transfer_handler_ = [](int, double) {};
  std::vector<SendObserver> observers_;
  std::deque<Host> hosts_;
  std::map<LinkId, Duration> link_free_times_;
  std::vector<std::deque<Direction>> directions_;
};

}  // namespace seqsplit::simulator
