#include "cli/node_probes.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPreferenceTimeout{100};
constexpr milliseconds kProbeInterval{250};
constexpr int kMaxUnansweredProbeCount = kClientSilenceTimeout / kProbeInterval;

NodeHealth ProbeNode(const std::string& url, const std::filesystem::path& ca_file,
                     const std::stop_token& stop) {
  const Result<HttpClientReply> reply = SendHttpRequest(
      {.url = url + "/health", .ca_file = ca_file, .should_continue = [&](milliseconds silence) {
         return silence < kClientSilenceTimeout && !stop.stop_requested();
       }});
  if (!reply) return NodeHealth::kSilent;
  return reply->status == 200 ? NodeHealth::kReady : NodeHealth::kNotReady;
}

}  // namespace

NodeSelection SelectNode(std::span<const std::string> urls, const std::filesystem::path& ca_file) {
  if (urls.empty()) return {};
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<NodeHealth> healths(urls.size(), NodeHealth::kSilent);
  size_t pending_count = urls.size();
  const std::stop_source stop;
  std::vector<std::jthread> probes;
  probes.reserve(urls.size());
  for (size_t index = 0; index < urls.size(); ++index) {
    probes.emplace_back([&, index] {
      const NodeHealth health = ProbeNode(urls[index], ca_file, stop.get_token());
      const std::scoped_lock lock(mutex);
      healths[index] = health;
      --pending_count;
      changed.notify_one();
    });
  }
  std::unique_lock lock(mutex);
  changed.wait_for(lock, kPreferenceTimeout,
                   [&] { return pending_count == 0 || healths.front() == NodeHealth::kReady; });
  changed.wait(
      lock, [&] { return pending_count == 0 || std::ranges::max(healths) > NodeHealth::kSilent; });
  stop.request_stop();
  const auto best = std::ranges::max_element(healths);
  return {static_cast<size_t>(best - healths.begin()), *best};
}

// Probes overlap, because one lost packet delays a new connection by a whole second.
bool NodeMonitor::PollNode() {
  if (Clock::now() < last_probe_time_ + kProbeInterval) return true;
  last_probe_time_ = Clock::now();
  if (unanswered_probe_count_++ >= kMaxUnansweredProbeCount) return false;
  if (std::ssize(probes_) > kMaxUnansweredProbeCount) probes_.pop_front();
  probes_.emplace_back([this](const std::stop_token& stop) {
    if (ProbeNode(url_, ca_file_, stop) != NodeHealth::kSilent) unanswered_probe_count_ = 0;
  });
  return true;
}

}  // namespace seqsplit
