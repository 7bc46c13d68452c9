#include "cluster/worker/worker_job.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A task measures its node's rate if reading the weights and importing the context, which cost the
// same for a single token, are at most this share of its operations.
constexpr double kMaxFixedOperationShare = 1.0 / 3;

bool HasUrgentTask(const wire::JobAssignment& assignment) {
  return std::ranges::any_of(assignment.tasks(), [](const wire::PlacedTask& task) {
    return task.is_urgent() && Duration(task.predicted_finish_us()) <= kMaxStreamYieldTime;
  });
}

// A task keeps its known tokens until it ends, and reads none of their top_logprobs.
std::vector<wire::Token> ParseKnownTokens(const SerializedTokens& serialized_tokens) {
  std::vector<wire::Token> tokens;
  for (int index = 0; index < serialized_tokens.size(); ++index)
    FreeTopLogprobs(tokens.emplace_back(serialized_tokens[index]));
  return tokens;
}

}  // namespace

WorkerJob::WorkerJob(SessionContext& context, SpanCache& cache, SpanFiles& files,
                     SpanExchange& exchange, NodeId gateway, const wire::JobAssignment& assignment)
    : context_(context),
      cache_(cache),
      files_(files),
      exchange_(exchange),
      gateway_(std::move(gateway)),
      job_id_(assignment.job_id()),
      work_class_(assignment.work_class()),
      priority_(DescribeAssignment(assignment).priority),
      deadline_(context.GetTime() + DescribeAssignment(assignment).time_left),
      is_urgent_(HasUrgentTask(assignment)),
      is_balancing_(assignment.is_balancing()),
      is_recovery_(!is_balancing_ && (work_class_ == wire::WORK_CLASS_RECOVERY ||
                                      !assignment.known_tokens().empty())),
      header_(std::make_shared<const wire::ResponseHeader>(assignment.header())),
      plan_(DecodePlan(header_->plan())),
      block_keys_(assignment),
      sent_token_count_(assignment.known_tokens_size()),
      standbys_(context, assignment),
      start_time_(context.GetTime()),
      lease_(context) {
  for (const wire::Token& token : assignment.known_tokens()) {
    tokens_.AppendToken(token);
    block_keys_.AppendToken(token.token_id());
  }
  origin_ = BuildSpanOrigin(*header_, block_keys_.GetKeys());
  session_.is_temporary = header_->is_temporary() || IsBackground();
}

void WorkerJob::StopTasks() {
  for (const auto& [task_id, task] : tasks_) {
    if (task.has_started && !task.has_ended)
      context_.core.outbox.executor_commands.emplace_back(StopTask{task_id});
  }
}

Status WorkerJob::OpenTasks(const wire::JobAssignment& assignment) {
  if (IsDeleted()) return MakeError(ErrorCode::kNotFound, "the response is deleted");
  const ModelShape& model = context_.GetModel();
  if (plan_.model_hash != model.model_hash || plan_.numerics_version != kNumericsVersion) {
    return MakeError(ErrorCode::kUnsupported,
                     "the plan needs model {} at numerics version {}; the node has {} at {}",
                     plan_.model_hash, plan_.numerics_version, model.model_hash, kNumericsVersion);
  }
  SEQSPLIT_RETURN_IF_ERROR(
      ValidatePlan(plan_, header_->prompt_tokens_size(), model.layer_count * model.kv_head_count));
  cost_model_ = std::make_unique<const CostModel>(CostModel::CreateForPlan(model, plan_));
  for (const wire::PlacedTask& placed : assignment.tasks()) {
    SEQSPLIT_RETURN_IF_ERROR(OpenTask(placed));
  }
  UpdateSession();
  session_.has_long_rebuild = HasSession() && HasLongRebuild();
  return {};
}

void WorkerJob::StartTasks() {
  for (auto& [task_id, task] : tasks_) {
    task.has_started = true;
    context_.core.outbox.executor_commands.emplace_back(
        StartTask{.task_id = task_id,
                  .header = header_,
                  .range = DecodeRange(task.placed.range()),
                  .outputs = task.outputs,
                  .generates = task.placed.generates(),
                  .emits_rows_in_prefill = work_class_ == wire::WORK_CLASS_LONG_DEADLINE,
                  .known_tokens = ParseKnownTokens(tokens_),
                  .priority = priority_,
                  .is_background = IsBackground()});
  }
  for (const SessionSpans::Span& span : session_.spans) MarkAsWholeContext(*span.pin);
  if (HasSession()) KeepSessionFiles();
  ImportChunks();
}

std::vector<SpanPin> WorkerJob::ListLocalInputs() const {
  std::vector<SpanPin> spans;
  for (const auto& [task_id, task] : tasks_) {
    for (const SpanInput& input : task.inputs) {
      if (input.fetch->source == context_.view.self) spans.push_back(input.fetch->span);
    }
  }
  return spans;
}

