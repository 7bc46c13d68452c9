#pragma once

#include <chrono>
#include <stop_token>

namespace seqsplit {

// When a request gives up the encoder. The embeddings that it has computed by then stay cached.
struct EmbeddingLimits {
  std::stop_token stop_token;
  // A document whose turn comes later is not embedded, so that a burst of requests leaves the CPUs
  // to the prefills of its first ones.
  std::chrono::steady_clock::time_point latest_start_time =
      std::chrono::steady_clock::time_point::max();
};

}  // namespace seqsplit
