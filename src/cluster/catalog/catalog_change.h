#pragma once

#include <functional>
#include <optional>
#include <set>

#include "cluster/catalog/paxos_proposer.h"
#include "cluster/catalog/removal_check.h"

namespace seqsplit {

// How long a call waits for a Paxos slot beside concurrent changes.
inline constexpr Duration kOrderingTimeout = std::chrono::seconds(20);

struct PreparedChange {
  Catalog::Entries entries;
  // See RegistryChange.
  bool is_ordered = false;
  bool accepts_record_loss = false;
  bool awaits_leases = true;
};

// One client's change of the catalog: syncs with a quorum, builds the change, applies it directly
// or through a PaxosProposer, and confirms it.
//
// A storage node is removed in three slots. Two take it out of the configuration, and it may vote
// on those. The third has the entry with the new cluster secret, which it never sees. The first
// is proposed only after a RemovalCheck.
class CatalogChange {
 public:
  // Checks the preconditions. It can run several times, always under the lease.
  using Builder = std::function<Result<PreparedChange>()>;

  CatalogChange(const CatalogServices& services, Builder build_change);
  CatalogChange(const CatalogChange&) = delete;
  CatalogChange& operator=(const CatalogChange&) = delete;

  // Returns nothing while it waits. Fails with the builder's error, or with kUnavailable, after
  // which the change can still take effect.
  std::optional<Result<ChangeApplied>> Poll();

 private:
  enum class Phase : uint8_t { kSync, kOrder, kConfirm, kDone };

  Status PollSync();
  Status PollOrder();
  // Returns nothing while it waits.
  std::optional<Status> PollRemovalCheck();
  Status PollConfirmation();
  Status PrepareChange();
  Result<wire::Decision> BuildDecision();
  void StartConfirmation();

  CatalogServices services_;
  ReplicationContext& context_;
  Builder build_change_;
  uint64_t change_id_;
  Instant deadline_;
  Instant last_lease_time_;
  Phase phase_ = Phase::kSync;
  std::unique_ptr<QuorumRound> round_;
  std::optional<PaxosProposer> proposer_;
  std::optional<uint64_t> proposal_slot_;  // Set once `proposer_` has proposed `change_`.
  std::optional<RemovalCheck> removal_check_;
  PreparedChange change_;
  std::set<NodeId> removed_nodes_;
  int proposal_count_ = 0;
  bool was_proposed_ = false;
  std::optional<Error> not_found_error_;
};

}  // namespace seqsplit
