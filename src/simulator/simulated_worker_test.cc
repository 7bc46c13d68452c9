#include "simulator/simulated_worker.h"

#include <gtest/gtest.h>

#include <list>
#include <nlohmann/json.hpp>

#include "cluster/worker_nodes/worker_registry.h"
#include "simulator/fake_model.h"
#include "simulator/fault_injector.h"
#include "simulator/final_state_checker.h"
#include "simulator/workload.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kStorageNodeCount = 3;

// Wired machines with the 8B model's times. The workers are the faster ones.
ClusterProfile BuildProfile(int worker_count) {
  ClusterProfile profile = BuildOfficeProfile(kStorageNodeCount);
  profile.model_hash = kCompressedLargeModelHash;
  for (int index = 0; index < worker_count; ++index) {
    NodeView& hardware = profile.workers.emplace_back(profile.nodes.front()).hardware;
    hardware.machine_id = fmt::format("w{}", index);
    hardware.operations_per_second *= 2;
    hardware.memory_bytes_per_second *= 2;
  }
  return profile;
}

// HistoryChecker compares every token with the reference run.
struct Office {
  struct Request {
    CallHistory history;
    std::optional<Duration> first_token_delay;
    bool is_completed = false;
    CallId call_id = 0;
    std::string response_id;
    int cached_token_count = 0;
  };

  explicit Office(int worker_count) : Office(BuildProfile(worker_count)) {}
  explicit Office(const ClusterProfile& profile) : cluster(environment, profile) {
    environment.RunFor(5s);
  }
  ~Office() { EXPECT_EQ(environment.GetViolation(), std::nullopt); }

  Request& StartRequest(const std::string& principal, int answer_token_count = 20) {
    GenerateCall call{.deadline = 30s};
    call.header.set_principal(principal);
    for (int position = 0; position < 1600; ++position)
      call.header.add_prompt_tokens(environment.DrawInteger(1, 999));
    edit_call(call);
    wire::SamplingSettings& sampling = *call.header.mutable_sampling();
    sampling.set_top_p(1);
    sampling.set_min_tokens(answer_token_count);
    sampling.set_max_tokens(answer_token_count);
    const int gateway = static_cast<int>(requests.size()) % kStorageNodeCount;
    Request& request = requests.emplace_back(Request{checker.BeginCall(gateway, call)});
    request.call_id =
        cluster.StartCall(gateway, call, [&](const std::optional<ClientEvent>& event) {
          if (!event) return;
          if (checks_tokens) checker.CheckEvent(request.history, *event);
          if (std::holds_alternative<TokensCommitted>(*event) && !request.first_token_delay)
            request.first_token_delay = environment.GetTime() - request.history.start_time;
          if (const auto* opened = std::get_if<StreamOpened>(&*event)) {
            request.response_id = opened->header->response_id();
            request.cached_token_count = opened->header->cached_token_count();
          }
          request.is_completed = std::holds_alternative<StreamEnded>(*event);
        });
    return request;
  }

  Request& RunRequest(const std::string& principal) {
    Request& request = StartRequest(principal);
    environment.RunFor(15s);
    EXPECT_TRUE(request.is_completed);
    return request;
  }

  void RunCall(ClientCall call) {
    bool has_ended = false;
    const CallId id = cluster.StartCall(0, std::move(call), [&](const auto& event) {
      has_ended = event && !std::holds_alternative<CallFailed>(*event);
    });
    environment.RunFor(200ms);
    EXPECT_TRUE(has_ended);
    cluster.CloseCall(id);
  }

  int64_t GetCount(const std::string& name) const {
    return environment.GetCounters().contains(name) ? environment.GetCounters().at(name) : 0;
  }

  int CountAuditedTasks() {
    int audited_task_count = 0;
    cluster.StartCall(0, ReadStatusCall{}, [&](const std::optional<ClientEvent>& event) {
      const auto status = nlohmann::json::parse(std::get<StatusRead>(event.value()).json);
      for (const nlohmann::json& worker : status["workers"])
        audited_task_count += worker.value("audited_task_count", 0);
    });
    return audited_task_count;
  }

  int CountUsableWorkers(int node) const {
    return std::ranges::count_if(
        cluster.GetNode(node).core->GetComputeView().nodes, [](const auto& entry) {
          return !entry.second.parent.empty() && entry.second.AcceptsTasks();
        });
  }

  Environment environment{1, std::getenv("SEQSPLIT_VERBOSE") != nullptr};
  SimulatedCluster cluster;
  HistoryChecker checker{environment, cluster};
  std::list<Request> requests;
  bool checks_tokens = true;
  std::function<void(GenerateCall&)> edit_call = [](GenerateCall&) {};
};

