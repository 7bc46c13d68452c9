#include "node/host/host_monitor.h"

#include <condition_variable>

#include "node/host/cpu_share_meter.h"
#include "node/host/heap_trimmer.h"
#include "node/node_metrics.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kInterval(800);
// A new cache becomes resident in a fraction of kInterval, beside the free pages of evicted spans.
constexpr int kTrimChecksPerInterval = 16;

double CountOpenFiles() {
  std::error_code ignored;
  return std::distance(fs::directory_iterator("/proc/self/fd", ignored), {});
}

double CountDirectoryBytes(const fs::path& directory) {
  double total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const uintmax_t byte_count = entry->file_size(error);
    if (!error) total_bytes += byte_count;
  }
  return total_bytes;
}

}  // namespace

std::jthread StartHostMonitor(const NodeSettings& settings, prometheus::Registry& registry,
                              HostMonitorOptions options) {
  return std::jthread([&, options = std::move(options)](const std::stop_token& stop) {
    const auto add_gauge = [&](const char* name, const char* help) -> prometheus::Gauge& {
      return AddGaugeFamily(registry, name, help).Add({});
    };
    auto& resident_bytes = add_gauge("process_resident_memory_bytes", "Resident memory");
    auto& allocated_bytes = add_gauge("seqsplit_allocated_memory_bytes",
                                      "Memory in use when last idle or above the budget");
    auto& open_files = add_gauge("process_open_fds", "Open file descriptors");
    auto& data_bytes =
        add_gauge("seqsplit_data_directory_bytes", "Size of the data directory's files");
    auto& cpu_share =
        add_gauge("seqsplit_cpu_share", "Share of the threads' time that other programs leave");
    CpuShareMeter meter(settings.thread_count);
    HeapTrimmer trimmer(options.memory_budget_bytes, options.heap_reserve_bytes);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never_notified;
    while (true) {
      resident_bytes.Set(ReadResidentBytes());
      allocated_bytes.Set(trimmer.GetAllocatedBytes());
      open_files.Set(CountOpenFiles());
      data_bytes.Set(CountDirectoryBytes(settings.data_directory));
      for (int index = 0; index < kTrimChecksPerInterval; ++index) {
        trimmer.TrimIfDue(options.is_idle(), HeapTrimmer::Clock::now());
        if (never_notified.wait_for(lock, stop, kInterval / kTrimChecksPerInterval,
                                    [&] { return stop.stop_requested(); }))
          return;
      }
      cpu_share.Set(meter.MeasureShare());
      options.on_cpu_share(cpu_share.Value());
    }
  });
}

}  // namespace seqsplit
