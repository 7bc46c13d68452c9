#include "cluster/catalog/restored_members.h"

#include <fmt/format.h>

#include <algorithm>

namespace seqsplit {
namespace {

// An entry's key ends with its writer's disk ID, so no tombstone from before a restore covers it.
// Its value is the node's key fingerprint.
std::string FormatKeyPrefix(const NodeId& node) {
  return fmt::format("{}{}/", kRestoredMemberKeyPrefix, node);
}

std::string FormatOwnKey(const ReplicationContext& context, const NodeId& node) {
  return fmt::format("{}{:016x}", FormatKeyPrefix(node),
                     context.store.GetStatus().state().disk_id());
}

void MergeEntries(ReplicationContext& context, const KeyFingerprints& keys) {
  Catalog::Entries entries;
  for (const auto& [node, key_fingerprint] : keys) {
    *entries.Add() = context.catalog.BuildEntry(wire::CatalogEntry::REGISTRY,
                                                FormatOwnKey(context, node), key_fingerprint);
  }
  context.catalog.Merge(entries);
}

}  // namespace

void SaveBackupMembers(ReplicationContext& context, const wire::MemberKeys& member_keys) {
  const wire::VoterState& voter = context.store.GetVoterState();
  if (!voter.needs_catch_up() || !voter.backup_members().empty()) return;
  for (const NodeId& node : context.storage_set.GetMembers()) {
    wire::MemberKey& member = *context.store.EditVoterState().add_backup_members();
    member.set_node_id(node);
    if (member_keys.keys().contains(node)) member.set_key_fingerprint(member_keys.keys().at(node));
  }
}

void RecordRestoredPeers(ReplicationContext& context) {
  KeyFingerprints keys;
  for (const wire::MemberKey& member : context.store.GetVoterState().backup_members()) {
    const NodeId& node = member.node_id();
    const wire::StoreStatus& status = context.directory.GetStatus(node);
    if (node != context.view.self && status.needs_catch_up() && status.state().is_backup() &&
        !context.catalog.IsRemoved(node) &&
        context.catalog.Find(wire::CatalogEntry::REGISTRY, FormatOwnKey(context, node)) ==
            nullptr) {
      keys[node] = member.key_fingerprint();
    }
  }
  if (!keys.empty()) MergeEntries(context, keys);
}

void DropCurrentBackupMembers(ReplicationContext& context) {
  auto& members = *context.store.EditVoterState().mutable_backup_members();
  const auto is_current_peer = [&](const wire::MemberKey& member) {
    return member.node_id() != context.view.self &&
           context.storage_set.GetMembers().contains(member.node_id());
  };
  members.erase(std::remove_if(members.begin(), members.end(), is_current_peer), members.end());
}

void RecordRestoredMembers(ReplicationContext& context, bool are_all_replicas_replaced) {
  const wire::Configuration& configuration = context.storage_set.GetConfiguration();
  KeyFingerprints keys;
  for (const wire::MemberKey& member : context.store.GetVoterState().backup_members())
    keys[member.node_id()] = member.key_fingerprint();
  for (const NodeId& node : context.storage_set.GetMembers()) keys.try_emplace(node);
  for (const wire::MemberKey& member : configuration.member_keys()) {
    if (keys.contains(member.node_id())) keys[member.node_id()] = member.key_fingerprint();
  }
  // `seqsplit recover` has accepted the loss of their copies.
  for (const wire::LostNode& lost : configuration.identity().lost_nodes()) {
    if (!context.storage_set.GetMembers().contains(lost.node_id())) keys.erase(lost.node_id());
  }
  // A handover leaves copies on two machines, so the restore of one store loses none.
  const auto lagging_count = std::ranges::count_if(
      context.storage_set.GetMembers(),
      [&](const NodeId& node) { return context.directory.GetStatus(node).needs_catch_up(); });
  if (lagging_count < kCommitMachineCount && !are_all_replicas_replaced) {
    for (const NodeId& node : context.catalog.GetRemovedNodes()) keys.erase(node);
  }
  MergeEntries(context, keys);
  context.store.EditVoterState().clear_backup_members();
}

bool IsRestoredMember(const Catalog& catalog, const NodeId& node) {
  return !catalog.ListRegistry(FormatKeyPrefix(node)).empty();
}

Catalog::Entries BuildRestoredMemberTombstones(const Catalog& catalog, const NodeId& node) {
  Catalog::Entries tombstones;
  for (const auto& [key, key_fingerprint] : catalog.ListRegistry(FormatKeyPrefix(node)))
    *tombstones.Add() = catalog.BuildEntry(wire::CatalogEntry::REGISTRY, key, std::nullopt);
  return tombstones;
}

KeyFingerprints ListPendingHandovers(const Catalog& catalog) {
  KeyFingerprints keys;
  for (const NodeId& node : catalog.GetRemovedNodes()) {
    for (const auto& [key, key_fingerprint] : catalog.ListRegistry(FormatKeyPrefix(node))) {
      if (keys[node].empty()) keys[node] = key_fingerprint;
    }
  }
  return keys;
}

}  // namespace seqsplit
