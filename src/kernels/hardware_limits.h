#pragma once

#include <chrono>

#include "kernels/thread_pool.h"

namespace seqsplit {

// Returns the int8 operations per second (two for each multiply-add) that all threads of `pool`
// reach together on registers, with the current instruction set. Blocks for `duration`.
double MeasureInt8Peak(ThreadPool& pool,
                       std::chrono::milliseconds duration = std::chrono::milliseconds(50));

// Returns the bytes per second that all threads of `pool` read together from a temporary buffer of
// 256 MiB. Blocks for `duration` plus the time to fill the buffer.
double MeasureMemoryBandwidth(ThreadPool& pool,
                              std::chrono::milliseconds duration = std::chrono::milliseconds(50));

}  // namespace seqsplit
