#pragma once

#include <atomic>

#include "base/error.h"

namespace seqsplit {

// Remembers whether any data that a computation used has failed its checksum. Data is checked after
// its use, so a result may leave the engine only if GetStatus succeeds after it was computed. A
// failure is permanent. Thread-safe.
class MemoryIntegrity {
 public:
  // `data_name` is a string literal.
  void RecordCheck(bool is_intact, const char* data_name) {
    if (!is_intact) corrupt_data_name_ = data_name;
  }

  // Fails with kDataCorrupt.
  Status GetStatus() const {
    const char* data_name = corrupt_data_name_;
    if (data_name == nullptr) return {};
    return MakeError(ErrorCode::kDataCorrupt, "memory error: the checksum of {} is wrong",
                     data_name);
  }

 private:
  std::atomic<const char*> corrupt_data_name_ = nullptr;
};

}  // namespace seqsplit
