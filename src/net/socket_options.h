#pragma once

// TCP settings for each channel. Options that the kernel lacks or forbids are skipped.

#include <cstdint>

#include "net/transport.h"

namespace seqsplit {

// Call it before connecting. A later retransmission timeout falls from 200 ms to the configured
// minimum only over a dozen round trips.
void ConfigureSendingSocket(int descriptor, Channel channel);
void ConfigureReceivingSocket(int descriptor, Channel channel);

// Makes BBR search for the link's rate again, keeping its window. Left alone, it raises an outdated
// estimate by only a quarter every eight round trips.
void RestartCongestionControl(int descriptor);

// Returns the bytes that were written and that the peer has not acknowledged.
int64_t CountUnacknowledgedBytes(int descriptor);

// True if this process may select BBR.
bool IsBbrAvailable();

}  // namespace seqsplit
