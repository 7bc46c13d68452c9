#include "model/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

namespace seqsplit {

ProgressBar::ProgressBar(std::string label, uint64_t total_count, ProgressUnit unit)
    : label_(std::move(label)),
      total_count_(std::max<uint64_t>(total_count, 1)),
      unit_(unit),
      is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_ && shown_step_ >= 0) std::fputc('\n', stderr);
}

void ProgressBar::Update(uint64_t finished_count) {
  constexpr int kBarWidth = 16;
  const double share = std::min(1.0, static_cast<double>(finished_count) / total_count_);
  const int step = static_cast<int>(share * (is_terminal_ ? 1000 : 10));
  if (std::exchange(shown_step_, step) == step) return;
  const std::string line =
      fmt::format("{} [{:<{}}] {:.0f}/{:.0f} {}{}", label_, std::string(share * kBarWidth, '#'),
                  kBarWidth, finished_count / unit_.size, total_count_ / unit_.size, unit_.name,
                  is_terminal_ ? '\r' : '\n');
  // The stream `stderr` would escape the carriage return.
  dprintf(STDERR_FILENO, "%s", line.c_str());
}

}  // namespace seqsplit
