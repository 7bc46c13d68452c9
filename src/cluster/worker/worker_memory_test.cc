#include "cluster/session_test_support.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

constexpr int kContextTokenCount = 12800;
constexpr int kPromptTokenCount = kContextTokenCount + 1;

// Every response has a context of one span. Memory is in units of that span's size, in which a
// session takes 1.03 with its span, and its decoded context 1.12 more.
class WorkerMemoryTest : public SessionTest {
 protected:
  static constexpr ContextSpan kSpan{ContextKind::kRows, {0, kContextTokenCount}};

  wire::ResponseHeader MakeResponse(const std::string& principal) const {
    return MakeHeader(kPromptTokenCount, kPromptTokenCount, principal);
  }

  std::string GetSpanName(const std::string& principal) const {
    return ComputeSpanName(IdentifyHeaderSpan(MakeResponse(principal), kSpan));
  }

  bool IsCached(const std::string& principal) const {
    return worker_.GetCache().FindSpan(GetSpanName(principal)) != nullptr;
  }

  void SetBudget(double span_count) {
    view_.nodes["n0"].memory_budget_bytes = static_cast<int64_t>(span_count * span_bytes_);
  }

  double CountReservedSpans() const {
    return static_cast<double>(worker_.GetLoad().memory_reserved_bytes) / span_bytes_;
  }

  void DeliverSpan(const std::string& principal, const SharedBytes& bytes = ShareBytes("bytes")) {
    wire::SessionMessage message;
    message.mutable_span_chunk()->set_name(GetSpanName(principal));
    message.mutable_span_chunk()->set_checksum(ComputeChecksum(*bytes));
    for (int layer = 0; layer < context_.GetModel().layer_count; ++layer) {
      message.mutable_span_chunk()->set_layer(layer);
      worker_.HandleMessage("n1", message, bytes);
    }
  }

  // Returns false if the node refuses the copy.
  bool AddStandbyCopy(const NodeId& owner, const std::string& principal, int rank = 0) {
    const wire::ResponseHeader header = MakeResponse(principal);
    wire::SessionMessage message;
    wire::StandbyUpdate& update = *message.mutable_standby_update();
    update.set_copy_id(std::hash<std::string>()(principal));
    update.set_is_saved(has_disk_);
    update.set_response_id(header.response_id());
    update.set_rank(rank);
    update.set_cache_bytes(static_cast<int64_t>(1.12 * span_bytes_));
    *update.mutable_plan() = header.plan();
    *update.add_spans() = IdentifyHeaderSpan(header, kSpan);
    worker_.HandleMessage(owner, message, nullptr);
    DeliverSpan(principal);
    return !TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().is_refused();
  }

  wire::JobAssignment MakeAssignment(const std::string& principal, const NodeId& source,
                                     wire::WorkClass work_class = wire::WORK_CLASS_DEADLINE) {
    wire::JobAssignment assignment;
    assignment.set_job_id(context_.CreateId());
    assignment.set_work_class(work_class);
    *assignment.mutable_header() = MakeResponse(principal);
    wire::PlacedTask& task = *assignment.add_tasks();
    *task.mutable_range() = EncodeRange({kContextTokenCount, kPromptTokenCount});
    task.set_generates(true);
    wire::TaskInput& input = *task.add_inputs();
    input.set_source(source);
    *input.mutable_span() = IdentifyHeaderSpan(assignment.header(), kSpan);
    return assignment;
  }

  // Returns a job that computes the span itself, and so holds it beside its cache.
  wire::JobAssignment MakeProducerAssignment(const std::string& principal) {
    wire::JobAssignment assignment = MakeAssignment(principal, "");
    wire::PlacedTask& task = *assignment.mutable_tasks(0);
    task.clear_inputs();
    task.mutable_range()->set_begin(0);
    task.set_exports_rows(true);
    return assignment;
  }

  // Returns false if the node refuses the job.
  bool AssignJob(const wire::JobAssignment& assignment) {
    core_.outbox = {};
    wire::SessionMessage message;
    *message.mutable_job_assignment() = assignment;
    worker_.HandleMessage("n5", message, nullptr);
    if (core_.outbox.executor_commands.empty()) return false;
    task_ = std::get<StartTask>(core_.outbox.executor_commands.front());
    return true;
  }

