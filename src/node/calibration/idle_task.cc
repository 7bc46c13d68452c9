#include "node/calibration/idle_task.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "engine/runtime.h"

namespace seqsplit {
namespace {

// Every node repeats an idle task after each restart, so an exception would stop the whole cluster.
Status CallCatchingExceptions(const IdleTask::Function& function, IdleTask& task) try {
  return function(task);
} catch (const std::exception& error) {
  return MakeError(ErrorCode::kInternal, "{}", error.what());
}

}  // namespace

IdleTask::IdleTask(Function function, Clock::duration pause_timeout)
    : pause_timeout_(pause_timeout),
      thread_([this, function = std::move(function)] { RunFunction(function); }) {}

IdleTask::~IdleTask() { RequestCancellation(); }

void IdleTask::RequestCancellation() {
  const std::scoped_lock lock(mutex_);
  is_cancelled_ = true;
  UpdateYieldFlag();
}

void IdleTask::SetResources(const SpareResources& resources) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(resources_, resources) != resources) UpdateYieldFlag();
}

std::optional<Status> IdleTask::GetResult() const {
  const std::scoped_lock lock(mutex_);
  return result_;
}

Status IdleTask::WaitUntilRunnable() {
  if (!should_yield_) return {};
  std::unique_lock lock(mutex_);
  const Clock::time_point start_time = Clock::now();
  has_changed_.wait_for(lock, pause_timeout_, [this] {
    return resources_.is_idle || is_cancelled_ || IsShortOfMemory();
  });
  paused_time_ += Clock::now() - start_time;
  if (is_cancelled_) return MakeError(ErrorCode::kCancelled, "the idle task was cancelled");
  if (should_yield_) return MakeError(ErrorCode::kBusy, "requests need the node");
  return {};
}

void IdleTask::AttachRuntime(Runtime& runtime) {
  runtime.should_yield = [this] { return should_yield_.load(); };
  runtime.wait_until_runnable = [this] { return WaitUntilRunnable(); };
}

bool IdleTask::TryReserveMemory(int64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (byte_count + additional_bytes_ > resources_.free_bytes) return false;
  reserved_bytes_ = std::max(reserved_bytes_, byte_count);
  return true;
}

std::shared_ptr<void> IdleTask::TryReserveAdditionalMemory(int64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (byte_count + additional_bytes_ > resources_.free_bytes) return nullptr;
  additional_bytes_ += byte_count;
  UpdateYieldFlag();
  return {this, [byte_count](IdleTask* task) {
            const std::scoped_lock release_lock(task->mutex_);
            task->additional_bytes_ -= byte_count;
            task->UpdateYieldFlag();
          }};
}

IdleTask::Clock::duration IdleTask::GetPausedTime() const {
  const std::scoped_lock lock(mutex_);
  return paused_time_;
}

void IdleTask::RunFunction(const Function& function) {
  // The threads that the function starts inherit this value.
  setpriority(PRIO_PROCESS, gettid(),
              std::max(getpriority(PRIO_PROCESS, gettid()), kIdleTaskNiceValue));
  while (!GetResult()) {
    Status status = WaitUntilRunnable();
    if (status) status = CallCatchingExceptions(function, *this);
    const std::scoped_lock lock(mutex_);
    reserved_bytes_ = 0;
    UpdateYieldFlag();
    if (status || status.error().code != ErrorCode::kBusy) result_ = std::move(status);
  }
}

void IdleTask::UpdateYieldFlag() {
  should_yield_ = !resources_.is_idle || is_cancelled_ || IsShortOfMemory();
  has_changed_.notify_all();
}

}  // namespace seqsplit
