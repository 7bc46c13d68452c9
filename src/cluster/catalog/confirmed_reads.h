#pragma once

#include <map>
#include <string>

#include "cluster/catalog/catalog_lease.h"

namespace seqsplit {

// Serves each ReadRegistryCall with `requires_confirmation`, once this node has the catalogs that a
// quorum of voters had after the call started. That quorum has a voter of every confirmed change.
// Reads and replies are matched by number, so a clock that stops with its machine, and so extends
// the lease, can only delay a retry or a timeout.
class ConfirmedReads {
 public:
  ConfirmedReads(ReplicationContext& context, CatalogSync& sync, const CatalogLease& lease)
      : context_(context), sync_(sync), lease_(lease) {}

  void Start(CallId call_id, std::string key_prefix);
  void Close(CallId call_id);
  void HandleRequest(const ReplyAddress& address, const wire::DigestRequest& request);
  void HandleReply(const NodeId& sender, const wire::DigestReply& reply);
  // Requires that the erasures of all merged deletions have been submitted.
  void Poll();

 private:
  struct Read {
    CallId call_id = 0;
    std::string key_prefix;
    Instant start_time;
  };

  // Each read number stands for that read and all earlier ones.
  struct Peer {
    uint64_t sent_read_number = 0;
    uint64_t confirmed_read_number = 0;
    Instant send_time;
    int unanswered_request_count = 0;
    // By the number of an exchange that brings a differing catalog: the read that it confirms.
    std::map<uint64_t, uint64_t> read_numbers_by_exchange;
  };

  void PollPeer(const NodeId& node, Peer& peer);
  bool IsConfirmed(uint64_t read_number) const;
  bool HasTimedOut(const Read& read) const;
  // True if the members that satisfy `predicate` are a quorum, with this node if it votes.
  bool HasQuorumWith(const std::function<bool(const NodeId&)>& predicate) const;

  ReplicationContext& context_;
  CatalogSync& sync_;
  const CatalogLease& lease_;
  uint64_t last_read_number_ = 0;
  std::map<uint64_t, Read> reads_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace seqsplit
