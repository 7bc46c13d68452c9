#pragma once

// Conditions that a cluster without faults or clients must reach. Each function describes one that
// does not hold yet, or returns nothing.

#include <map>
#include <optional>
#include <string>

#include "simulator/history_checker.h"

namespace seqsplit::simulator {

// Every node is idle, and has no task and no reservation.
std::optional<std::string> FindLeak(const SimulatedCluster& cluster);

// Every delivered token is on three machines, or on all if there are fewer. No disk has a deleted
// record, every emptied disk is restored, and all catalogs are equal.
std::optional<std::string> FindStorageProblem(
    const SimulatedCluster& cluster, const std::map<std::string, ResponseHistory>& responses);

// Describes a record with more than three copies, unless the cluster has fewer storage machines.
std::optional<std::string> FindSurplusCopy(const SimulatedCluster& cluster);

}  // namespace seqsplit::simulator
