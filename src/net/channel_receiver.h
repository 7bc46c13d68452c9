#pragma once

#include "net/transport_state.h"

namespace seqsplit {

// Passes each frame of an authenticated connection to the frame handler, until the connection is
// closed. Throws std::runtime_error if it fails or a frame exceeds the size limits.
asio::awaitable<void> ReceiveFrames(TransportState& state, Connection& connection, Channel channel);

}  // namespace seqsplit
