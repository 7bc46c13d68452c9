#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/outbox.h"
#include "cluster/peer_identity.h"
#include "cluster/record_service.h"
#include "cluster/rejoin_request.h"
#include "cluster/view.h"

namespace seqsplit {

struct ReplicationSettings {
  Duration retention_period = std::chrono::days(30);  // 0 keeps records until they are deleted.
  uint64_t random_seed = 0;                           // Differs between starts.
  // Markers last this long, or two retention periods if that is longer.
  Duration min_marker_lifetime = std::chrono::days(1);
  // The node that creates the cluster, and each upgraded one, merges these at version 0. So any
  // write supersedes them, and of two nodes' values the greater wins.
  RegistryEntries initial_registry_entries;
  AdmissionSettings admission;
  bool has_seed = true;  // See Reconfiguration::ClaimFounderRole.
};

// One node's part in the replication of records and of the registry;
// docs/internals/replication.md describes the protocol. Actions go to `context.outbox`. `context`
// and `view` must outlive the object, and `view` must have an entry for this node. Not thread-safe.
class Replication : public RecordService {
 public:
  Replication(CoreContext& context, const ClusterView& view, const ReplicationSettings& settings,
              StoreSnapshot snapshot);
  ~Replication() override;

  void HandleTick();
  void HandleMessage(const NodeId& sender, const wire::ReplicationMessage& message);
  void HandleStoreEvent(StoreEvent event);
  void HandleConnectionReset(const NodeId& peer);
  void SetRetentionPeriod(Duration retention_period);

  // Returns false if the body of `envelope` must be dropped.
  bool AdmitSender(const NodeId& sender, const wire::Envelope& envelope);
  // Adds this node's identity to each message in the outbox, and drops what is not for members.
  void StampOutgoingMessages();

  // See PeerAdmission for these. UpdateAdmissions runs after each input.
  void SetPeerIdentities(PeerIdentities identities);
  std::vector<AdmittedPeer> UpdateAdmissions();
  bool IsAdmitted(const NodeId& node) const;
  const wire::MemberKeys& GetMemberKeys() const;
  KeyFingerprints ListUnrecordedKeys() const;

  const std::optional<RejoinRequest>& GetRejoinRequest() const;

  // Serves ReadRecordCall, CancelCall, DeleteCall, ListRecordsCall and the calls on
  // the registry, and ignores other calls. Each gets exactly one event unless it is closed. It
  // also serves ExportCall, WriteAuditCall, ReadAuditCall, RetainRecordCall and
  // AcceptRecordLossCall.
  void HandleCall(CallId call_id, const ClientCall& call);
  void CloseCall(CallId call_id);

  // Returns the registry as this node last learned it, with or without a lease.
  std::vector<std::pair<std::string, std::string>> ListRegistryEntries(
      const std::string& key_prefix) const;
  // Returns a hash of those entries with their versions, or 0 if there are none.
  uint64_t HashRegistryEntries(const std::string& key_prefix) const;
  // Increases with each change of the registry.
  uint64_t GetRegistryRevision() const;

  // These two read AUDIT entries, with or without a lease. An absent entry has an empty value.
  RegistryEntries ListAuditValues(const std::string& key_prefix) const;
  std::string FindAuditValue(const std::string& key) const;

  bool IsDeleted(const std::string& response_id) const;
  bool IsErasedOrExpired(const wire::RecordMetadata& record) const;
  bool IsPurged(const std::string& principal) const;
  bool IsBlobDeleted(const std::string& owner_id, const std::string& blob_id) const;
  bool HasDeletionMarker(const std::string& key) const;
  // These two return and clear what this node has learned since their last call.
  std::vector<std::string> TakeNewPurges();
  std::vector<wire::ContextErasure> TakeNewErasures();
  std::vector<wire::ContextErasure> ListErasures() const;

  // True if no record that was written here is still being copied to its replicas, and no change
  // awaits its confirmation.
  bool IsIdle() const;
  // True if this store should have every record, as in a cluster of up to kReplicaCount stores, and
  // a reachable peer is still copying records that lack a replica.
  bool AwaitsCopies() const;

  // True while the copies of this node's previous store are being restored. False while a storage
  // node is unreachable, because restoration then cannot finish.
  bool IsBeingRestored() const;

  // True if open records can commit, which needs no lease.
  bool ReachesTwoStores() const;

  // Returns the `storage` object of `GET /v1/cluster`.
  nlohmann::json DescribeStatus() const;

  int64_t GetClusterTimeMs() const;

  bool HasLease() const override;
  bool CanCommit() const override;
  std::vector<NodeId> ListBlockingFailedStores() const override;
  void PrepareRecord(const wire::ResponseHeader& header) override;
  void CreateRecord(SharedHeader header, std::vector<NodeId> compute_nodes) override;
  void OpenRecord(const std::string& response_id) override;
  void AppendTokens(const std::string& response_id, std::span<const wire::Token> tokens) override;
  void CancelRecord(const std::string& response_id) override;
  void CloseRecord(const std::string& response_id) override;
  void FindIdempotentResponse(CallId call_id, const std::string& principal,
                              const std::string& idempotency_key) override;
  std::vector<RecordEvent> TakeEvents() override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace seqsplit
