#include <gmock/gmock.h>

#include "cluster/session_test_support.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class WorkerLoadTest : public SessionTest {
 protected:
  // Its task reads a long span from n1.
  wire::JobAssignment MakeAssignment(wire::WorkClass work_class, Duration busy_time,
                                     Duration deadline) {
    wire::JobAssignment assignment;
    assignment.set_job_id(context_.CreateId());
    *assignment.mutable_header() = MakeHeader(12801, 12801, std::to_string(assignment.job_id()));
    SetDueTime(work_class, context_.CreateDueTime(deadline), assignment);
    assignment.set_time_left_us(deadline.count());
    assignment.set_deadline_us(deadline.count());
    wire::PlacedTask& task = *assignment.add_tasks();
    *task.mutable_range() = EncodeRange({12800, 12801});
    task.set_generates(true);
    task.set_predicted_compute_us(busy_time.count());
    task.set_predicted_busy_us(busy_time.count());
    wire::TaskInput& input = *task.add_inputs();
    input.set_source("n1");
    *input.mutable_span() =
        IdentifyHeaderSpan(assignment.header(), {ContextKind::kRows, {0, 12800}});
    return assignment;
  }

  // Returns the task, or nothing if the node refuses the job.
  std::optional<StartTask> AssignJob(const wire::JobAssignment& assignment) {
    const size_t first_index = core_.outbox.executor_commands.size();
    wire::SessionMessage message;
    *message.mutable_job_assignment() = assignment;
    worker_.HandleMessage("n5", message, nullptr);
    if (core_.outbox.executor_commands.size() == first_index) return std::nullopt;
    job_ids_.push_back(assignment.job_id());
    return std::get<StartTask>(core_.outbox.executor_commands[first_index]);
  }

  StartTask StartJob(const wire::JobAssignment& assignment) {
    return AssignJob(assignment).value_or(StartTask());
  }

  void RunFor(Duration duration) {
    for (const Instant end_time = core_.now + duration; core_.now < end_time;) {
      core_.now += kTickInterval;
      for (const uint64_t job_id : job_ids_) {
        wire::SessionMessage message;
        message.mutable_lease_renewal()->set_job_id(job_id);
        worker_.HandleMessage("n5", message, nullptr);
      }
      worker_.HandleTick();
      core_.outbox.messages.clear();
    }
  }

  template <typename Command>
  std::set<TaskId> GetTaskIds() const {
    std::set<TaskId> task_ids;
    for (const ExecutorCommand& command : core_.outbox.executor_commands) {
      if (const auto* typed = std::get_if<Command>(&command)) task_ids = typed->task_ids;
    }
    return task_ids;
  }

  Worker worker_{context_};
  std::vector<uint64_t> job_ids_;
};

TEST_F(WorkerLoadTest, LongReadIsNoBacklogAndPausesForAShortRequest) {
  const StartTask read = StartJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 17s, 120s));
  EXPECT_EQ(worker_.GetLoad().prefill_backlog, 0s);
  EXPECT_EQ(worker_.GetLoad().yielding_backlog, 17s);
  ASSERT_TRUE(AssignJob(MakeAssignment(wire::WORK_CLASS_DEADLINE, 2s, 4s)));
  EXPECT_THAT(GetTaskIds<SetPausedTasks>(), ElementsAre(read.task_id));
}

TEST_F(WorkerLoadTest, OrdersAwaitedWorkByDueTimeAndBackgroundWorkLast) {
  const StartTask upload = StartJob(MakeAssignment(wire::WORK_CLASS_SPECULATIVE, 1s, 60s));
  const StartTask late = StartJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 1s, 900s));
  const StartTask early = StartJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 1s, 10s));
  RunFor(7s);
  const StartTask question = StartJob(MakeAssignment(wire::WORK_CLASS_DEADLINE, 1s, 4s));
  EXPECT_LT(early.priority, question.priority);
  EXPECT_LT(question.priority, late.priority);
  EXPECT_LT(late.priority, upload.priority);
  EXPECT_THAT(GetTaskIds<SetPausedTasks>(), ElementsAre(upload.task_id, late.task_id));
}

TEST_F(WorkerLoadTest, RefusesAJobThatWouldMakeAnAdmittedOneLate) {
  ASSERT_TRUE(AssignJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 17s, 20s)));
  EXPECT_TRUE(AssignJob(MakeAssignment(wire::WORK_CLASS_DEADLINE, 1800ms, 4s)));
  EXPECT_FALSE(AssignJob(MakeAssignment(wire::WORK_CLASS_DEADLINE, 1800ms, 4s)));
}

TEST_F(WorkerLoadTest, ReadThatHasMissedItsDeadlineYields) {
  const StartTask read = StartJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 5s, 6s));
  RunFor(7s);
  EXPECT_THAT(GetTaskIds<SetUrgentTasks>(), IsEmpty());
  ASSERT_TRUE(AssignJob(MakeAssignment(wire::WORK_CLASS_DEADLINE, 2s, 4s)));
  EXPECT_THAT(GetTaskIds<SetPausedTasks>(), ElementsAre(read.task_id));
}

TEST_F(WorkerLoadTest, PrefillBecomesUrgentWhenItsSlackIsGone) {
  const StartTask read = StartJob(MakeAssignment(wire::WORK_CLASS_LONG_DEADLINE, 10s, 15s));
  RunFor(3s);
  EXPECT_THAT(GetTaskIds<SetUrgentTasks>(), IsEmpty());
  RunFor(1s);
  EXPECT_THAT(GetTaskIds<SetUrgentTasks>(), ElementsAre(read.task_id));
}

TEST_F(WorkerLoadTest, JobsOfRelease031KeepTheOrderOfTheirClasses) {
  const auto start_released_job = [&](wire::WorkClass work_class, int64_t admission_order) {
    wire::JobAssignment assignment = MakeAssignment(work_class, 1s, 60s);
    assignment.clear_time_left_us();
    assignment.set_due_time_us(admission_order);
    return StartJob(assignment).priority;
  };
  EXPECT_EQ(start_released_job(wire::WORK_CLASS_LONG_DEADLINE, 5), (int64_t{3} << 47) + 5);
  EXPECT_EQ(start_released_job(wire::WORK_CLASS_DEADLINE, 9), (int64_t{1} << 47) + 9);
  // A node of that release computes the same priority for a request with the default deadline.
  const wire::JobAssignment assignment = MakeAssignment(wire::WORK_CLASS_DEADLINE, 1s, 4s);
  EXPECT_EQ(StartJob(assignment).priority, (int64_t{1} << 47) + assignment.due_time_us());
}

}  // namespace
}  // namespace seqsplit
