#include "cluster/catalog/peer_admission.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

// A receiver that learned a secret before an earlier removal could pass it on to that removed node.
void AppendRemovals(const Catalog& catalog, Catalog::Entries& entries) {
  for (const NodeId& node : catalog.GetRemovedNodes()) {
    const std::string key = std::string(kRemovalKeyPrefix) + node;
    if (const wire::CatalogEntry* removal = catalog.Find(wire::CatalogEntry::REGISTRY, key);
        removal != nullptr && std::ranges::count(entries, key, &wire::CatalogEntry::key) == 0) {
      *entries.Add() = *removal;
    }
  }
}

}  // namespace

PeerAdmission::PeerAdmission(ReplicationContext& context, CatalogSync& sync,
                             const CatalogLease& lease, AdmissionSettings settings)
    : context_(context),
      sync_(sync),
      lease_(lease),
      settings_(std::move(settings)),
      member_keys_(settings_.stored_keys) {
  UpdateMemberKeys();
}

void PeerAdmission::SetIdentities(PeerIdentities identities) {
  authenticated_removals_ = std::move(identities.removed_nodes);
  std::erase_if(peers_, [&](const auto& entry) {
    const auto identity = identities.peers.find(entry.first);
    return identity == identities.peers.end() ||
           identity->second.key_fingerprint != entry.second.identity.key_fingerprint;
  });
  for (auto& [node, identity] : identities.peers) peers_[node].identity = std::move(identity);
}

std::vector<AdmittedPeer> PeerAdmission::UpdateState() {
  UpdateMemberKeys();
  PublishSecret();
  std::vector<AdmittedPeer> admitted_peers;
  for (auto& [node, peer] : peers_) {
    if (!IsAdmitted(node) && KnowsCurrentSecret(peer)) {
      if (!peer.request_time) {
        peer.request_time = context_.core.now;
        for (const NodeId& member : context_.storage_set.GetMembers())
          sync_.RequestExchange(member);
      }
      peer.is_granted = CanGrantAdmission(node, *peer.request_time);
    }
    const bool is_admitted = IsAdmitted(node);
    if (std::exchange(peer.was_admitted, is_admitted) && !peer.has_dropped_messages) continue;
    if (!is_admitted) continue;
    peer.is_loss_report_due |= peer.has_dropped_messages;
    admitted_peers.push_back({node, std::exchange(peer.has_dropped_messages, false)});
  }
  return admitted_peers;
}

void PeerAdmission::UpdateMemberKeys() {
  const wire::Configuration& configuration = context_.storage_set.GetConfiguration();
  // An emptied store can first learn a configuration that predates its own admission. With a
  // lease that one is current, because the stores were rolled back.
  const bool is_outdated = configuration.slot() < member_keys_.slot() && !lease_.IsHeld();
  if (configuration.slot() == 0 || is_outdated ||
      std::exchange(configuration_slot_, configuration.slot()) == configuration.slot()) {
    return;
  }
  wire::MemberKeys updated;
  updated.set_cluster_id(configuration.identity().cluster_id());
  updated.set_slot(configuration.slot());
  auto& keys = *updated.mutable_keys();
  for (const wire::MemberKey& member : configuration.member_keys())
    keys[member.node_id()] = member.key_fingerprint();
  // Release 0.2.0 recorded no keys.
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (keys.contains(node)) continue;
    if (node == context_.view.self) {
      keys[node] = settings_.key_fingerprint;
    } else if (member_keys_.keys().contains(node)) {
      keys[node] = member_keys_.keys().at(node);
    } else if (settings_.announced_keys.contains(node)) {
      keys[node] = settings_.announced_keys.at(node);
    }
  }
  member_keys_ = std::move(updated);
}

// Without a lease, this node could have a secret and lack the removal that introduced it.
void PeerAdmission::PublishSecret() {
  if (settings_.configured_secret.empty() || !lease_.IsHeld() ||
      std::exchange(has_published_secret_, true)) {
    return;
  }
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::REGISTRY);
  entry.set_key(std::string(kSecretKeyPrefix) +
                EncodeHex(ComputeSha256(settings_.configured_secret)));
  entry.set_value(settings_.configured_secret);
  context_.catalog.MergeEntry(entry);
}

bool PeerAdmission::HasMemberKey(const NodeId& node, const std::string& key_fingerprint) const {
  const auto listed = member_keys_.keys().find(node);
  return listed != member_keys_.keys().end() && listed->second == key_fingerprint;
}

bool PeerAdmission::KnowsCurrentSecret(const Peer& peer) const {
  return peer.identity.knows_secret &&
         std::ranges::includes(authenticated_removals_, context_.catalog.GetRemovedNodes());
}

