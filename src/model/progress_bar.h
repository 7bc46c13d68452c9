#pragma once

#include <cstdint>
#include <string>

namespace seqsplit {

// Shows a transfer's progress on standard error: a bar on a terminal, else a line every 10%. Not
// thread-safe.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total_byte_count);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void Update(uint64_t finished_byte_count);

 private:
  std::string label_;
  uint64_t total_byte_count_;
  bool is_terminal_;
  int shown_step_ = -1;
};

}  // namespace seqsplit
