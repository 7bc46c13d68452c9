#pragma once

#include <memory>
#include <mutex>
#include <utility>

namespace seqsplit {

// A shared pointer that several threads read and replace. In libstdc++ 12, a load of
// std::atomic<std::shared_ptr> releases its lock with relaxed order, and so races with a store.
template <typename Value>
class SharedSnapshot {
 public:
  using Pointer = std::shared_ptr<const Value>;

  explicit SharedSnapshot(Pointer pointer = nullptr) : pointer_(std::move(pointer)) {}

  Pointer GetValue() const {
    const std::scoped_lock lock(mutex_);
    return pointer_;
  }

  // Returns the previous value.
  Pointer ReplaceValue(Pointer pointer) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(pointer_, std::move(pointer));
  }

 private:
  mutable std::mutex mutex_;
  Pointer pointer_;
};

}  // namespace seqsplit