TEST(WorkerNodeTest, WorkersShortenThePrefillAndPassTheirAudits) {
  const Duration delay = Office(0).RunRequest("ada").first_token_delay.value();
  Office office(4);
  for (int index = 0; index < 4; ++index)
    EXPECT_LT(office.RunRequest("ada").first_token_delay, delay * 3 / 4);
  EXPECT_GT(office.GetCount("worker: slice"), 0);
  EXPECT_GT(office.GetCount("worker: chunk from a worker"), 0);
  EXPECT_GT(office.CountAuditedTasks(), 0);
  EXPECT_EQ(office.CountUsableWorkers(0), 4);
}

TEST(WorkerNodeTest, WorkerWithWrongResultsIsExcludedAndItsSpansAreErased) {
  Office office(3);
  office.checks_tokens = false;
  SimulatedWorker& faulty_worker = office.cluster.GetWorkers()[1];
  faulty_worker.CorruptResults();
  office.RunRequest("ada");
  for (int node = 0; node < kStorageNodeCount; ++node) {
    const NodeCore& core = *office.cluster.GetNode(node).core;
    EXPECT_FALSE(core.GetComputeView().IsReachable(faulty_worker.GetId()));
    EXPECT_EQ(office.CountUsableWorkers(node), 2);
    EXPECT_EQ(core.CountCacheBytes(), 0);
  }
  office.checks_tokens = true;
  office.RunRequest("ada");
}

TEST(WorkerNodeTest, NoRequestReusesAContextFromBeforeAnExclusionOrAReadmission) {
  Office office(2);
  office.edit_call = [](GenerateCall& call) {
    std::ranges::fill(*call.header.mutable_prompt_tokens(), 7);
  };
  office.RunRequest("ada");
  // The nodes know nothing of this worker, as after its sleep or their restart.
  for (const char* cause : {"a mismatch", "", "another mismatch", ""}) {
    ASSERT_GT(office.RunRequest("ada").cached_token_count, 0);
    office.RunCall(WriteRegistryCall{std::string(kWorkerExclusionKeyPrefix) + "old@1", cause});
    for (int node = 0; node < kStorageNodeCount; ++node)
      EXPECT_EQ(office.cluster.GetNode(node).core->CountCacheBytes(), 0);
    EXPECT_EQ(office.RunRequest("ada").cached_token_count, 0);
  }
  EXPECT_EQ(office.RunRequest("bob").cached_token_count, 0);
}

TEST(WorkerNodeTest, FirstJobIsAuditedAlthoughItsUnstoredRecordIsDeletedAtOnce) {
  for (int faulty_index = 0; faulty_index < 3; ++faulty_index) {
    Office office(3);
    office.checks_tokens = false;
    office.edit_call = [](GenerateCall& call) { call.header.set_is_temporary(true); };
    office.cluster.GetWorkers()[faulty_index].CorruptResults();
    const Office::Request& request = office.StartRequest("ada", /*answer_token_count=*/1);
    for (int step = 0; step < 1000 && !request.is_completed; ++step)
      office.environment.RunFor(10ms);
    office.RunCall(DeleteCall{request.response_id, "ada"});
    office.environment.RunFor(20s);
    EXPECT_FALSE(office.cluster.GetNode(0).core->GetComputeView().IsReachable(
        office.cluster.GetWorkers()[faulty_index].GetId()));
    EXPECT_EQ(office.CountUsableWorkers(0), 2);
    for (int node = 0; node < kStorageNodeCount; ++node)
      EXPECT_EQ(office.cluster.GetNode(node).core->CountCacheBytes(), 0);
  }
}

TEST(WorkerNodeTest, JobThatEndsAfterItsFirstLayerPassesNoAudit) {
  for (int faulty_index = 0; faulty_index < 3; ++faulty_index) {
    SCOPED_TRACE(faulty_index);
    Office office(3);
    office.checks_tokens = false;
    SimulatedWorker& worker = office.cluster.GetWorkers()[faulty_index];
    worker.CorruptResults();
    worker.GetExecutor().SetCpuShare(0.02);
    office.StartRequest("ada");
    office.environment.RunFor(30s);
    worker.GetExecutor().SetCpuShare(1);
    office.environment.RunFor(10min);
    office.RunRequest("ada");
    EXPECT_EQ(office.CountUsableWorkers(0), 2);
  }
}