  void DecodeTokens(int token_count) {
    worker_.HandleExecutorEvent(LayerCompleted{task_.task_id, context_.GetModel().layer_count - 1});
    for (int index = 0; index < token_count; ++index)
      worker_.HandleExecutorEvent(TokenProduced{task_.task_id});
    worker_.HandleTick();
  }

  // Returns the latest KeepDecodedContext of each task.
  std::map<TaskId, bool> ListDecodedContexts() {
    core_.now += context_.timing.progress_interval;
    worker_.HandleTick();
    for (const ExecutorCommand& command : core_.outbox.executor_commands) {
      if (const auto* keep = std::get_if<KeepDecodedContext>(&command))
        decoded_contexts_[keep->task_id] = keep->is_kept;
    }
    return decoded_contexts_;
  }

  void AddDisk() {
    has_disk_ = true;
    worker_.HandleSpanFileEvent(SpanFilesFound{});
  }

  void CompleteFileWrite(const std::string& principal) {
    core_.now += context_.timing.progress_interval;
    worker_.HandleTick();
    ASSERT_FALSE(core_.outbox.span_file_commands.empty());
    ASSERT_EQ(std::get<WriteSpanFile>(core_.outbox.span_file_commands.back()).name,
              GetSpanName(principal));
    worker_.HandleSpanFileEvent(SpanFileWritten{GetSpanName(principal), {}});
  }

  // Returns false if the node refuses the copy.
  bool AddSavedCopy(const NodeId& owner, const std::string& principal) {
    if (!AddStandbyCopy(owner, principal)) return false;
    CompleteFileWrite(principal);
    return AddStandbyCopy(owner, principal);
  }

  bool has_disk_ = false;
  std::map<TaskId, bool> decoded_contexts_;
  double span_bytes_ = static_cast<double>(planner_.CountSpanBytes({}, kSpan));
  Worker worker_{context_};
  StartTask task_;  // Of the latest job.
};

TEST_F(WorkerMemoryTest, CountsASpanOnceForAllItsHolders) {
  ASSERT_TRUE(AddStandbyCopy("n1", "alice"));
  ASSERT_TRUE(AddStandbyCopy("n2", "alice"));
  EXPECT_EQ(CountReservedSpans(), 1);
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n0")));
  EXPECT_NEAR(CountReservedSpans(), 1.07, 0.02);
  SetBudget(2.6);
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n0")));
  EXPECT_NEAR(CountReservedSpans(), 1.33, 0.02);
}

TEST_F(WorkerMemoryTest, PausesFlexTasksDuringACallAndKeepsTheirMemory) {
  const auto get_paused_ids = [&] {
    return std::get<SetPausedTasks>(core_.outbox.executor_commands.back()).task_ids;
  };
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1", wire::WORK_CLASS_FLEX)));
  const std::set flex_ids = {task_.task_id};
  const double reserved_span_count = CountReservedSpans();
  worker_.HandlePauseFlexCall(7);
  EXPECT_EQ(get_paused_ids(), flex_ids);
  EXPECT_EQ(CountReservedSpans(), reserved_span_count);
  worker_.CloseCall(7);
  worker_.HandleTick();
  EXPECT_TRUE(get_paused_ids().empty());
}

TEST_F(WorkerMemoryTest, LoadsASavedCopyOnlyIntoSpareMemory) {
  AddDisk();
  ASSERT_TRUE(AddSavedCopy("n1", "alice"));
  const auto is_read_with_budget = [&](double span_count) {
    SetBudget(span_count);
    EXPECT_TRUE(AddStandbyCopy("n1", "alice"));
    worker_.HandleTick();
    return std::holds_alternative<ReadSpanFile>(core_.outbox.span_file_commands.back());
  };
  EXPECT_FALSE(is_read_with_budget(0.5));
  ASSERT_FALSE(IsCached("alice"));
  EXPECT_FALSE(is_read_with_budget(1.5));
  EXPECT_TRUE(is_read_with_budget(2));
}

TEST_F(WorkerMemoryTest, TakesOverInTheMemoryOfTheStandbyCopies) {
  SetBudget(2.1);
  ASSERT_TRUE(AddStandbyCopy("n1", "alice"));
  ASSERT_TRUE(AddStandbyCopy("n2", "bob"));
  for (const char* principal : {"alice", "bob"}) {
    ASSERT_TRUE(AssignJob(MakeAssignment(principal, "n0", wire::WORK_CLASS_RECOVERY)));
    DecodeTokens(1);
    EXPECT_TRUE(IsCached("alice") && IsCached("bob"));
    EXPECT_TRUE(ListDecodedContexts().empty());
  }
}

