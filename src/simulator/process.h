#pragma once

#include <deque>
#include <memory>

#include "simulator/environment.h"

namespace seqsplit::simulator {

// The timers of one simulated process. They stop while it is paused and end with it.
class Process {
 public:
  explicit Process(Environment& environment) : environment_(environment) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void Schedule(Duration delay, Action action) {
    environment_.Schedule(
        delay, [this, lifetime = std::weak_ptr(lifetime_), action = std::move(action)]() mutable {
          if (!lifetime.expired()) Run(std::move(action));
        });
  }

  // Runs `action` now, or when the process resumes.
  void Run(Action action) {
    if (is_paused_) {
      deferred_actions_.push_back(std::move(action));
    } else {
      action();
    }
  }

  void Pause() { is_paused_ = true; }
  bool IsPaused() const { return is_paused_; }

  // `first_action` runs ahead of everything that arrived during the pause.
  void Resume(Action first_action) {
    is_paused_ = false;
    first_action();
    for (Action& action : std::exchange(deferred_actions_, {})) action();
  }

 private:
  Environment& environment_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  bool is_paused_ = false;
  std::deque<Action> deferred_actions_;
};

}  // namespace seqsplit::simulator
