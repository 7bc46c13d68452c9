#pragma once

#include <map>
#include <string>

#include "cluster/outbox.h"
#include "simulator/environment.h"

namespace seqsplit::simulator {

// Checks each message that a node sends. A violation names its checker:
//   agreement  all nodes have the same configuration for one slot
//   secret     no node is sent the entry that removes it
class CatalogChecker {
 public:
  explicit CatalogChecker(Environment& environment) : environment_(environment) {}

  void CheckMessage(int sender, const OutgoingMessage& message);

 private:
  Environment& environment_;
  std::map<uint64_t, std::string> configurations_;  // Serialized, by slot.
};

}  // namespace seqsplit::simulator
