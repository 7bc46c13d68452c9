#pragma once

#include <map>

#include "cluster/replication/replication_context.h"

namespace seqsplit {

// One request to every reachable member, this node included, and the replies. A member is asked
// when it becomes reachable, and again, with its reply discarded, when its epoch changes.
class Broadcast {
 public:
  enum class Audience : uint8_t {
    kStorageNodes,  // Every reachable member.
    kStorageSet,    // Those of them that the configuration lists.
  };

  // Sends the request.
  Broadcast(ReplicationContext& context, Audience audience, wire::ReplicationMessage request);
  Broadcast(const Broadcast&) = delete;
  Broadcast& operator=(const Broadcast&) = delete;

  // Returns true if every reachable member of the audience has replied. That can be none, so
  // a caller that concludes anything from the absence of a value has to count the replies.
  bool Poll();

  // Holds only nodes that were members at the last Poll.
  const std::map<NodeId, wire::ReplicationMessage>& GetReplies() const { return replies_; }
  // True if `node` was asked, is reachable, and still has the epoch of that request.
  bool IsCurrent(const NodeId& node) const;
  Duration GetElapsedTime() const { return context_.core.now - start_time_; }

 private:
  struct Recipient {
    ConnectionEpoch epoch;
    Messenger::Subscription subscription;
  };

  ReplicationContext& context_;
  Audience audience_;
  wire::ReplicationMessage request_;
  Instant start_time_;
  std::map<NodeId, Recipient> recipients_;
  std::map<NodeId, wire::ReplicationMessage> replies_;
};

}  // namespace seqsplit
