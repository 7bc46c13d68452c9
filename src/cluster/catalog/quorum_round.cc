#include "cluster/catalog/quorum_round.h"

#include <algorithm>

#include "cluster/catalog/ballot.h"

namespace seqsplit {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kRetryPeriod = std::chrono::seconds(3);
// Each new slot voids the votes, so a round never ends while slots are shorter than its round
// trips.
constexpr Duration kStarvationDelay = std::chrono::milliseconds(500);
// The rates of two machines' monotonic clocks may differ by one part in this many.
constexpr int kClockDriftDivisor = 100;
constexpr Duration kDriftMargin = kCatalogLeaseDuration / kClockDriftDivisor;

}  // namespace

QuorumRound::QuorumRound(ReplicationContext& context, CatalogSync& sync, Goal goal,
                         wire::ReplicationMessage request, std::set<NodeId> departing_nodes)
    : context_(context),
      sync_(sync),
      goal_(goal),
      request_(std::move(request)),
      has_large_decision_(IsLargeDecision(request_.quorum_request().decision())),
      departing_nodes_(std::move(departing_nodes)),
      start_time_(context.core.now) {
  StartAttempt();
}

void QuorumRound::StartAttempt() {
  wire::QuorumRequest& request = *request_.mutable_quorum_request();
  request.set_digest(context_.catalog.GetDigest());
  *request.mutable_configuration() = context_.storage_set.GetConfiguration();
  attempt_start_time_ = context_.core.now;
  replies_.clear();
  process_check_.reset();
  using enum Broadcast::Audience;
  broadcast_ = std::make_unique<Broadcast>(
      context_, goal_ == Goal::kConfirmed ? kStorageNodes : kStorageSet, request_);
}

QuorumRound::State QuorumRound::Poll() {
  if (quorum_.empty() &&
      request_.quorum_request().configuration().slot() != context_.storage_set.GetSlot()) {
    if (request_.quorum_request().has_ballot()) return State::kPreempted;
    if (context_.core.now >= start_time_ + kStarvationDelay)
      request_.mutable_quorum_request()->set_is_starved(true);
    StartAttempt();
  }
  const bool has_all_replies = broadcast_->Poll();
  CollectReplies();
  if (quorum_.empty()) {
    if (const State state = PollVotes(has_all_replies); state != State::kSucceeded) return state;
  }
  return goal_ != Goal::kConfirmed || HaveStaleLeasesExpired() ? State::kSucceeded
                                                               : State::kPending;
}

void QuorumRound::CollectReplies() {
  for (const auto& [node, message] : broadcast_->GetReplies()) {
    if (replies_.contains(node)) continue;
    const wire::QuorumReply& reply = message.quorum_reply();
    const bool has_catalog = reply.status().slot() <= context_.storage_set.GetSlot() &&
                             (reply.digest() == request_.quorum_request().digest() ||
                              reply.digest() == context_.catalog.GetDigest());
    replies_[node] = {reply, context_.core.now, has_catalog ? 0 : sync_.RequestExchange(node)};
    MergeAcceptorState(reply.acceptor(), merged_votes_);
  }
}

QuorumRound::State QuorumRound::PollVotes(bool has_all_replies) {
  if (GetRank(merged_votes_.promised()) > GetRank(request_.quorum_request().ballot()))
    return State::kPreempted;
  if (process_check_) return PollProcessCheck();
  std::set<NodeId> voters;
  bool is_complete = has_all_replies;
  for (const auto& [node, reply] : replies_) {
    if (!sync_.HasCompletedExchange(node, reply.exchange_number)) {
      is_complete &= !context_.view.IsReachable(node);
    } else if (IsVote(reply.message)) {
      voters.insert(node);
    }
  }
  const Duration elapsed_time = context_.core.now - attempt_start_time_;
  const bool are_votes_recent = elapsed_time < kCatalogLeaseDuration - kDriftMargin;
  if (are_votes_recent || (has_large_decision_ && elapsed_time < kLargeDecisionTimeout)) {
    if (context_.storage_set.HasQuorum(voters) &&
        (goal_ == Goal::kMerged || HasEnoughMachines(voters))) {
      if (goal_ == Goal::kMerged || (are_votes_recent && HaveConsistentProcessIds(voters))) {
        quorum_ = std::move(voters);
        return State::kSucceeded;
      }
      voters_ = std::move(voters);
      wire::ReplicationMessage request;
      request.set_process_id_request(true);
      process_check_ = std::make_unique<Broadcast>(context_, Broadcast::Audience::kStorageSet,
                                                   std::move(request));
      return PollProcessCheck();
    }
    if (!is_complete || elapsed_time < kRetryInterval) return State::kPending;
  }
  return RepeatAttempt();
}

