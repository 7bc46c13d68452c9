#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>

namespace seqsplit {

inline constexpr size_t kCacheLineByteCount = 64;

// Returns uninitialised memory aligned to a cache line, to be released with FreeAligned. Requests
// of 2 MiB or more are aligned to huge pages and advised to use them. Throws std::bad_alloc.
void* AllocateAligned(size_t byte_count);
void FreeAligned(void* memory);

// Owns an uninitialised array from AllocateAligned. Movable; not synchronised.
template <typename T>
  requires std::is_trivially_copyable_v<T>
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size) { Reset(size); }
  AlignedBuffer(AlignedBuffer&& other) noexcept { *this = std::move(other); }
  AlignedBuffer& operator=(AlignedBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }
  ~AlignedBuffer() = default;

  // Sets the size. Allocates only to grow past the capacity, and then discards the contents.
  void Reset(size_t size) {
    if (size > capacity_) {
      data_.reset(static_cast<T*>(AllocateAligned(size * sizeof(T))));
      capacity_ = size;
    }
    size_ = size;
  }

  // The standard container names, so that the buffer converts to std::span.
  T* data() { return data_.get(); }
  const T* data() const { return data_.get(); }
  size_t size() const { return size_; }
  T* begin() { return data(); }
  T* end() { return data() + size_; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }

 private:
  struct Deleter {
    void operator()(T* memory) const { FreeAligned(memory); }
  };

  std::unique_ptr<T, Deleter> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace seqsplit
