#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace seqsplit {

// Keeps up to `max_idle_count` released objects, so that their memory is reused without page
// faults. Thread-safe, except for Fill. It must outlive its leases.
template <typename Object>
class ObjectPool {
 public:
  struct Releaser {
    ObjectPool* pool;
    void operator()(Object* released) const {
      std::unique_ptr<Object> object(released);
      const std::lock_guard lock(pool->mutex_);
      if (pool->idle_objects_.size() < pool->max_idle_count_) {
        pool->idle_objects_.push_back(std::move(object));
      }
    }
  };
  using Lease = std::unique_ptr<Object, Releaser>;

  explicit ObjectPool(size_t max_idle_count) : max_idle_count_(max_idle_count) {}

  // Replaces the limit, and fills the pool with that many objects, which it returns.
  std::span<const std::unique_ptr<Object>> Fill(size_t max_idle_count) {
    max_idle_count_ = max_idle_count;
    idle_objects_.resize(max_idle_count);
    for (std::unique_ptr<Object>& object : idle_objects_) object = std::make_unique<Object>();
    return idle_objects_;
  }

  // Returns the most recently released object, or a new one.
  Lease Acquire() {
    const std::lock_guard lock(mutex_);
    if (idle_objects_.empty()) idle_objects_.push_back(std::make_unique<Object>());
    Lease lease(idle_objects_.back().release(), Releaser{this});
    idle_objects_.pop_back();
    return lease;
  }

 private:
  std::mutex mutex_;
  size_t max_idle_count_;
  std::vector<std::unique_ptr<Object>> idle_objects_;
};

}  // namespace seqsplit
