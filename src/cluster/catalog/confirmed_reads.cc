#include "cluster/catalog/confirmed_reads.h"

#include <algorithm>

namespace seqsplit {
namespace {

// Further reads share the request that follows the peer's next reply.
constexpr int kMaxUnansweredRequestCount = 4;
constexpr Duration kRetryInterval = std::chrono::milliseconds(200);
// For a quorum that is reachable but slow. A differing catalog takes up to five round trips.
constexpr Duration kReplyTimeout = std::chrono::seconds(10);

}  // namespace

void ConfirmedReads::Start(CallId call_id, std::string key_prefix) {
  reads_[++last_read_number_] = {call_id, std::move(key_prefix), context_.core.now};
}

void ConfirmedReads::Close(CallId call_id) {
  std::erase_if(reads_, [&](const auto& entry) { return entry.second.call_id == call_id; });
}

void ConfirmedReads::HandleRequest(const ReplyAddress& address,
                                   const wire::DigestRequest& request) {
  wire::ReplicationMessage message;
  wire::DigestReply& reply = *message.mutable_digest_reply();
  *reply.mutable_request() = request;
  reply.set_digest(context_.catalog.GetDigest());
  reply.set_slot(context_.storage_set.GetSlot());
  reply.set_is_voting(IsVoting(context_.store.GetStatus()));
  context_.messenger.Reply(address, std::move(message));
}

void ConfirmedReads::HandleReply(const NodeId& sender, const wire::DigestReply& reply) {
  if (reply.request().process_id() != context_.store.GetStatus().process_id()) return;
  Peer& peer = peers_[sender];
  const uint64_t read_number = reply.request().read_number();
  peer.unanswered_request_count =
      read_number == peer.sent_read_number ? 0 : std::max(0, peer.unanswered_request_count - 1);
  if (!reply.is_voting() || read_number <= peer.confirmed_read_number) return;
  const bool has_catalog =
      reply.digest() == reply.request().digest() || reply.digest() == context_.catalog.GetDigest();
  if (has_catalog && reply.slot() <= context_.storage_set.GetSlot()) {
    peer.confirmed_read_number = read_number;
  } else if (!reads_.empty() && read_number >= reads_.begin()->first) {
    peer.read_numbers_by_exchange[sync_.RequestExchange(sender)] = read_number;
  }
}

void ConfirmedReads::Poll() {
  if (reads_.empty()) return;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (node != context_.view.self) PollPeer(node, peers_[node]);
  }
  // Reads are confirmed, and time out, in the order of their numbers.
  for (; !reads_.empty(); reads_.erase(reads_.begin())) {
    const auto& [read_number, read] = *reads_.begin();
    auto& events = context_.core.outbox.client_events;
    if (lease_.IsHeld() && IsConfirmed(read_number)) {
      events.emplace_back(read.call_id,
                          RegistryRead{context_.catalog.ListRegistry(read.key_prefix)});
    } else if (HasTimedOut(read)) {
      events.emplace_back(read.call_id, CallFailed{lease_.MakeQuorumError(), kRetryAfter});
    } else {
      return;
    }
  }
}

void ConfirmedReads::PollPeer(const NodeId& node, Peer& peer) {
  std::erase_if(peer.read_numbers_by_exchange, [&](const auto& entry) {
    const auto& [exchange_number, read_number] = entry;
    if (!sync_.HasCompletedExchange(node, exchange_number)) return false;
    if (IsVoting(sync_.FindExchange(node)->status))
      peer.confirmed_read_number = std::max(peer.confirmed_read_number, read_number);
    return true;
  });
  if (peer.confirmed_read_number == last_read_number_ || !context_.view.IsReachable(node)) return;
  const bool can_send_new_request = peer.sent_read_number < last_read_number_ &&
                                    peer.unanswered_request_count < kMaxUnansweredRequestCount;
  if (!can_send_new_request && context_.core.now < peer.send_time + kRetryInterval) return;
  peer.sent_read_number = last_read_number_;
  peer.send_time = context_.core.now;
  ++peer.unanswered_request_count;
  wire::ReplicationMessage message;
  wire::DigestRequest& request = *message.mutable_digest_request();
  request.set_process_id(context_.store.GetStatus().process_id());
  request.set_read_number(last_read_number_);
  request.set_digest(context_.catalog.GetDigest());
  context_.messenger.Send(node, std::move(message));
}

bool ConfirmedReads::IsConfirmed(uint64_t read_number) const {
  return HasQuorumWith(
      [&](const NodeId& node) { return peers_.at(node).confirmed_read_number >= read_number; });
}

bool ConfirmedReads::HasTimedOut(const Read& read) const {
  const Duration elapsed_time = context_.core.now - read.start_time;
  if (elapsed_time < kCatalogLeaseWaitTimeout) return false;
  return elapsed_time >= kReplyTimeout || !lease_.IsHeld() ||
         !HasQuorumWith([&](const NodeId& node) { return context_.view.IsReachable(node); });
}

bool ConfirmedReads::HasQuorumWith(const std::function<bool(const NodeId&)>& predicate) const {
  std::set<NodeId> voters;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (node == context_.view.self ? IsVoting(context_.store.GetStatus()) : predicate(node))
      voters.insert(node);
  }
  return context_.storage_set.HasQuorum(voters);
}

}  // namespace seqsplit