TEST_F(WorkerMemoryTest, CountsTheInputsOfASessionEvenIfTheyHaveFiles) {
  AddDisk();
  ASSERT_TRUE(AddSavedCopy("n1", "alice"));
  SetBudget(2);
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n0", wire::WORK_CLASS_RECOVERY)));
  DecodeTokens(1);
  EXPECT_FALSE(AssignJob(MakeAssignment("bob", "n1", wire::WORK_CLASS_RECOVERY)));
}

TEST_F(WorkerMemoryTest, KeepsADecodedContextOnlyInMemoryThatNothingElseNeeds) {
  SetBudget(3);
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1")));
  DeliverSpan("alice");
  EXPECT_TRUE(ListDecodedContexts().empty());
  DecodeTokens(1);
  EXPECT_TRUE(ListDecodedContexts().at(task_.task_id));
  EXPECT_NEAR(CountReservedSpans(), 1.02, 0.02);
  ASSERT_TRUE(AddStandbyCopy("n2", "bob"));
  EXPECT_FALSE(ListDecodedContexts().at(task_.task_id));
  SetBudget(3.3);
  EXPECT_FALSE(ListDecodedContexts().at(task_.task_id));
  SetBudget(4);
  EXPECT_TRUE(ListDecodedContexts().at(task_.task_id));
}

TEST_F(WorkerMemoryTest, RefusesAndDropsNothingThatIsReservedForOptionalMemory) {
  SetBudget(2.3);
  ASSERT_TRUE(AddStandbyCopy("n2", "carol", /*rank=*/1));
  worker_.SetExternalMemory({.optional_bytes = static_cast<int64_t>(2 * span_bytes_)});
  EXPECT_FALSE(IsCached("carol"));
  core_.outbox = {};
  ASSERT_TRUE(AddStandbyCopy("n2", "bob"));
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1")));
  DecodeTokens(1);
  EXPECT_NEAR(CountReservedSpans(), 2.02, 0.02);
  EXPECT_NEAR(worker_.BuildLedger().CountUnneededBytes() / span_bytes_, 0.16, 0.02);
}

TEST_F(WorkerMemoryTest, ReservesTheMemoryOfRequestsButEvictsNoStreamForIt) {
  SetBudget(2);
  worker_.SetExternalMemory({.request_bytes = static_cast<int64_t>(1.5 * span_bytes_)});
  EXPECT_FALSE(AssignJob(MakeAssignment("alice", "n1")));
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1", wire::WORK_CLASS_RECOVERY)));
  DecodeTokens(1);
  EXPECT_EQ(worker_.GetLoad().generating_session_count, 1);
}

TEST_F(WorkerMemoryTest, AdoptsAnOrphanedDecodeThatIsBehindTheRecordIfItHasReleasedItsSpans) {
  ASSERT_TRUE(AssignJob(MakeProducerAssignment("alice")));
  DeliverSpan("alice");
  SetBudget(1.5);
  DecodeTokens(2);
  ASSERT_FALSE(IsCached("alice"));
  view_.nodes["n5"].is_reachable = false;
  core_.outbox = {};
  wire::SessionMessage message;
  *message.mutable_job_assignment() = MakeAssignment("alice", "n0", wire::WORK_CLASS_RECOVERY);
  for (int index = 0; index < 3; ++index) message.mutable_job_assignment()->add_known_tokens();
  worker_.HandleMessage("n4", message, nullptr);
  const wire::JobReport report = TakeMessage(wire::SessionMessage::kJobReport).job_report();
  EXPECT_EQ(report.state(), wire::JobReport::STATE_GRANTED) << report.error_message();
  EXPECT_TRUE(core_.outbox.executor_commands.empty());
  core_.now += context_.timing.delivery_interval;
  DecodeTokens(2);
  EXPECT_EQ(TakeMessages(wire::SessionMessage::kTokenDelivery).at(0).destination, "n4");
}

