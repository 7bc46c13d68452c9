#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/catalog/catalog_lease.h"
#include "cluster/peer_identity.h"

namespace seqsplit {

// Decides which authenticated peers are members. Nothing but its cluster identity is taken from
// any other peer, or sent to it.
//
// A member has the key that the configuration records for its node ID, or a later configuration
// that records it. The cluster secret only asks for admission: a node grants that once it has
// renewed its lease, because it then knows every confirmed removal, even if its clock has stopped.
// Reconfiguration records the key next.
class PeerAdmission {
 public:
  PeerAdmission(ReplicationContext& context, CatalogSync& sync, const CatalogLease& lease,
                AdmissionSettings settings);

  void SetIdentities(PeerIdentities identities);

  // Follows the configuration and the lease. Returns the peers that have become admitted.
  std::vector<AdmittedPeer> UpdateState();

  bool IsAdmitted(const NodeId& node) const;

  // Returns false if the body of `envelope` must be dropped.
  bool FilterIncomingMessage(const NodeId& sender, const wire::Envelope& envelope);
  void FilterOutgoingMessages();

  const wire::MemberKeys& GetMemberKeys() const { return member_keys_; }
  // Returns the keys of members and of reachable admitted peers that the configuration lacks.
  KeyFingerprints ListUnrecordedKeys() const;

 private:
  struct Peer {
    AuthenticatedPeer identity;
    uint64_t member_slot = 0;             // From its latest Envelope.
    std::optional<Instant> request_time;  // When it first asked for admission with the secret.
    bool is_granted = false;
    bool was_admitted = false;
    bool has_dropped_messages = false;
    bool is_loss_report_due = false;
  };

  void UpdateMemberKeys();
  void PublishSecret();
  bool HasMemberKey(const NodeId& node, const std::string& key_fingerprint) const;
  bool KnowsCurrentSecret(const Peer& peer) const;
  bool CanGrantAdmission(const NodeId& node, Instant request_time) const;

  ReplicationContext& context_;
  CatalogSync& sync_;
  const CatalogLease& lease_;
  AdmissionSettings settings_;
  wire::MemberKeys member_keys_;
  uint64_t configuration_slot_ = 0;  // The latest one that UpdateMemberKeys has seen.
  std::map<NodeId, Peer> peers_;
  std::set<NodeId> authenticated_removals_;  // See PeerIdentities::removed_nodes.
  bool has_published_secret_ = false;
};

}  // namespace seqsplit
