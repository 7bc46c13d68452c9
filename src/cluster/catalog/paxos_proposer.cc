#include "cluster/catalog/paxos_proposer.h"

namespace seqsplit {
namespace {

// The limit of the random delay doubles with each preemption.
constexpr Duration kInitialBackoffLimit = std::chrono::milliseconds(100);
constexpr int kMaxPreemptionCount = 7;

}  // namespace

PaxosProposer::PaxosProposer(const CatalogServices& services, std::set<NodeId> departing_nodes,
                             DecisionBuilder build_decision, bool is_starved)
    : services_(services),
      departing_nodes_(std::move(departing_nodes)),
      build_decision_(std::move(build_decision)),
      is_starved_(is_starved),
      slot_(services.context.storage_set.GetSlot()),
      phase_(services.context.storage_set.IsJoint() ? Phase::kConfirmJointConfiguration
                                                    : Phase::kPrepare),
      next_round_time_(services.context.core.now) {
  ballot_.set_number(services.context.store.GetVoterState().acceptor().promised().number() + 1);
  ballot_.set_proposer_id(services.context.random());
}

std::optional<Status> PaxosProposer::Poll() {
  ReplicationContext& context = services_.context;
  if (context.storage_set.GetSlot() != slot_) return Status();
  if (!round_) {
    if (context.core.now >= next_round_time_) StartRound();
    return std::nullopt;
  }
  switch (round_->Poll()) {
    case QuorumRound::State::kPending:
      break;
    case QuorumRound::State::kSucceeded:
      return FinishPhase(round_->GetMergedVotes());
    case QuorumRound::State::kFailed:
      return std::unexpected(services_.lease.MakeQuorumError());
    case QuorumRound::State::kPreempted:
      if (preemption_count_ == kMaxPreemptionCount) {
        return MakeError(ErrorCode::kUnavailable, "Concurrent changes preempted this one {} times.",
                         preemption_count_);
      }
      ballot_.set_number(round_->GetMergedVotes().promised().number() + 1);
      next_round_time_ = context.core.now +
                         context.DrawDuration(kInitialBackoffLimit * (1 << preemption_count_++));
      phase_ = Phase::kPrepare;
      round_.reset();
  }
  return std::nullopt;
}

void PaxosProposer::StartRound() {
  wire::ReplicationMessage request;
  const bool has_ballot = phase_ != Phase::kConfirmJointConfiguration;
  if (has_ballot) *request.mutable_quorum_request()->mutable_ballot() = ballot_;
  if (is_starved_) request.mutable_quorum_request()->set_is_starved(true);
  if (phase_ == Phase::kAccept) *request.mutable_quorum_request()->mutable_decision() = decision_;
  round_.emplace(services_.context, services_.sync,
                 has_ballot ? QuorumRound::Goal::kStored : QuorumRound::Goal::kConfirmed,
                 std::move(request), departing_nodes_);
}

std::optional<Status> PaxosProposer::FinishPhase(const wire::AcceptorState& votes) {
  switch (phase_) {
    case Phase::kConfirmJointConfiguration:
      phase_ = Phase::kPrepare;
      break;
    case Phase::kPrepare: {
      SEQSPLIT_ASSIGN_OR_RETURN(decision_,
                                votes.has_decision() ? votes.decision() : build_decision_());
      phase_ = Phase::kAccept;
      break;
    }
    case Phase::kAccept:
      services_.context.catalog.Merge(decision_.entries());
      services_.context.storage_set.AdoptConfiguration(decision_.configuration());
      return Status();
  }
  StartRound();
  return std::nullopt;
}

}  // namespace seqsplit