TEST_F(WorkerMemoryTest, GivesTheMemoryOfAStandbyToARecoveryButNotToANewRequest) {
  SetBudget(1.9);
  ASSERT_TRUE(AddStandbyCopy("n2", "bob"));
  EXPECT_FALSE(AssignJob(MakeAssignment("alice", "n1")));
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1", wire::WORK_CLASS_RECOVERY)));
  EXPECT_TRUE(TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().is_refused());
  EXPECT_FALSE(AssignJob(MakeAssignment("carol", "n1", wire::WORK_CLASS_RECOVERY)));
}

TEST_F(WorkerMemoryTest, GivesTheMemoryOfSavedCopiesToANewRequestAndKeepsThemComplete) {
  AddDisk();
  SetBudget(2.2);
  for (const char* principal : {"bob", "carol", "dave"}) ASSERT_TRUE(AddSavedCopy("n2", principal));
  EXPECT_EQ(CountReservedSpans(), 0);
  wire::JobAssignment prefill = MakeAssignment("alice", "n1");
  prefill.mutable_tasks(0)->set_generates(false);
  ASSERT_TRUE(AssignJob(prefill));
  EXPECT_EQ(IsCached("bob") + IsCached("carol") + IsCached("dave"), 1);

  for (const char* principal : {"bob", "carol", "dave"}) {
    wire::SessionMessage renewal;
    renewal.mutable_standby_update()->set_copy_id(std::hash<std::string>()(principal));
    worker_.HandleMessage("n2", renewal, nullptr);
    EXPECT_EQ(
        TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().complete_span_count(),
        1);
  }
}

TEST_F(WorkerMemoryTest, PassesASavedCopyThroughTheFreeMemoryInParts) {
  AddDisk();
  SetBudget(1.5);
  wire::SessionMessage message;
  wire::StandbyUpdate& update = *message.mutable_standby_update();
  update.set_is_saved(true);
  *update.mutable_plan() = MakeResponse("alice").plan();
  for (const char* principal : {"alice", "bob"})
    *update.add_spans() = IdentifyHeaderSpan(MakeResponse(principal), kSpan);
  const auto count_complete_spans = [&] {
    worker_.HandleMessage("n1", message, nullptr);
    return TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().complete_span_count();
  };
  EXPECT_EQ(count_complete_spans(), 0);
  DeliverSpan("alice");
  EXPECT_EQ(count_complete_spans(), 1);
  CompleteFileWrite("alice");
  EXPECT_EQ(count_complete_spans(), 1);
  EXPECT_EQ(CountReservedSpans(), 1);
  DeliverSpan("bob");
  EXPECT_EQ(count_complete_spans(), 2);
}

TEST_F(WorkerMemoryTest, ReadsFilesForStandbysOnlyAsFastAsItSendsThem) {
  AddDisk();
  SetBudget(1.6);
  for (const char* principal : {"bob", "carol", "dave"}) ASSERT_TRUE(AddSavedCopy("n2", principal));
  for (const char* principal : {"bob", "carol"}) {
    wire::SessionMessage message;
    message.mutable_span_subscription()->set_subscription_id(context_.CreateId());
    message.mutable_span_subscription()->set_name(GetSpanName(principal));
    message.mutable_span_subscription()->set_is_background(true);
    worker_.HandleMessage("n3", message, nullptr);
  }
  EXPECT_EQ(CountReservedSpans(), 1);
  EXPECT_TRUE(TakeMessages(wire::SessionMessage::kSpanAbsence).empty());
}

TEST_F(WorkerMemoryTest, SendsASavedSpanInPartsThatFitTheBudget) {
  AddDisk();
  ASSERT_TRUE(AddSavedCopy("n2", "bob"));
  SetBudget(0.6);
  worker_.HandleTick();
  ASSERT_FALSE(IsCached("bob"));
  wire::SessionMessage message;
  message.mutable_span_subscription()->set_name(GetSpanName("bob"));
  for (int layer = 0; layer < context_.GetModel().layer_count;) {
    core_.outbox = {};
    message.mutable_span_subscription()->set_first_layer(layer);
    for (int renewal = 0; renewal < 2; ++renewal) worker_.HandleMessage("n3", message, nullptr);
    worker_.HandleTick();
    EXPECT_NEAR(CountReservedSpans(), 0.25, 0.15);
    ASSERT_EQ(core_.outbox.span_file_commands.size(), 1);
    const auto read = std::get<ReadSpanFile>(core_.outbox.span_file_commands[0]);
    const std::vector chunks(read.end_layer - read.first_layer, ShareBytes("bytes"));
    worker_.HandleSpanFileEvent(
        SpanFileRead{read.name, chunks, read.first_layer, read.transfer_id});
    for (const OutgoingMessage& sent : TakeMessages(wire::SessionMessage::kSpanChunk))
      EXPECT_EQ(sent.envelope.session().span_chunk().layer(), layer++);
    ASSERT_EQ(layer, read.end_layer);
  }
}