std::vector<SpanPin> WorkerJob::ListSessionOutputs() const {
  std::vector<SpanPin> spans;
  for (const auto& [span, output] : outputs_) {
    if (span.kind != ContextKind::kCoarseSummary && cache_.IsComplete(*output))
      spans.push_back(output);
  }
  return spans;
}

bool WorkerJob::ProvidesSpan(const SpanPin& span) const {
  const auto fetches_span = [&](const SpanInput& input) {
    return input.fetch->span == span && input.fetch->source != context_.view.self;
  };
  return std::ranges::count(std::views::values(outputs_), span) > 0 ||
         std::ranges::any_of(std::views::values(tasks_), [&](const Task& task) {
           return std::ranges::any_of(task.inputs, fetches_span);
         });
}

Status WorkerJob::OpenTask(const wire::PlacedTask& placed) {
  const TokenRange range = DecodeRange(placed.range());
  const int token_count = header_->prompt_tokens_size() + CountTokens();
  if (range.GetLength() <= 0 || !TokenRange{0, token_count}.Contains(range)) {
    return MakeError(ErrorCode::kInvalidArgument, "task range [{}, {}) is outside of {} tokens",
                     range.begin, range.end, token_count);
  }
  Task task{.placed = placed};
  *task.progress.mutable_range() = placed.range();
  const SendOrder order{.priority = priority_, .position = range.begin};
  for (const wire::TaskInput& encoded_input : placed.inputs()) {
    const bool is_local = encoded_input.source() == context_.view.self;
    SEQSPLIT_ASSIGN_OR_RETURN(SpanInput input, OpenInput(encoded_input, order));
    if (const SpanPin& span = input.fetch->span; placed.generates()) {
      session_.spans.push_back({.identity = span->identity,
                                .name = span->name,
                                .pin = span,
                                .byte_count = span->complete_byte_count,
                                .usable_end = input.usable_end,
                                .other_holder = is_local ? NodeId() : encoded_input.source(),
                                .is_input = true});
    }
    task.inputs.push_back(std::move(input));
  }
  for (const ContextSpan& span : ListProducibleContext(plan_, range)) {
    if (span.kind == ContextKind::kRows && !placed.exports_rows()) continue;
    task.outputs.push_back(span);
    const SpanPin output = PinOutput(span);
    if (placed.generates()) session_.AddSpan(output);
  }
  tasks_.emplace(context_.CreateId(), std::move(task));
  return {};
}

Result<SpanInput> WorkerJob::OpenInput(const wire::TaskInput& input, const SendOrder& order) {
  const ContextSpan span = DecodeSpan(input.span());
  const wire::SpanIdentity identity = input.span().block_keys().empty() && span.range.begin >= 0
                                          ? IdentifySpan(plan_, block_keys_.GetKeys(), span)
                                          : input.span();
  const int usable_end = FindUsableEnd(identity, plan_, block_keys_.GetKeys());
  if (usable_end == span.range.begin) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "input [{}, {}) belongs to another plan or prompt", span.range.begin,
                     span.range.end);
  }
  SpanExchange::Fetch fetch{.span = cache_.PinSpan(identity, origin_, usable_end),
                            .source = input.source(),
                            .order = order,
                            .can_wait = CanWait(work_class_)};
  return SpanInput{.fetch = exchange_.StartFetch(std::move(fetch)), .usable_end = usable_end};
}

SpanPin WorkerJob::PinOutput(const ContextSpan& span) {
  return outputs_[span] = cache_.PinSpan(IdentifySpan(plan_, block_keys_.GetKeys(), span), origin_);
}

void WorkerJob::ImportChunks() {
  for (auto& [task_id, task] : tasks_) {
    if (!task.has_ended) ImportArrivedChunks(context_, task_id, task.inputs);
  }
}

void WorkerJob::HandleChunk(ChunkProduced event) {
  if (!outputs_.contains(event.span)) {
    origin_.first_block_key = block_keys_.GetFirstBlockKey();
    // A span that was complete before this task produced it can have been released.
    const auto is_same_span = [&](const SessionSpans::Span& span) {
      return DecodeSpan(span.identity) == event.span;
    };
    if (!tasks_.at(event.task_id).placed.generates() ||
        std::ranges::any_of(session_.spans, is_same_span))
      return;
    session_.AddSpan(PinOutput(event.span));
    MarkAsWholeContext(*outputs_.at(event.span));
  }
  exchange_.AddChunk(outputs_.at(event.span)->name, event.layer, std::move(event.bytes));
}

void WorkerJob::HandleToken(const TokenProduced& event) {
  if (event.token.finish_reason() != wire::FINISH_REASON_NONE) {
    last_token_ = event.token;
    return;
  }
  AppendToken(event.token);
}

void WorkerJob::AppendToken(const wire::Token& token) {
  tokens_.AppendToken(token);
  block_keys_.AppendToken(token.token_id());
  SendNewTokens();
}

