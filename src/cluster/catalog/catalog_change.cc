#include "cluster/catalog/catalog_change.h"

#include <algorithm>

#include "cluster/catalog/configuration_change.h"

namespace seqsplit {
namespace {

constexpr int kMaxRecentChangeCount = 64;
constexpr int kStarvedProposalCount = 5;

}  // namespace

CatalogChange::CatalogChange(const CatalogServices& services, Builder build_change)
    : services_(services),
      context_(services.context),
      build_change_(std::move(build_change)),
      change_id_(context_.random()),
      deadline_(context_.core.now + kOrderingTimeout),
      last_lease_time_(context_.core.now),
      round_(std::make_unique<QuorumRound>(context_, services.sync, QuorumRound::Goal::kMerged)) {}

std::optional<Result<ChangeApplied>> CatalogChange::Poll() {
  Status status;
  if (phase_ == Phase::kConfirm) {
    status = PollConfirmation();
  } else if (services_.lease.IsHeld() || (proposer_ && proposer_->IsSendingLargeDecision())) {
    last_lease_time_ = context_.core.now;
    status = phase_ == Phase::kSync ? PollSync() : PollOrder();
  } else if (context_.core.now >= last_lease_time_ + kCatalogLeaseWaitTimeout) {
    status = std::unexpected(services_.lease.MakeQuorumError());
  }
  if (!status) {
    Error& error = status.error();
    if (error.code == ErrorCode::kNotFound) {
      // The cause can be an unconfirmed deletion, and a client that retries takes this for success.
      not_found_error_ = std::move(error);
      change_ = {};
      StartConfirmation();
      return std::nullopt;
    }
    if (error.code == ErrorCode::kUnavailable)
      error.message += was_proposed_ ? kUnconfirmedSuffix : kUnchangedSuffix;
    return std::unexpected(std::move(error));
  }
  if (phase_ != Phase::kDone) return std::nullopt;
  if (not_found_error_) return std::unexpected(*not_found_error_);
  ChangeApplied applied{.unreached_nodes = round_->ListUnreachedNodes()};
  for (const wire::CatalogEntry& entry : change_.entries) {
    if (entry.kind() != wire::CatalogEntry::REGISTRY) continue;
    applied.writes.push_back(
        {entry.key(), entry.is_tombstone() ? std::nullopt : std::optional(entry.value())});
  }
  return applied;
}

Status CatalogChange::PollSync() {
  const QuorumRound::State state = round_->Poll();
  if (state == QuorumRound::State::kPending) return {};
  if (state != QuorumRound::State::kSucceeded)
    return std::unexpected(services_.lease.MakeQuorumError());
  SEQSPLIT_RETURN_IF_ERROR(PrepareChange());
  if (change_.is_ordered || !removed_nodes_.empty()) {
    phase_ = Phase::kOrder;
    return PollOrder();
  }
  was_proposed_ = true;
  context_.catalog.Merge(change_.entries);
  StartConfirmation();
  return {};
}

Status CatalogChange::PrepareChange() {
  SEQSPLIT_ASSIGN_OR_RETURN(change_, build_change_());
  removed_nodes_.clear();
  for (const wire::CatalogEntry& entry : change_.entries) {
    if (std::optional<NodeId> node = ParseRemovedNode(entry))
      removed_nodes_.insert(*std::move(node));
  }
  if (!removed_nodes_.contains(context_.view.self)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "Node {} cannot remove itself.",
                   context_.view.self);
}

Status CatalogChange::PollOrder() {
  while (true) {
    if (!proposer_) {
      if (context_.core.now >= deadline_) {
        return MakeError(ErrorCode::kUnavailable, "Concurrent changes delayed this one for {} s.",
                         kOrderingTimeout / std::chrono::seconds(1));
      }
      const std::optional<Status> check_status = PollRemovalCheck();
      if (!check_status) return {};
      SEQSPLIT_RETURN_IF_ERROR(*check_status);
      const bool is_starved = proposal_count_ >= kStarvedProposalCount;
      // A change that has been proposed can be chosen at any time, and has to notice that at once.
      if (proposal_count_ == 0 && services_.sync.IsYielding()) return {};
      ++proposal_count_;
      proposer_.emplace(services_, removed_nodes_, [this] { return BuildDecision(); }, is_starved);
    }
    const std::optional<Status> status = proposer_->Poll();
    if (!status) return {};
    SEQSPLIT_RETURN_IF_ERROR(*status);
    proposer_.reset();
    if (std::ranges::count(context_.storage_set.GetConfiguration().recent_change_ids(),
                           change_id_) > 0) {
      StartConfirmation();
      return {};
    }
    // Later changes can have displaced its ID, and a second proposal would then undo them.
    const std::optional<uint64_t> slot = std::exchange(proposal_slot_, std::nullopt);
    if (slot && context_.storage_set.GetSlot() - *slot > kMaxRecentChangeCount) {
      return MakeError(ErrorCode::kUnavailable,
                       "This node has missed the result of over {} concurrent changes.",
                       kMaxRecentChangeCount);
    }
  }
}

std::optional<Status> CatalogChange::PollRemovalCheck() {
  if (change_.accepts_record_loss || context_.storage_set.IsJoint()) return Status();
  const wire::Configuration& current = context_.storage_set.GetConfiguration();
  std::vector<NodeId> departing_nodes;
  for (const NodeId& node : removed_nodes_) {
    if (FindStorageNode(current.nodes(), node) != nullptr) departing_nodes.push_back(node);
  }
  if (departing_nodes.empty()) return Status();
  if (departing_nodes.size() > 1) {
    return MakeError(ErrorCode::kInvalidArgument, "A change removes 1 storage node, not {}.",
                     departing_nodes.size());
  }
  if (!removal_check_) {
    // No handover starts for a removal that the remaining nodes cannot decide.
    SEQSPLIT_RETURN_IF_ERROR(BuildJointConfiguration(
        current, SubtractNodes(current.nodes(), removed_nodes_), context_.view));
    removal_check_.emplace(context_, departing_nodes.front());
  }
  return removal_check_->Poll();
}

Result<wire::Decision> CatalogChange::BuildDecision() {
  const wire::Configuration& current = context_.storage_set.GetConfiguration();
  wire::Decision decision;
  wire::Configuration& next = *decision.mutable_configuration() = BuildNextConfiguration(current);
  if (context_.storage_set.IsJoint()) return decision;
  SEQSPLIT_RETURN_IF_ERROR(PrepareChange());
  StorageNodes remaining_nodes = SubtractNodes(current.nodes(), removed_nodes_);
  if (remaining_nodes.size() < current.nodes_size()) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        next, BuildJointConfiguration(current, std::move(remaining_nodes), context_.view));
    next.mutable_excluded_nodes()->Add(removed_nodes_.begin(), removed_nodes_.end());
    if (removal_check_) removal_check_->AddHandover(next);
  } else {
    *decision.mutable_entries() = change_.entries;
    auto& change_ids = *next.mutable_recent_change_ids();
    if (change_ids.size() >= kMaxRecentChangeCount) change_ids.erase(change_ids.begin());
    change_ids.Add(change_id_);
    proposal_slot_ = current.slot();
  }
  was_proposed_ = true;
  return decision;
}

void CatalogChange::StartConfirmation() {
  phase_ = Phase::kConfirm;
  wire::ReplicationMessage request;
  *request.mutable_catalog_entries() = change_.entries;
  // The voters take the entries of a large decision from their votes.
  if (change_.is_ordered && SelectLaneBySize(request) == Lane::kRepair) request.Clear();
  using enum QuorumRound::Goal;
  round_ = std::make_unique<QuorumRound>(
      context_, services_.sync, change_.awaits_leases ? kConfirmed : kStored, std::move(request));
}

Status CatalogChange::PollConfirmation() {
  const QuorumRound::State state = round_->Poll();
  if (state == QuorumRound::State::kFailed)
    return std::unexpected(services_.lease.MakeQuorumError());
  if (state == QuorumRound::State::kSucceeded) phase_ = Phase::kDone;
  return {};
}

}  // namespace seqsplit