bool PeerAdmission::IsAdmitted(const NodeId& node) const {
  if (node == context_.view.self || settings_.key_fingerprint.empty()) return true;
  const auto found = peers_.find(node);
  if (found == peers_.end() || context_.catalog.IsRemoved(node) ||
      authenticated_removals_.contains(context_.view.self)) {
    return false;
  }
  const Peer& peer = found->second;
  if (HasMemberKey(node, peer.identity.key_fingerprint)) return true;
  if (peer.is_granted && KnowsCurrentSecret(peer)) return true;
  if (peer.member_slot > member_keys_.slot()) return true;
  const auto& recorded_keys = context_.storage_set.GetConfiguration().member_keys();
  const auto recorded = std::ranges::find(recorded_keys, node, &wire::MemberKey::node_id);
  if (recorded != recorded_keys.end())
    return recorded->key_fingerprint() == peer.identity.key_fingerprint;
  // Until a slot records a storage node's key, the announced one can be missing or outdated.
  return peer.member_slot != 0 && context_.storage_set.GetMembers().contains(node);
}

bool PeerAdmission::CanGrantAdmission(const NodeId& node, Instant request_time) const {
  // A node that knows no member yet, because it joins or awaits the upgrade, has only the secret.
  if (lease_.IsRenewedSince(request_time) || member_keys_.slot() == 0) return true;
  const StorageSet& storage_set = context_.storage_set;
  const wire::StoreStatus& status = context_.store.GetStatus();
  // A storage node that lost its key with its disk can be needed for the majority. Every change is
  // on two machines, so the other storage nodes together know it too.
  const std::set<NodeId>& members = storage_set.GetMembers();
  return members.contains(node) && std::ranges::all_of(members, [&](const NodeId& member) {
           if (member == node) return true;
           if (member == context_.view.self) return status.is_loaded();
           const CatalogExchange* exchange = sync_.FindExchange(member);
           return exchange != nullptr && exchange->status.is_loaded() &&
                  exchange->start_time >= request_time &&
                  context_.core.now < exchange->start_time + kCatalogLeaseDuration;
         });
}

bool PeerAdmission::FilterIncomingMessage(const NodeId& sender, const wire::Envelope& envelope) {
  const auto peer = peers_.find(sender);
  if (peer != peers_.end()) peer->second.member_slot = envelope.member_slot();
  if (IsAdmitted(sender)) return true;
  if (peer != peers_.end()) {
    peer->second.has_dropped_messages |=
        envelope.has_replication() || envelope.has_session() || envelope.follows_loss();
  }
  return false;
}

void PeerAdmission::FilterOutgoingMessages() {
  const bool is_member = !settings_.key_fingerprint.empty() &&
                         HasMemberKey(context_.view.self, settings_.key_fingerprint);
  auto& messages = context_.core.outbox.messages;
  std::erase_if(messages, [&](const OutgoingMessage& message) {
    if (message.envelope.has_membership() || IsAdmitted(message.destination)) return false;
    const auto peer = peers_.find(message.destination);
    if (peer != peers_.end()) peer->second.has_dropped_messages = true;
    return true;
  });
  for (OutgoingMessage& message : messages) {
    wire::Envelope& envelope = message.envelope;
    if (is_member) envelope.set_member_slot(member_keys_.slot());
    if (!IsAdmitted(message.destination)) {
      envelope.clear_body();
    } else if (const auto peer = peers_.find(message.destination); peer != peers_.end()) {
      envelope.set_follows_loss(std::exchange(peer->second.is_loss_report_due, false));
    }
    if (std::ranges::any_of(envelope.replication().catalog_entries(), HasSecret))
      AppendRemovals(context_.catalog, *envelope.mutable_replication()->mutable_catalog_entries());
  }
}

KeyFingerprints PeerAdmission::ListUnrecordedKeys() const {
  if (settings_.key_fingerprint.empty()) return {};
  KeyFingerprints keys(member_keys_.keys().begin(), member_keys_.keys().end());
  keys[context_.view.self] = settings_.key_fingerprint;
  for (const auto& [node, peer] : peers_) {
    if (IsAdmitted(node) && context_.view.IsReachable(node) &&
        peer.member_slot <= member_keys_.slot())
      keys[node] = peer.identity.key_fingerprint;
  }
  for (const wire::MemberKey& member : context_.storage_set.GetConfiguration().member_keys()) {
    const auto key = keys.find(member.node_id());
    if (key != keys.end() && key->second == member.key_fingerprint()) keys.erase(key);
  }
  for (const NodeId& node : context_.catalog.GetRemovedNodes()) keys.erase(node);
  return keys;
}

}  // namespace seqsplit
