#pragma once

// TCP settings for each channel. Options that the kernel lacks or forbids are skipped.

#include <chrono>
#include <cstdint>

#include "net/transport.h"

namespace seqsplit {

// Call it before connecting. A later retransmission timeout falls from 200 ms to the configured
// minimum only over a dozen round trips.
void ConfigureSendingSocket(int descriptor, Channel channel);
void ConfigureReceivingSocket(int descriptor, Channel channel);

// Makes BBR search for the link's rate again, keeping its window. Left alone, it raises an outdated
// estimate by only a quarter every eight round trips. Does nothing if
// IsMinRoundTripTimeOutdated holds for the socket and `recent_min_round_trip_time`.
void RestartCongestionControl(int descriptor, std::chrono::microseconds recent_min_round_trip_time);

// True if the path's round trip has risen so far above the socket's minimum of the last 300 s that
// a window sized from that minimum limits the rate. A restart copies that minimum into BBR and
// resets the 10 s timer that would expire it. See journal/rising-round-trip.md.
bool IsMinRoundTripTimeOutdated(std::chrono::microseconds socket_min_round_trip_time,
                                std::chrono::microseconds recent_min_round_trip_time);

// Fits the 1,280 bytes that every IPv6 path carries, and so the MTU of common tunnels.
inline constexpr int kSmallSegmentBytes = 1200;

// Limits the segments of both directions to kSmallSegmentBytes. Call it before connecting.
void UseSmallSegments(int descriptor);

// True if the connection has ended while it was retransmitting one segment repeatedly.
bool HasEndedInRetransmission(int descriptor);

// Returns the bytes that were written and that the peer has not acknowledged.
int64_t CountUnacknowledgedBytes(int descriptor);

// True if this process may select BBR.
bool IsBbrAvailable();

}  // namespace seqsplit
