#pragma once

// The registry entries that reveal a removal whose handover a restore has undone.
//
// A store that catches up without a quorum of voters writes one entry for each storage node of its
// backup and of its configuration. A later removal sees those of its node, and deletes them. So a
// node that is removed and still has an entry was removed in a history that the restore has lost,
// and its restored disk can hold the last copy of a record. Its handover is then pending.

#include "cluster/replication/replication_context.h"

namespace seqsplit {

inline constexpr std::string_view kRestoredMemberKeyPrefix = "restored_member/";

// Sets VoterState::backup_members, if the store has a configuration and has yet to catch up.
void SaveBackupMembers(ReplicationContext& context, const wire::MemberKeys& member_keys);

// Writes the entries. Runs when the store catches up without a quorum of voters.
void RecordRestoredMembers(ReplicationContext& context);

bool IsRestoredMember(const Catalog& catalog, const NodeId& node);

// Returns the tombstones of the entries of `node`.
Catalog::Entries BuildRestoredMemberTombstones(const Catalog& catalog, const NodeId& node);

// Returns the removed nodes that have an entry. A key is empty if the backup recorded none.
KeyFingerprints ListPendingHandovers(const Catalog& catalog);

}  // namespace seqsplit
