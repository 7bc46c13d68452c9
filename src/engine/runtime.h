#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "engine/memory_integrity.h"
#include "engine/memory_pools.h"
#include "kernels/rope.h"
#include "kernels/thread_pool.h"
#include "model/model.h"

namespace seqsplit {

// What every computation on one model shares. One thread and the pool's background task may use it
// at a time. It must outlive those computations, and `model` must outlive it.
struct Runtime {
  Runtime(const Model& model, int thread_count);
  // For a second model on the same threads. `shared_pool` must outlive it.
  Runtime(const Model& model, ThreadPool& shared_pool);

  // Calls run_item(index) on the pool for the indices from `next_index` up to `item_count`, until
  // should_yield() is true. Advances `next_index` by at least one, and returns whether it is done.
  template <typename RunItem>
  bool RunUntilYield(int item_count, int& next_index, const RunItem& run_item) {
    std::atomic<int> claimed_count = next_index;
    pool.ParallelFor(std::min(pool.GetThreadCount(), item_count - next_index), [&](int) {
      for (int index = claimed_count++; index < item_count; index = claimed_count++) {
        run_item(index);
        if (should_yield()) break;
      }
    });
    next_index = std::min(claimed_count.load(), item_count);
    return next_index == item_count;
  }

  const RopeTable& GetRope(int layer) const {
    return shape.GetLayer(layer).has_window ? window_rope : rope;
  }

  const Model& model;
  const ModelShape& shape;
  std::unique_ptr<ThreadPool> owned_pool;  // Null if the pool is shared.
  ThreadPool& pool;
  const RopeTable rope;
  const RopeTable window_rope;
  // For each layer, empty or a vector that is subtracted from every key. The softmax does not
  // change, and a large key bias no longer takes the range of the int8 codes.
  const std::vector<std::vector<float>> key_offsets;
  std::vector<uint32_t> key_offset_checksums;
  MemoryPools memory;
  MemoryIntegrity integrity;
  // The thread time of all decode stages so far, divided by the pool's thread count.
  std::atomic<int64_t> decode_time_ns = 0;
  // Returns whether the running pass should return to its caller. Called from every pool thread.
  std::function<bool()> should_yield = [] { return false; };
  // Called by whoever runs a pass to its end, before each resumption. It may block, and its error
  // ends the pass.
  std::function<Status()> wait_until_runnable = [] { return Status(); };

 private:
  Runtime(const Model& model, std::unique_ptr<ThreadPool> new_pool);
};

}  // namespace seqsplit
