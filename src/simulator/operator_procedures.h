#pragma once

#include <string_view>

#include "simulator/history_checker.h"

namespace seqsplit::simulator {

// Fault names with this prefix select a procedure, which replaces the random faults.
inline constexpr std::string_view kProcedurePrefix = "procedure: ";
inline constexpr std::string_view kSurvivorProcedure = "procedure: outdated copies and a survivor";

// Runs a documented procedure to its end, without the waits that a careful operator would add.
//
// "rolling backup" drains, stops, copies and starts every node in turn, and checks that the copies
// have every token that was delivered before the first. "removals" removes all but the first two
// nodes, erases each disk at once, and checks that the running nodes have every delivered token.
// "move" stops a random set of nodes, which can be all, and starts them on copies of their stores.
// "empty disk beside stale nodes" runs the emptied first node with only the nodes that missed
// changes.
//
// kSurvivorProcedure copies every store, adds the last node, and starts the others on their copies.
// Each history then makes a change, and the last node returns. It checks that neither change
// reaches the other history. The copies lack later writes, so none may be running.
void RunProcedure(std::string_view fault_name, Environment& environment, SimulatedCluster& cluster,
                  const HistoryChecker& checker);

}  // namespace seqsplit::simulator
