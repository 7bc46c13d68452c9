#pragma once

#include <string_view>

#include "simulator/history_checker.h"

namespace seqsplit::simulator {

// Fault names with this prefix select a procedure, which replaces the random faults.
inline constexpr std::string_view kProcedurePrefix = "procedure: ";
inline constexpr std::string_view kRestoreProcedure = "procedure: restore with a survivor";
inline constexpr std::string_view kStagedRestoreProcedure =
    "procedure: restore with a survivor, removed nodes last";

// Runs a documented procedure to its end, without the waits that a careful operator would add.
//
// "rolling backup" drains, stops, copies and starts every node in turn, and checks that the copies
// have every token that was delivered before the first. "removals" removes all but the first two
// nodes, erases each disk at once, and checks that the running nodes have every delivered token.
//
// kRestoreProcedure backs up every node, adds the last one, and removes all others but the first
// two before their copies are repaired. It restores all backups, and the last node returns. It then
// checks the remaining nodes in the same way. A restore undoes later writes, so none may be
// running. In kStagedRestoreProcedure the removed nodes start after the others have caught up.
void RunProcedure(std::string_view fault_name, Environment& environment, SimulatedCluster& cluster,
                  const HistoryChecker& checker);

}  // namespace seqsplit::simulator