TEST_F(WorkerMemoryTest, SavesAShortAnswerWhenHalfOfTheBudgetIsReserved) {
  AddDisk();
  context_.min_saving_benefit = 1;
  ASSERT_TRUE(AssignJob(MakeProducerAssignment("alice")));
  DeliverSpan("alice");
  SetBudget(3);
  DecodeTokens(1);
  EXPECT_TRUE(core_.outbox.span_file_commands.empty());
  view_.nodes["n0"].memory_reserved_bytes = worker_.GetLoad().memory_reserved_bytes;
  CompleteFileWrite("alice");
  core_.now += context_.timing.progress_interval;
  worker_.HandleTick();
  EXPECT_NEAR(CountReservedSpans(), 1.14, 0.02);
}

TEST_F(WorkerMemoryTest, GivesTheMemoryOfAPrefillToARecovery) {
  SetBudget(1.9);
  wire::JobAssignment prefill = MakeAssignment("bob", "n1");
  prefill.mutable_tasks(0)->set_generates(false);
  ASSERT_TRUE(AssignJob(prefill));
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1", wire::WORK_CLASS_RECOVERY)));
  const wire::JobReport report = TakeMessage(wire::SessionMessage::kJobReport).job_report();
  EXPECT_EQ(report.job_id(), prefill.job_id());
  EXPECT_EQ(report.state(), wire::JobReport::STATE_UNKNOWN);
}

TEST_F(WorkerMemoryTest, GivesTheMemoryOfASpareToANewRequest) {
  SetBudget(1.9);
  ASSERT_TRUE(AddStandbyCopy("n2", "bob", /*rank=*/1));
  EXPECT_EQ(CountReservedSpans(), 0);
  EXPECT_TRUE(AssignJob(MakeAssignment("alice", "n1")));
  EXPECT_FALSE(IsCached("bob"));
}

TEST_F(WorkerMemoryTest, RefusesACopyThatItCouldNotTakeOverWithTheOwnersOthers) {
  SetBudget(2.1);
  ASSERT_TRUE(AddStandbyCopy("n1", "alice"));
  EXPECT_FALSE(AddStandbyCopy("n1", "bob"));
  EXPECT_TRUE(AddStandbyCopy("n2", "bob"));
  EXPECT_FALSE(AddStandbyCopy("n3", "carol"));
}

TEST_F(WorkerMemoryTest, ReservesAStandbyAtAdmissionAndItsOwnSpansUntilThatHasThem) {
  ASSERT_TRUE(AssignJob(MakeProducerAssignment("alice")));
  worker_.HandleTick();
  EXPECT_TRUE(TakeMessage(wire::SessionMessage::kStandbyUpdate).standby_update().is_in_prefill());
  DeliverSpan("alice");
  DecodeTokens(1);
  EXPECT_NEAR(CountReservedSpans(), 2.14, 0.02);

  const OutgoingMessage update = TakeMessages(wire::SessionMessage::kStandbyUpdate).at(0);
  wire::SessionMessage message;
  wire::StandbyStatus& status = *message.mutable_standby_status();
  status.set_copy_id(update.envelope.session().standby_update().copy_id());
  status.set_known_span_count(1);
  status.set_complete_span_count(1);
  worker_.HandleMessage(update.destination, message, nullptr);
  EXPECT_NEAR(CountReservedSpans(), 1.14, 0.02);
  EXPECT_TRUE(IsCached("alice"));
}

