#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/types.h"
#include "simulator/random_stream.h"

namespace seqsplit::simulator {

using Action = std::move_only_function<void()>;
using Counters = std::map<std::string, int64_t, std::less<>>;

enum class RandomPurpose : uint8_t {
  kProcessStart,
  kMessage,
  kConnection,
  kRefusal,
  kDiskSync,
  kSpanFile,
  kPrefillLayer,
  kDecodeStep,
  kStealTime,
  kSurvey,
};

// The time, the randomness and the results of one simulation. Not thread-safe. The inherited stream
// is for the profile, the workload and the faults: what the nodes do must not draw from it.
class Environment : public RandomStream {
 public:
  Environment(uint64_t seed, bool is_verbose)
      : RandomStream({seed}), seed_(seed), is_verbose_(is_verbose) {}

  uint64_t GetSeed() const { return seed_; }

  // Returns the time since the simulation began.
  Duration GetTime() const { return time_; }

  // Actions with equal times run in the order of their scheduling.
  void Schedule(Duration delay, Action action) {
    actions_.emplace(time_ + delay, std::move(action));
  }

  // Runs actions for `duration`, or until a violation.
  void RunFor(Duration duration) {
    const Duration end_time = time_ + duration;
    while (!violation_ && !actions_.empty() && actions_.begin()->first <= end_time) {
      auto next = actions_.extract(actions_.begin());
      time_ = next.key();
      next.mapped()();
    }
    if (!violation_) time_ = end_time;
  }

  template <typename... Keys>
  RandomStream CreateStream(RandomPurpose purpose, Keys... keys) const {
    return RandomStream({seed_, static_cast<uint64_t>(purpose), static_cast<uint64_t>(keys)...});
  }

  // The result depends only on the seed, the arguments and the current latency interval, so an
  // additional message or disk write changes no other latency.
  template <typename... Keys>
  Duration DrawLatency(Duration min, Duration max, RandomPurpose purpose, Keys... keys) const {
    return CreateStream(purpose, keys..., time_ / latency_interval_).DrawDuration(min, max);
  }

  // With a long `interval`, an event that moves by milliseconds usually keeps its latency.
  void SetLatencyInterval(Duration interval) { latency_interval_ = interval; }

  // Records that a branch of interest was reached.
  void Count(std::string_view name) {
    const auto found = counters_.find(name);
    ++(found != counters_.end() ? found->second : counters_[std::string(name)]);
  }

  // Ends the simulation. `checker` names the broken promise. Only the first violation is kept.
  template <typename... Arguments>
  void ReportViolation(std::string_view checker, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
    if (violation_) return;
    violation_ = fmt::format("[{}] at {:.3f} s: {}", checker, GetSeconds(),
                             fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  template <typename... Arguments>
  void Log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_verbose_) return;
    fmt::print("{:9.4f} {}\n", GetSeconds(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void EnableLog() { is_verbose_ = true; }
  bool IsVerbose() const { return is_verbose_; }
  const std::optional<std::string>& GetViolation() const { return violation_; }
  const Counters& GetCounters() const { return counters_; }

 private:
  double GetSeconds() const { return std::chrono::duration<double>(time_).count(); }

  uint64_t seed_;
  Duration latency_interval_{1};
  bool is_verbose_;
  Duration time_{0};
  std::multimap<Duration, Action> actions_;
  Counters counters_;
  std::optional<std::string> violation_;
};

}  // namespace seqsplit::simulator
