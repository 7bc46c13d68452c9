#include "simulator/simulated_worker.h"

#include <algorithm>

namespace seqsplit::simulator {
namespace {

constexpr Duration kDialTime = std::chrono::milliseconds(10);
constexpr Duration kDialTimeout = std::chrono::milliseconds(700);

}  // namespace

SimulatedWorker::SimulatedWorker(Environment& environment, Network& network, int index,
                                 NodeView hardware, CoreSettings settings)
    : environment_(environment),
      network_(network),
      index_(index),
      hardware_(std::move(hardware)),
      settings_(std::move(settings)) {
  settings_.membership.node_id = network.GetHostId(index);
  settings_.membership.known_members.emplace_back().set_node_id(GetNodeId(0));
}

void SimulatedWorker::Start() {
  environment_.Log("{} starts", GetId());
  RandomStream stream =
      environment_.CreateStream(RandomPurpose::kProcessStart, index_, start_count_++);
  settings_.random_seed = stream.DrawBits();
  settings_.membership.incarnation = stream.DrawBits() | 1;
  process_ = std::make_unique<Process>(environment_);
  executor_ = std::make_unique<FakeExecutor>(
      environment_, *process_, index_, hardware_, settings_.membership.model_hash,
      std::bind_front(&SimulatedWorker::HandleExecutorEvent, this));
  core_ = std::make_unique<WorkerNodeCore>(settings_, Instant(environment_.GetTime()));
  network_.StartNode(index_);
  process_->Schedule(stream.DrawDuration({}, kTickInterval), [this] { RunTick(); });
}

void SimulatedWorker::Crash() {
  environment_.Log("{} crashes", GetId());
  std::vector<wire::Member>& stored_members = settings_.membership.known_members;
  stored_members.clear();
  for (const auto& [node, status] : core_->GetMembers())
    stored_members.emplace_back().set_node_id(node);
  core_.reset();
  executor_.reset();
  process_.reset();
  held_messages_.clear();
  network_.StopNode(index_, /*is_silent=*/true);
}

void SimulatedWorker::Suspend() {
  environment_.Log("{} is suspended", GetId());
  process_->Pause();
  network_.StopNode(index_, /*is_silent=*/true);
}

void SimulatedWorker::Resume() {
  environment_.Log("{} resumes", GetId());
  process_->Resume([] {});
  network_.StartNode(index_);
}

void SimulatedWorker::PostInput(CoreInput input) {
  if (!IsActive()) return;
  if (auto* message = std::get_if<MessageReceived>(&input)) {
    CheckPrivacy(message->envelope);
    const auto has_same_sender = [&](const auto& held) {
      return held.second.sender == message->sender;
    };
    if (!IsDialled(message->sender) || std::ranges::any_of(held_messages_, has_same_sender)) {
      held_messages_.emplace_back(environment_.GetTime(), std::move(*message));
      return;
    }
  } else if (const auto* reset = std::get_if<ConnectionReset>(&input)) {
    if (!IsDialled(reset->peer)) return;
  } else if (const auto* connected =
                 std::get_if<PeerConnected>(std::get_if<MembershipInput>(&input))) {
    if (connected->peer != core_->GetParent()) return;
  }
  HandleInput(std::move(input));
}

bool SimulatedWorker::IsDialled(const NodeId& node) const {
  return node == core_->GetParent() || core_->ListSources().contains(node);
}

void SimulatedWorker::RunTick() {
  HandleInput(Tick{});
  for (auto& [time, message] : std::exchange(held_messages_, {})) {
    if (IsDialled(message.sender)) {
      HandleInput(std::move(message));
    } else if (environment_.GetTime() - time < 5 * kDialTimeout) {
      held_messages_.emplace_back(time, std::move(message));
    }
  }
  for (const NodeId& source : core_->ListSources()) {
    if (!network_.IsBlocked(index_, source)) continue;
    process_->Schedule(kDialTimeout, [this, source] {
      if (core_->ListSources().contains(source)) core_->MarkSourceUnreachable(source);
    });
  }
  process_->Schedule(kTickInterval, [this] { RunTick(); });
}

void SimulatedWorker::CheckPrivacy(const wire::Envelope& envelope) {
  const wire::SessionMessage& message = envelope.session();
  const wire::ResponseHeader& header = message.job_assignment().header();
  if ((!envelope.has_session() && !envelope.has_parent_heartbeat()) || envelope.has_identity() ||
      message.has_request_summary() || message.has_request_lease() || message.has_head_lease() ||
      message.span_chunk().has_owner() || !message.standby_update().principal().empty() ||
      !header.principal().empty() || !header.cache_scope().empty() ||
      !header.idempotency_key().empty() || !header.whole_prompt_tokens().empty()) {
    environment_.ReportViolation("privacy", "{} received {:.300}", GetId(),
                                 envelope.ShortDebugString());
  }
  for (const wire::PlacedTask& task : message.job_assignment().tasks())
    environment_.Count(task.generates() ? "worker: generating task" : "worker: slice");
  if (message.has_span_chunk() && envelope.relay().source().contains('@'))
    environment_.Count("worker: chunk from a worker");
}

void SimulatedWorker::HandleInput(CoreInput input) {
  const NodeId parent = core_->GetParent();
  Outbox outbox = core_->HandleInput(std::move(input), Instant(environment_.GetTime()));
  for (const LogEntry& entry : outbox.log_entries) environment_.Log("{}: {}", GetId(), entry.text);
  for (OutgoingMessage& message : outbox.messages) network_.Send(index_, std::move(message));
  for (const uint64_t id : outbox.cancelled_transfers) network_.CancelTransfer(index_, id);
  for (ExecutorCommand& command : outbox.executor_commands) executor_->Submit(std::move(command));
  if (core_->GetParent() == parent) return;
  process_->Schedule(kDialTime, [this, peer = core_->GetParent()] {
    PostInput(MembershipInput(PeerConnected{peer}));
  });
}

void SimulatedWorker::HandleExecutorEvent(ExecutorEvent event) {
  if (auto* chunk = std::get_if<ChunkProduced>(&event);
      corrupts_results_ && chunk != nullptr && chunk->layer > 0 && !chunk->bytes->empty()) {
    std::string bytes = *chunk->bytes;
    bytes.front() ^= 1;
    chunk->bytes = ShareBytes(std::move(bytes));
  }
  if (auto* produced = std::get_if<TokenProduced>(&event); corrupts_results_ && produced != nullptr)
    produced->token.set_logits_hash(produced->token.logits_hash() ^ 1);
  HandleInput(std::move(event));
}

}  // namespace seqsplit::simulator