// The delays cover the time in which the parent decodes the audit's tokens.
TEST(WorkerNodeTest, ResumeDuringAnAuditReachesTheRequestedLength) {
  constexpr int kTokenCount = 30;
  for (Duration delay = 0s; delay < 5s; delay += 250ms) {
    Office office(1);
    const Office::Request& request = office.StartRequest("ada", kTokenCount);
    for (int step = 0; step < 1000 && !request.first_token_delay; ++step)
      office.environment.RunFor(10ms);
    office.cluster.CloseCall(request.call_id);
    office.environment.RunFor(delay);
    const ResumeCall call{request.response_id, "ada"};
    CallHistory history = office.checker.BeginCall(1, call);
    int token_count = 0;
    office.cluster.StartCall(1, call, [&](const std::optional<ClientEvent>& event) {
      if (!event) return;
      office.checker.CheckEvent(history, *event);
      if (const auto* committed = std::get_if<TokensCommitted>(&*event))
        token_count += static_cast<int>(committed->tokens.size());
    });
    office.environment.RunFor(15s);
    ASSERT_EQ(token_count, kTokenCount) << delay.count();
  }
}

TEST(WorkerNodeTest, ParentThatRunsNoFlexWorkAudits) {
  Office office(3);
  office.checks_tokens = false;
  for (int node = 0; node < kStorageNodeCount; ++node)
    office.cluster.StartCall(node, PauseFlexCall{}, [](const auto&) {});
  office.cluster.GetWorkers()[1].CorruptResults();
  office.RunRequest("ada");
  office.environment.RunFor(30s);
  EXPECT_EQ(office.CountUsableWorkers(0), 2);
}

TEST(WorkerNodeTest, WorkerWhoseJobsExceedItsParentsMemoryIsAudited) {
  for (const int64_t budget_mb : {60, 120}) {
    for (const bool is_faulty : {false, true}) {
      SCOPED_TRACE(fmt::format("budget_mb={} is_faulty={}", budget_mb, is_faulty));
      ClusterProfile profile = BuildProfile(1);
      for (auto& node : profile.nodes) node.hardware.memory_budget_bytes = budget_mb << 20;
      Office office(profile);
      office.checks_tokens = !is_faulty;
      SimulatedWorker& worker = office.cluster.GetWorkers()[0];
      if (is_faulty) worker.CorruptResults();
      office.StartRequest("ada");
      office.environment.RunFor(40s);
      EXPECT_EQ(office.CountUsableWorkers(0), is_faulty ? 0 : 1);
      EXPECT_EQ(office.CountAuditedTasks(), is_faulty ? 0 : 1);
      EXPECT_TRUE(worker.GetCore().IsIdle());
    }
  }
}

TEST(WorkerNodeTest, RestrictedPersonGetsNoWorkerAfterACrashEither) {
  Office office(3);
  office.RunCall(WriteRegistryCall{std::string(kWorkerRestrictionKeyPrefix) + "ada", "restricted"});
  const Office::Request& request = office.StartRequest("ada", 200);
  office.environment.RunFor(6s);
  office.cluster.Crash(2, /*is_silent=*/true);
  office.environment.RunFor(40s);
  EXPECT_TRUE(request.is_completed);
  EXPECT_EQ(office.GetCount("worker: slice") + office.GetCount("worker: generating task"), 0);
  for (SimulatedWorker& worker : office.cluster.GetWorkers())
    EXPECT_EQ(worker.GetCore().CountCacheBytes(), 0);
}

TEST(WorkerNodeTest, RestrictionErasesEarlierContextsFromTheWorkers) {
  Office office(2);
  office.RunRequest("ada");
  auto& workers = office.cluster.GetWorkers();
  office.RunCall(WriteRegistryCall{std::string(kWorkerRestrictionKeyPrefix) + "bob", "restricted"});
  for (SimulatedWorker& worker : workers) ASSERT_GT(worker.GetCore().CountCacheBytes(), 0);
  office.RunCall(WriteRegistryCall{std::string(kWorkerRestrictionKeyPrefix) + "ada", "restricted"});
  for (SimulatedWorker& worker : workers) EXPECT_EQ(worker.GetCore().CountCacheBytes(), 0);
}

TEST(WorkerNodeTest, DeletionErasesTheCachesWithoutWaitingForASuspendedWorker) {
  Office office(2);
  const std::string response_id = office.RunRequest("ada").history.response_id;
  auto& workers = office.cluster.GetWorkers();
  for (SimulatedWorker& worker : workers) ASSERT_GT(worker.GetCore().CountCacheBytes(), 0);
  workers[0].Suspend();
  office.RunCall(DeleteCall{response_id, "ada"});
  EXPECT_EQ(workers[1].GetCore().CountCacheBytes(), 0);
  for (const Duration duration : {Duration(1s), Duration(60s)}) {
    if (workers[0].IsActive()) {
      office.RunRequest("ada");
      ASSERT_GT(workers[0].GetCore().CountCacheBytes(), 0);
      workers[0].Suspend();
    }
    office.environment.RunFor(duration);
    workers[0].Resume();
    office.environment.RunFor(1s);
    EXPECT_EQ(workers[0].GetCore().CountCacheBytes(), 0);
    EXPECT_EQ(office.CountUsableWorkers(1), 2);
  }
}