void WorkerJob::SendNewTokens() {
  if (context_.GetTime() >= next_delivery_time_ || last_token_) SendTokens(sent_token_count_);
}

void WorkerJob::SendTokens(int first_index) {
  if (first_index < 0 || first_index >= CountTokens()) return;
  wire::TokenDelivery& delivery = *context_.AddMessage(gateway_).mutable_token_delivery();
  delivery.set_job_id(job_id_);
  for (int index = first_index; index < CountTokens(); ++index)
    *delivery.add_tokens() = tokens_[index];
  sent_token_count_ = CountTokens();
  next_delivery_time_ = context_.GetTime() + context_.timing.delivery_interval;
}

void WorkerJob::HandleTaskEnd(const TaskEnded& event) {
  Task& task = tasks_.at(event.task_id);
  task.has_ended = true;
  if (event.status && task.placed.generates() && last_token_) {
    cache_.PublishChanges();
    StoreContextIfRequested();
    standbys_.SendEnd();
    AppendToken(*last_token_);
  }
  if (event.status) return;
  error_ = event.status.error();
  // The inputs may be the cause, so no later placement may use them from this node.
  cache_.EraseCorruptSpans(origin_.first_block_key);
  files_.EraseCorruptFiles(origin_.first_block_key);
  SendReport();
}

std::optional<PrefillSample> WorkerJob::HandleLayer(const LayerCompleted& event) {
  Task& task = tasks_.at(event.task_id);
  wire::TaskProgress& progress = task.progress;
  progress.set_completed_layer_count(event.layer + 1);
  progress.set_compute_us(progress.compute_us() + event.compute_us);
  progress.set_wait_us(progress.wait_us() + event.wait_us);
  const TokenRange range = DecodeRange(task.placed.range());
  const double completed_share =
      context_.planner.ComputeOperationShares(plan_, range).GetCompletedShare(event.layer + 1);
  task.remaining_share = 1 - completed_share;
  task.projected_compute_time = ScaleDuration(Duration(progress.compute_us()), 1 / completed_share);
  if (HasPassedAllLayers(task)) {
    progress.set_finish_us((context_.GetTime() - start_time_).count());
    SendReport();
  }
  Plan counted_plan = plan_;
  if (context_.GetSelf().has_plain_seven_bit_kernel) counted_plan.seven_bit_ranges.clear();
  const double operation_count = context_.planner.CountOperations(counted_plan, range);
  const double fixed_operation_count =
      context_.planner.CountOperations(plan_, {range.begin, range.begin + 1});
  if (fixed_operation_count > kMaxFixedOperationShare * operation_count ||
      progress.compute_us() <= 0) {
    return std::nullopt;
  }
  return PrefillSample{(operation_count - cost_model_->CountSavedOperations(context_.GetSelf()) +
                        1e9 * static_cast<double>(task.placed.transfer_giga_operations())) /
                           ConvertToSeconds(task.projected_compute_time),
                       Duration(progress.compute_us()), context_.GetTime()};
}

bool WorkerJob::ChangeGateway(const NodeId& gateway, const wire::JobAssignment& assignment) {
  if (assignment.tasks_size() != 1 || !assignment.tasks(0).generates()) return false;
  // A new task would catch up sooner, but the context can be in this task's cache alone.
  if (assignment.known_tokens_size() > CountTokens() && session_.IsOnOwner()) return false;
  gateway_ = gateway;
  job_id_ = assignment.job_id();
  lease_.Renew();
  for (auto& [task_id, task] : tasks_) {
    if (task.placed.generates()) *task.progress.mutable_range() = assignment.tasks(0).range();
  }
  // The gateway compares the logits hash of the one token that it has already.
  SendTokens(std::max(assignment.known_tokens_size() - 1, 0));
  return true;
}

void WorkerJob::RenewLease(const wire::LeaseRenewal& renewal) {
  lease_.Renew();
  standbys_.SetMoveTarget(renewal.move_target());
  if (renewal.has_resend_from_token_index()) SendTokens(renewal.resend_from_token_index());
  SendReport();
}

void WorkerJob::HandleTick(std::optional<Duration> queue_time) {
  queue_time_ = queue_time;
  SendNewTokens();
  if (standbys_.GetFirstStandby() != reported_standby_) SendReport();
  UpdateSession();
  if (!HasSession()) return;
  KeepSessionFiles();
  RestoreMissingSpan();
  source_search_.SendQueryIfDue(!session_.is_in_prefill && standbys_.CountCopiedSpans() == 0,
                                origin_, block_keys_.GetKeys());
  standbys_.SendUpdates(origin_, session_);
}

void WorkerJob::RecordHeadMove(const wire::HeadMove& move) {
  UpdateHeadMoves(move, head_moves_);
  SendReport();
}

}  // namespace seqsplit
