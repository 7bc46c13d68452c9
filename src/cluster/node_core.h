#pragma once

#include <memory>
#include <variant>

#include "cluster/cluster_settings.h"
#include "cluster/external_memory.h"
#include "cluster/membership.h"
#include "cluster/outbox.h"
#include "cluster/peer_identity.h"
#include "cluster/planner.h"
#include "cluster/rejoin_request.h"
#include "cluster/session_context.h"
#include "cluster/timing.h"

namespace seqsplit {

struct Tick {};

struct MessageReceived {
  NodeId sender;
  wire::Envelope envelope;
  SharedBytes attachment;
};

// A connection with `peer` was replaced or its queue overflowed, so messages in either direction
// may have been lost. Both ends get this input.
struct ConnectionReset {
  NodeId peer;
};

struct CallStarted {
  CallId call_id = 0;
  ClientCall call;
};

struct CallClosed {
  CallId call_id = 0;
};

// MembershipInput carries what the shell measures and learns: link rates, CPU share, a drain
// request.
using CoreInput =
    std::variant<Tick, MessageReceived, ConnectionReset, CallStarted, CallClosed, ExecutorEvent,
                 StoreEvent, SpanFileEvent, MembershipInput, PeerIdentities, ExternalMemory>;

struct CoreSettings {
  MembershipSettings membership;
  AdmissionSettings admission;
  bool has_seed = true;  // See ReplicationSettings.
  // The registry's settings replace the floors, the calibration, the deadline and the retention.
  PlannerSettings planner;
  Duration default_deadline = std::chrono::seconds(4);
  Duration retention_period = std::chrono::days(30);
  uint64_t random_seed = 0;  // Differs between starts.
  Balancing balancing = Balancing::kAuto;
  // See ReplicationSettings. Its settings also apply until the registry has its own.
  RegistryEntries initial_registry_entries;
  // Evaluated at each change of the registry. While it is true, the node starts no response.
  std::function<bool(const RegistryReader&)> is_model_replaced;
  Timing timing;
  double min_saving_benefit = kMinSavingBenefit;  // Only the simulator uses another value.
  bool keeps_spares = true;                       // Likewise.
};

// One node's state machines: membership, replication, scheduler, gateway and worker. It has no I/O,
// no clock and no threads. Not thread-safe.
class NodeCore {
 public:
  NodeCore(CoreSettings settings, StoreSnapshot snapshot, Instant now);
  ~NodeCore();

  // Applies one input and returns the actions that result.
  [[nodiscard]] Outbox HandleInput(CoreInput input, Instant now, int64_t unix_ms);

  const Membership& GetMembership() const;
  // Unlike the view of GetMembership, it has the worker nodes.
  const ClusterView& GetComputeView() const;

  // See PeerAdmission.
  bool IsAdmitted(const NodeId& node) const;
  const wire::MemberKeys& GetMemberKeys() const;
  KeyFingerprints ListUnrecordedKeys() const;

  // See WorkerRelay.
  const std::map<NodeId, std::string>& GetUnrecordedWorkerExclusions() const;
  // See WorkerRestrictions.
  uint64_t GetWorkerExclusionHash() const;

  // Each change of the settings gives a new pointer, and assigns a new value to the planner.
  const std::shared_ptr<const ClusterSettings>& GetSettings() const;
  const Planner& GetPlanner() const;

  // Returns the registry's entries as this node last learned them, with or without a lease.
  std::vector<std::pair<std::string, std::string>> ListRegistryEntries(
      const std::string& key_prefix) const;

  uint64_t GetRegistryRevision() const;  // Increases with each change of the registry.

  // See ClusterClock.
  int64_t GetClusterTimeMs() const;

  bool IsErasedOrExpired(const wire::RecordMetadata& record) const;
  bool IsPurged(const std::string& principal) const;

  // True if this node may answer clients.
  bool HasLease() const;

  // True if this node can admit requests. It is StatusRead::is_ready.
  bool IsReady() const;

  // True if this node can commit the tokens of its open streams, which needs no lease.
  bool CanCommit() const;

  const std::optional<RejoinRequest>& GetRejoinRequest() const;

  // True if this node runs no task and serves no stream, so a draining node can exit.
  bool IsIdle() const;
  bool AwaitsCopies() const;  // See Replication::AwaitsCopies.

  // Returns the bytes of the spans in this node's memory.
  int64_t CountCacheBytes() const;
  // Returns the budget that no reservation or takeover needs. It is the limit of
  // ExternalMemory::optional_bytes, and of a further increase of request_bytes.
  int64_t CountUnneededBytes() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace seqsplit