QuorumRound::State QuorumRound::PollProcessCheck() {
  const bool has_all_replies = process_check_->Poll();
  std::set<NodeId> checked_voters;
  for (const auto& [node, message] : process_check_->GetReplies()) {
    if (voters_.contains(node) &&
        message.process_id_reply() == replies_.at(node).message.status().process_id()) {
      checked_voters.insert(node);
    }
  }
  if (context_.storage_set.HasQuorum(checked_voters) && HasEnoughMachines(checked_voters)) {
    quorum_ = std::move(checked_voters);
    return State::kSucceeded;
  }
  const Duration timeout = has_all_replies ? kRetryInterval : kCatalogLeaseDuration;
  return process_check_->GetElapsedTime() < timeout ? State::kPending : RepeatAttempt();
}

QuorumRound::State QuorumRound::RepeatAttempt() {
  if (context_.core.now >= start_time_ + kRetryPeriod) return State::kFailed;
  StartAttempt();
  return State::kPending;
}

bool QuorumRound::HaveConsistentProcessIds(const std::set<NodeId>& voters) const {
  return std::ranges::all_of(voters, [&](const NodeId& observer) {
    const auto& known_ids = replies_.at(observer).message.process_ids();
    return std::ranges::all_of(voters, [&](const NodeId& node) {
      return known_ids.contains(node) &&
             known_ids.at(node) == replies_.at(node).message.status().process_id();
    });
  });
}

bool QuorumRound::IsVote(const wire::QuorumReply& reply) const {
  const wire::StoreStatus& status = reply.status();
  // Such a round reads nothing, so it also counts a store that can lack earlier changes.
  const bool is_write_only = goal_ == Goal::kStored && !request_.quorum_request().has_ballot();
  const bool is_eligible = IsVoting(status) || (is_write_only && status.is_verified() &&
                                                !status.state().is_outdated_copy());
  return is_eligible && status.slot() == context_.storage_set.GetSlot() &&
         (goal_ == Goal::kMerged || reply.is_stored()) &&
         GetRank(reply.acceptor().promised()) == GetRank(request_.quorum_request().ballot());
}

bool QuorumRound::HasEnoughMachines(const std::set<NodeId>& voters) const {
  const StorageSet& storage_set = context_.storage_set;
  std::set<NodeId> remaining_nodes = storage_set.GetMembers();
  for (const NodeId& node : departing_nodes_) remaining_nodes.erase(node);
  return storage_set.CountMachines(voters) >=
         std::min(kCommitMachineCount, storage_set.CountMachines(remaining_nodes));
}

// Every lease rests on a grant from some node of `quorum_`, and later grants carry the catalog.
bool QuorumRound::HaveStaleLeasesExpired() const {
  for (const NodeId& voter : quorum_) {
    const Reply& reply = replies_.at(voter);
    for (const wire::LeaseGrant& grant : reply.message.grants()) {
      const Instant end_time =
          reply.arrival_time + std::min(Duration(grant.remaining_us()), kCatalogLeaseDuration);
      if (grant.node() == context_.view.self || context_.core.now >= end_time + kDriftMargin)
        continue;
      const auto holder = replies_.find(grant.node());
      if (holder == replies_.end()) return false;
      // A process that started after its predecessor's reply need not have the catalog.
      const bool may_be_successor =
          grant.process_id() != holder->second.message.status().process_id() &&
          end_time - kCatalogLeaseDuration > attempt_start_time_;
      if (may_be_successor) return false;
    }
  }
  return true;
}

std::vector<NodeId> QuorumRound::ListUnreachedNodes() const {
  std::vector<NodeId> unreached_nodes;
  for (const auto& [node, member] : context_.view.nodes) {
    const auto reply = replies_.find(node);
    // This node has the change in memory, so it is listed only if its store has failed.
    const bool is_stored = reply != replies_.end()
                               ? reply->second.message.is_stored()
                               : node == context_.view.self && !context_.store.GetFailure();
    if (!is_stored) unreached_nodes.push_back(node);
  }
  return unreached_nodes;
}

}  // namespace seqsplit
