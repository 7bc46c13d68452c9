#pragma once

// What the shells of a storage node and of a worker node both do for their cores.

#include "cluster/outbox.h"
#include "node/peers/peer_network.h"

namespace seqsplit {

// Unlike steady_clock, this clock runs while the machine is suspended, so leases expire.
Instant ReadBootClock();

void WriteLogEntry(const LogEntry& entry);

void SendCoreMessage(PeerNetwork& network, OutgoingMessage message);

}  // namespace seqsplit
