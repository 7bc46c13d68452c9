#pragma once

#include <cstdint>
#include <string>

namespace seqsplit {

struct ProgressUnit {
  const char* name = "MB";
  double size = 1e6;
};

// Shows progress on standard error: a bar on a terminal, else a line every 10%. Not
// thread-safe.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total_count, ProgressUnit unit = {});
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void Update(uint64_t finished_count);

 private:
  std::string label_;
  uint64_t total_count_;
  ProgressUnit unit_;
  bool is_terminal_;
  int shown_step_ = -1;
};

}  // namespace seqsplit