TEST(WorkerNodeTest, WorkerThatReachesOnlyItsParentReceivesItsInputsThroughIt) {
  Office office(4);
  for (int index = office.cluster.CountNodes();
       SimulatedWorker & worker : office.cluster.GetWorkers()) {
    for (int node = 0; node < kStorageNodeCount; ++node) {
      if (GetNodeId(node) == worker.GetCore().GetParent()) continue;
      office.cluster.GetNetwork().Block(index, node);
      office.cluster.GetNetwork().Block(node, index);
    }
    ++index;
  }
  EXPECT_LT(office.RunRequest("ada").first_token_delay, 3s);
  EXPECT_GT(office.GetCount("worker: chunk from a worker"), 0);
}

TEST(WorkerNodeTest, SessionsMoveToANewWorkerAndSurviveItsSuspension) {
  Office office(1);
  SimulatedWorker& worker = office.cluster.GetWorkers()[0];
  worker.Crash();
  for (int index = 0; index < 9; ++index) {
    office.environment.RunFor(4s);
    office.StartRequest(fmt::format("user{}", index), 900);
  }
  office.environment.RunFor(40s);
  worker.Start();
  office.environment.RunFor(10s);
  EXPECT_GT(worker.GetCore().GetView().nodes.at(worker.GetId()).generating_session_count, 0);
  worker.Suspend();
  office.environment.RunFor(120s);
  for (const Office::Request& request : office.requests) EXPECT_TRUE(request.is_completed);
}

TEST(WorkerNodeTest, ManyWorkersSpreadOverTheParentsAndReplaceALostOne) {
  Office office(90);
  std::map<NodeId, int> worker_counts;
  for (SimulatedWorker& worker : office.cluster.GetWorkers())
    ++worker_counts[worker.GetCore().GetParent()];
  for (int node = 0; node < kStorageNodeCount; ++node) {
    EXPECT_EQ(office.CountUsableWorkers(node), 90);
    EXPECT_GT(worker_counts[GetNodeId(node)], 15);
  }
  office.cluster.Crash(1, /*is_silent=*/true);
  office.environment.RunFor(4s);
  EXPECT_EQ(office.CountUsableWorkers(2), 90);
}

class WorkerFaultTest : public testing::TestWithParam<int> {};

// The random workload and the members' faults, while a worker is suspended or crashes every second.
TEST_P(WorkerFaultTest, NoPromiseIsBroken) {
  Environment environment(GetParam(), std::getenv("SEQSPLIT_VERBOSE") != nullptr);
  ClusterProfile profile = DrawClusterProfile(environment);
  for (int index = 0; index < 6; ++index) {
    profile.workers.emplace_back(environment.DrawElement(profile.nodes)).hardware.machine_id =
        fmt::format("w{}", index);
  }
  SimulatedCluster cluster(environment, profile);
  HistoryChecker checker(environment, cluster);
  Workload workload(environment, cluster, checker);
  FaultInjector faults(environment, cluster, "");
  environment.RunFor(2s);
  workload.Run(16s);
  faults.Run(16s);
  while (environment.GetTime() < 17s && !environment.GetViolation()) {
    environment.RunFor(1s);
    SimulatedWorker& worker = cluster.GetWorkers()[environment.DrawInteger(0, 5)];
    if (!worker.IsActive()) continue;
    const bool is_crash = environment.DrawPercent(30);
    is_crash ? worker.Crash() : worker.Suspend();
    environment.Schedule(environment.DrawDuration(100ms, 5s),
                         [&worker, is_crash] { is_crash ? worker.Start() : worker.Resume(); });
  }
  const auto is_idle = [](SimulatedWorker& worker) {
    return worker.IsActive() && worker.GetCore().IsAttached() && worker.GetCore().IsIdle();
  };
  for (int second = 0; second < 120 && (workload.FindUnfinishedRequest() || FindLeak(cluster) ||
                                        !std::ranges::all_of(cluster.GetWorkers(), is_idle));
       ++second) {
    environment.RunFor(1s);
  }
  ASSERT_EQ(environment.GetViolation(), std::nullopt);
  EXPECT_EQ(workload.FindUnfinishedRequest(), std::nullopt);
  EXPECT_EQ(FindLeak(cluster), std::nullopt);
  EXPECT_TRUE(std::ranges::all_of(cluster.GetWorkers(), is_idle));
}

int GetSeedCount() {
  const char* text = std::getenv("SEQSPLIT_WORKER_SEED_COUNT");
  return text == nullptr ? 8 : std::stoi(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WorkerFaultTest, testing::Range(1, GetSeedCount() + 1));

}  // namespace
}  // namespace seqsplit::simulator
