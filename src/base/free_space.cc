#include "base/free_space.h"

namespace seqsplit {

Status CheckFreeSpace(const std::filesystem::path& directory, uint64_t byte_count,
                      uint64_t reserved_byte_count) {
  std::error_code ignored;  // The result is then the maximum, and the write reports the cause.
  const uintmax_t free_byte_count = std::filesystem::space(directory, ignored).available;
  if (byte_count == 0 || (free_byte_count >= reserved_byte_count &&
                          free_byte_count - reserved_byte_count >= byte_count)) {
    return {};
  }
  return MakeError(ErrorCode::kIoFailure,
                   "{} has too little free space: {} MiB are free, {} MiB are to be written, and "
                   "{} MiB are left for records",
                   directory.string(), free_byte_count >> 20, byte_count >> 20,
                   reserved_byte_count >> 20);
}

}  // namespace seqsplit
