#pragma once

// Requests for /health, with which a client tests nodes. docs/api.md describes the procedure.

#include <atomic>
#include <chrono>
#include <deque>
#include <filesystem>
#include <span>
#include <string>
#include <thread>

namespace seqsplit {

// A node has failed if it sends nothing for this long: four times a stream's keep-alive interval.
inline constexpr std::chrono::milliseconds kClientSilenceTimeout{1000};

// In increasing order of preference.
enum class NodeHealth : uint8_t { kSilent, kNotReady, kReady };

struct NodeSelection {
  size_t index = 0;
  NodeHealth health = NodeHealth::kSilent;
};

// Probes all `urls` at once and returns the first of those with the best health. Waits 100 ms for
// an earlier URL, and kClientSilenceTimeout for any reply.
NodeSelection SelectNode(std::span<const std::string> urls, const std::filesystem::path& ca_file);

// Tests that a node is alive while it sends nothing. Not thread-safe.
class NodeMonitor {
 public:
  NodeMonitor(std::string url, std::filesystem::path ca_file)
      : url_(std::move(url)), ca_file_(std::move(ca_file)) {}

  // Starts a probe if one is due, and does not block. Returns false once no probe has had a reply
  // for kClientSilenceTimeout. Call it several times a second.
  bool PollNode();

 private:
  using Clock = std::chrono::steady_clock;

  const std::string url_;
  const std::filesystem::path ca_file_;
  Clock::time_point last_probe_time_ = Clock::now();
  std::atomic<int> unanswered_probe_count_ = 0;
  std::deque<std::jthread> probes_;
};

}  // namespace seqsplit
