#include "base/request_memory.h"

#include <algorithm>

namespace seqsplit {

RequestMemory& RequestMemory::GetProcessMemory() {
  // Never destroyed, because a detached thread can hold a reservation when the process exits.
  static auto* const kMemory = new RequestMemory;
  return *kMemory;
}

Result<RequestMemory::Reservation> RequestMemory::TryReserveBytes(int64_t byte_count,
                                                                  int64_t headroom_bytes) {
  const std::scoped_lock lock(mutex_);
  if (reserved_bytes_ + byte_count + headroom_bytes - kAllowanceBytes > budget_limit_bytes_) {
    return MakeError(ErrorCode::kBusy,
                     "This node's memory budget has no {} free bytes for this request.",
                     byte_count + headroom_bytes);
  }
  return AddReservation(byte_count);
}

RequestMemory::Reservation RequestMemory::ReserveBytes(int64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  return AddReservation(byte_count);
}

RequestMemory::Reservation RequestMemory::AddReservation(int64_t byte_count) {
  reserved_bytes_ += byte_count;
  return {this, [byte_count](RequestMemory* memory) {
            const std::scoped_lock lock(memory->mutex_);
            memory->reserved_bytes_ -= byte_count;
          }};
}

int64_t RequestMemory::CountBudgetBytes() {
  const std::scoped_lock lock(mutex_);
  return std::max<int64_t>(reserved_bytes_ - kAllowanceBytes, 0);
}

void RequestMemory::SetBudgetLimit(int64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  budget_limit_bytes_ = byte_count;
}

}  // namespace seqsplit