TEST_F(WorkerMemoryTest, ReservesAnswerTokensAsTheyComeAndStarvesNoStream) {
  SetBudget(3.3);
  const auto assign_long_answer = [&] {
    wire::JobAssignment assignment = MakeAssignment("alice", "n1");
    assignment.mutable_header()->mutable_sampling()->set_max_tokens(kContextTokenCount * 3 / 2);
    return AssignJob(assignment);
  };
  ASSERT_TRUE(assign_long_answer());
  EXPECT_FALSE(assign_long_answer());
  ASSERT_TRUE(AddStandbyCopy("n2", "bob"));
  DeliverSpan("alice");
  DecodeTokens(kContextTokenCount * 3 / 2 - 2);
  EXPECT_FALSE(IsCached("bob"));
  EXPECT_NEAR(CountReservedSpans(), 2.68, 0.02);
  EXPECT_EQ(worker_.GetLoad().generating_session_count, 1);
}

TEST_F(WorkerMemoryTest, WritesNoFileForADocumentWithoutAQuestionWhileMemoryIsShort) {
  AddDisk();
  SetBudget(10);
  view_.nodes["n0"].memory_reserved_bytes = view_.nodes["n0"].memory_budget_bytes;
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1", wire::WORK_CLASS_SPECULATIVE)));
  DeliverSpan("alice");
  core_.now += context_.timing.progress_interval;
  worker_.HandleTick();
  EXPECT_TRUE(core_.outbox.span_file_commands.empty());
  ASSERT_TRUE(AssignJob(MakeAssignment("bob", "n1")));
  DeliverSpan("bob");
  CompleteFileWrite("bob");
}

TEST_F(WorkerMemoryTest, OffersAnErasedStandbyCopyOnlyToItsOwnResponse) {
  ASSERT_TRUE(AddStandbyCopy("n1", "alice"));
  wire::ContextErasure erasure;
  erasure.add_document_keys("");
  worker_.ApplyErasures({&erasure, 1});
  const auto count_offered_spans = [&](const std::string& response_id) {
    wire::HoldingsQuery query;
    query.set_response_id(response_id);
    *query.mutable_plan() = MakeResponse("alice").plan();
    query.set_block_keys(BlockKeyChain(MakeResponse("alice")).GetKeys());
    wire::HoldingsReply reply;
    worker_.AddHoldings(query, reply);
    return reply.spans_size();
  };
  EXPECT_EQ(count_offered_spans("resp_alice"), 1);
  EXPECT_EQ(count_offered_spans("resp_later"), 0);
}

TEST_F(WorkerMemoryTest, TriesEachSourceOfASpanAndThenReleasesTheCopy) {
  wire::SessionMessage message;
  wire::StandbyUpdate& update = *message.mutable_standby_update();
  *update.mutable_plan() = MakeResponse("alice").plan();
  *update.add_spans() = IdentifyHeaderSpan(MakeResponse("alice"), kSpan);
  (*update.mutable_span_sources())[0] = "n2";
  worker_.HandleMessage("n1", message, nullptr);
  for (const char* source : {"n2", "n1"}) {
    const OutgoingMessage subscription =
        TakeMessages(wire::SessionMessage::kSpanSubscription).at(0);
    EXPECT_EQ(subscription.destination, source);
    EXPECT_EQ(CountReservedSpans(), 1);
    wire::SessionMessage absence;
    absence.mutable_span_absence()->set_subscription_id(
        subscription.envelope.session().span_subscription().subscription_id());
    worker_.HandleMessage(source, absence, nullptr);
    worker_.HandleMessage("n1", message, nullptr);
  }
  EXPECT_TRUE(TakeMessage(wire::SessionMessage::kStandbyStatus).standby_status().is_refused());
  EXPECT_EQ(CountReservedSpans(), 0);
}

TEST_F(WorkerMemoryTest, FillsTheFreeMemoryWithCacheAndEvictsWholeContextsLast) {
  SetBudget(3.2);
  const auto expire_leases = [&] {
    core_.now += std::chrono::seconds(4);
    worker_.HandleTick();
  };
  ASSERT_TRUE(AssignJob(MakeAssignment("alice", "n1")));
  DeliverSpan("alice");
  for (const char* principal : {"bob", "carol", "dave"}) {
    expire_leases();
    ASSERT_TRUE(AddStandbyCopy("n2", principal));
  }
  expire_leases();
  EXPECT_EQ(CountReservedSpans(), 0);
  EXPECT_FALSE(IsCached("bob"));
  EXPECT_TRUE(IsCached("alice") && IsCached("carol") && IsCached("dave"));
}

}  // namespace
}  // namespace seqsplit
