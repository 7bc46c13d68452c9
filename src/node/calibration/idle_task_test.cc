#include "node/calibration/idle_task.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>
#include <semaphore>

#include "calibration/generation.h"
#include "engine/plan_runner.h"

namespace seqsplit {
namespace {

Status WaitForResult(const IdleTask& task) {
  while (!task.GetResult()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return task.GetResult().value();
}

// Runs a pass that gets `resources` as its first layer begins. Returns the layers that it began.
Result<int> CountStartedLayers(const SpareResources& resources, IdleTask::Clock::duration timeout) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto model, LoadModel("random:tiny"));
  int layer_count = 0;
  const auto run_pass = [&](IdleTask& task) -> Status {
    EXPECT_FALSE(task.TryReserveMemory(101));
    EXPECT_TRUE(task.TryReserveMemory(100));
    Runtime runtime(*model, 2);
    task.AttachRuntime(runtime);
    const std::vector<TokenId> tokens(200);
    const Status status =
        PlanRunner(runtime).RunTokens(BuildPlan(runtime.shape, {{}}, 200, {}), tokens, 199, {},
                                      [&](TensorKind kind, int, int, MatrixView<const float>) {
                                        layer_count += kind == TensorKind::kLayerInput ? 1 : 0;
                                        task.SetResources(resources);
                                      });
    EXPECT_TRUE(!status && status.error().code == ErrorCode::kBusy);
    return {};
  };
  IdleTask task(run_pass, timeout);
  task.SetResources({.is_idle = true, .free_bytes = 100});
  SEQSPLIT_RETURN_IF_ERROR(WaitForResult(task));
  return layer_count;
}

TEST(IdleTaskTest, PassStopsWithinALayerForARequest) {
  EXPECT_EQ(CountStartedLayers({.is_idle = false, .free_bytes = 100}, {}).value(), 1);
}

TEST(IdleTaskTest, PassEndsWithoutAPauseIfRequestsNeedItsMemory) {
  for (const bool is_idle : {false, true}) {
    EXPECT_EQ(CountStartedLayers({is_idle, 99}, std::chrono::hours(1)).value(), 1);
  }
}

TEST(IdleTaskTest, RepeatsTheFunctionAfterItHasFreedItsMemory) {
  int call_count = 0;
  IdleTask task([&](IdleTask& self) -> Status {
    if (++call_count == 1 && self.TryReserveMemory(100)) self.SetResources({.is_idle = true});
    return self.WaitUntilRunnable();
  });
  task.SetResources({.is_idle = true, .free_bytes = 100});
  EXPECT_TRUE(WaitForResult(task));
  EXPECT_EQ(call_count, 2);
}

TEST(IdleTaskTest, AdditionalMemoryCountsUntilItsReservationIsDestroyed) {
  IdleTask task([](IdleTask& self) -> Status {
    EXPECT_FALSE(self.TryReserveAdditionalMemory(101));
    std::shared_ptr<void> reservation = self.TryReserveAdditionalMemory(40);
    EXPECT_FALSE(self.TryReserveMemory(61));
    EXPECT_TRUE(self.TryReserveMemory(60));
    self.SetResources({.is_idle = true, .free_bytes = 99});
    EXPECT_FALSE(self.WaitUntilRunnable());
    reservation.reset();
    return self.WaitUntilRunnable();
  });
  task.SetResources({.is_idle = true, .free_bytes = 100});
  EXPECT_TRUE(WaitForResult(task));
}

TEST(IdleTaskTest, PauseEndsWithIdlenessOrCancellation) {
  for (const bool is_cancelled : {false, true}) {
    std::binary_semaphore is_paused(0);
    IdleTask task([&](IdleTask& self) {
      self.SetResources({});
      is_paused.release();
      return self.WaitUntilRunnable();
    });
    task.SetResources({.is_idle = true});
    is_paused.acquire();
    is_cancelled ? task.RequestCancellation() : task.SetResources({.is_idle = true});
    EXPECT_EQ(WaitForResult(task).has_value(), !is_cancelled);
  }
}

TEST(IdleTaskTest, PoolThreadsKeepTheLowPriority) {
  IdleTask task([](IdleTask&) {
    ThreadPool pool(2);
    std::latch both_threads(2);
    pool.ParallelFor(2, [&](int) {
      both_threads.arrive_and_wait();
      EXPECT_GE(getpriority(PRIO_PROCESS, gettid()), kIdleTaskNiceValue);
    });
    return Status();
  });
  task.SetResources({.is_idle = true});
  EXPECT_TRUE(WaitForResult(task));
}

TEST(IdleTaskTest, ExceptionBecomesTheResult) {
  IdleTask task([](IdleTask&) -> Status { throw std::bad_alloc(); });
  task.SetResources({.is_idle = true});
  const Status status = WaitForResult(task);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kInternal);
}

}  // namespace
}  // namespace seqsplit
