#include "node/host/stall_monitor.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

namespace seqsplit {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr milliseconds kMinLoggedTickGap(100);

microseconds ConvertTime(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + microseconds(time.tv_usec);
}

}  // namespace

void StallMonitor::RecordTick() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const Sample sample{std::chrono::steady_clock::now(),
                      ConvertTime(usage.ru_utime) + ConvertTime(usage.ru_stime), usage.ru_nvcsw};
  const Sample previous = last_sample_.value_or(sample);
  last_sample_ = sample;
  if (sample.time - previous.time < kMinLoggedTickGap) return;
  spdlog::warn("the event loop stalled for {} ms, in which it ran for {} ms and slept {} times",
               (sample.time - previous.time) / milliseconds(1),
               (sample.cpu_time - previous.cpu_time) / milliseconds(1),
               sample.sleep_count - previous.sleep_count);
}

}  // namespace seqsplit
