#pragma once

// The registry entries that reveal a removal whose handover a restore has undone.
//
// A store that catches up after a restore of several writes one entry for each storage node of its
// backup and of its configuration. A later removal sees those of its node, and deletes them. So a
// node that is removed and still has an entry was removed in a history that the restore has lost,
// and its restored disk can hold the last copy of a record. Its handover is then pending.

#include "cluster/replication/replication_context.h"

namespace seqsplit {

inline constexpr std::string_view kRestoredMemberKeyPrefix = "restored_member/";

// Sets VoterState::backup_members, if the store has a configuration and has yet to catch up.
void SaveBackupMembers(ReplicationContext& context, const wire::MemberKeys& member_keys);

// Writes the entry of each peer that is being restored too. Those peers can catch up and serve,
// and be removed again, without this store ever catching up with them.
void RecordRestoredPeers(ReplicationContext& context);

// Drops the peers that are still members from VoterState::backup_members, at the catch-up. Their
// removal would follow the restore, so it needs no late handover.
void DropCurrentBackupMembers(ReplicationContext& context);

// Writes the entries, and clears VoterState::backup_members. Runs when the store catches up without
// a quorum of voters, or after kReplicaCount stores were replaced together
// (`are_all_replicas_replaced`).
void RecordRestoredMembers(ReplicationContext& context, bool are_all_replicas_replaced);

bool IsRestoredMember(const Catalog& catalog, const NodeId& node);

// Returns the tombstones of the entries of `node`.
Catalog::Entries BuildRestoredMemberTombstones(const Catalog& catalog, const NodeId& node);

// Returns the removed nodes that have an entry. A key is empty if the backup recorded none.
KeyFingerprints ListPendingHandovers(const Catalog& catalog);

}  // namespace seqsplit
