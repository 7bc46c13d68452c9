#include "simulator/fake_task.h"

#include <algorithm>
#include <cstring>

#include "simulator/fake_model.h"

namespace seqsplit::simulator {

ImportedContext::ImportedContext(Plan plan, int begin)
    : plan_(std::move(plan)),
      required_spans_(ListRequiredContext(plan_, begin)),
      blocks_(GetFakeModel(plan_.model_hash).model.layer_count),
      row_sums_(blocks_.size()) {
  for (const ContextSpan& span : required_spans_) {
    required_block_count_ += std::ssize(SplitIntoBlocks(span.range));
  }
}

Status ImportedContext::Import(const ImportChunk& chunk) {
  const ContextKind kind = chunk.span.kind;
  int64_t offset = 0;
  for (const TokenRange block : SplitIntoBlocks(chunk.span.range)) {
    const int64_t size = ComputeBlockSize(plan_, kind, block, chunk.layer);
    offset += size;
    if (offset > std::ssize(*chunk.bytes)) break;
    const bool is_required = std::ranges::any_of(required_spans_, [&](const ContextSpan& span) {
      return span.kind == kind && HasBlock(span.range, block);
    });
    if (!is_required || block.end > chunk.usable_end) continue;
    uint64_t row = 0;
    if (size > 0) std::memcpy(&row, chunk.bytes->data() + offset - size, sizeof(row));
    if (blocks_.at(chunk.layer).emplace(kind, block.begin).second) row_sums_[chunk.layer] += row;
  }
  if (offset == std::ssize(*chunk.bytes)) return {};
  return MakeError(ErrorCode::kDataCorrupt, "the chunk of [{}, {}) has the wrong size, {} bytes",
                   chunk.span.range.begin, chunk.span.range.end, chunk.bytes->size());
}

bool ImportedContext::IsComplete() const {
  return std::ranges::all_of(
      blocks_, [&](const auto& blocks) { return std::ssize(blocks) == required_block_count_; });
}

FakeTask::FakeTask(StartTask command)
    : command_(std::move(command)),
      plan_(DecodePlan(command_.header->plan())),
      context_(plan_, command_.range.begin),
      sequence_(command_.header->prompt_tokens().begin(), command_.header->prompt_tokens().end()) {
  for (const wire::Token& token : command_.known_tokens) sequence_.push_back(token.token_id());
  for (const TokenRange block : SplitIntoBlocks(command_.range)) {
    if (IsTaskBoundary(plan_, block.end))
      blocks_[block.begin] = {EmbedBlock(plan_, sequence_, block)};
  }
}

int FakeTask::GetLayerCount() const { return GetFakeModel(plan_.model_hash).model.layer_count; }

bool FakeTask::IsDecoding() const { return layer_ == GetLayerCount(); }

void FakeTask::ProjectLayer(std::vector<ExecutorEvent>& events) {
  if (command_.generates && !command_.emits_rows_in_prefill) return;
  for (const ContextSpan& span : command_.outputs) EmitChunk(span, layer_, events);
}

void FakeTask::CompleteLayer(Duration compute_time, std::vector<ExecutorEvent>& events) {
  uint64_t sum = context_.SumRows(layer_);
  for (auto& [begin, states] : blocks_) {
    states.push_back(ApplyLayer(states[layer_], sum));
    sum += EncodeRow(plan_, ContextKind::kRows, {}, layer_, states[layer_]);
  }
  EmitHeadQuery(layer_, events);
  events.emplace_back(LayerCompleted{command_.task_id, layer_++, compute_time.count(), 0});
  if (layer_ < GetLayerCount()) {
    ProjectLayer(events);
  } else {
    FinishPrefill(events);
  }
}

void FakeTask::FinishPrefill(std::vector<ExecutorEvent>& events) {
  const int prompt_token_count = command_.header->prompt_tokens_size();
  for (const wire::Token& token : command_.known_tokens) {
    const int end = prompt_token_count + token.index();
    if (end <= command_.range.begin || end > command_.range.end) continue;
    if (ComputeLastBlock(end).back() != token.logits_hash()) {
      End(MakeError(ErrorCode::kDataCorrupt, "the logits hash of token {} differs", token.index()),
          events);
      return;
    }
  }
  if (!command_.generates) {
    End({}, events);
    return;
  }
  EmitToken(events);
  for (const ContextSpan& span : command_.outputs) {
    if (command_.emits_rows_in_prefill) break;
    for (int layer = 0; layer < GetLayerCount(); ++layer) EmitChunk(span, layer, events);
  }
  if (command_.known_tokens.back().finish_reason() != wire::FINISH_REASON_NONE) End({}, events);
}

void FakeTask::DecodeToken(std::vector<ExecutorEvent>& events) {
  const int end = static_cast<int>(sequence_.size());
  EmitHeadQuery(end % GetLayerCount(), events);
  EmitToken(events);
  if (end % kBlockTokenCount == 0) {
    blocks_.emplace(end - kBlockTokenCount, ComputeLastBlock(end));
    for (int layer = 0; layer < GetLayerCount(); ++layer) {
      EmitChunk({ContextKind::kRows, {end - kBlockTokenCount, end}}, layer, events);
    }
  }
  if (command_.known_tokens.back().finish_reason() != wire::FINISH_REASON_NONE) End({}, events);
}

FakeTask::States FakeTask::ComputeLastBlock(int end) const {
  const int position = GetBlockBegin(end - 1);
  States states = {EmbedBlock(plan_, sequence_, {position, end})};
  for (int layer = 0; layer < GetLayerCount(); ++layer) {
    states.push_back(ApplyLayer(states.back(), SumVisibleRows(layer, position)));
  }
  return states;
}

uint64_t FakeTask::SumVisibleRows(int layer, int position) const {
  uint64_t sum = context_.SumRows(layer);
  for (auto block = blocks_.begin(); block != blocks_.end() && block->first < position; ++block) {
    sum += EncodeRow(plan_, ContextKind::kRows, {}, layer, block->second.at(layer));
  }
  return sum;
}

void FakeTask::EmitHeadQuery(int layer, std::vector<ExecutorEvent>& events) const {
  if (!delegation_begin_) return;
  const HeadQuery query{layer, SumVisibleRows(layer, *delegation_begin_)};
  events.emplace_back(HeadMessageProduced{
      command_.task_id, ShareBytes(std::string(ViewAsBytes(std::span(&query, 1))))});
}

void FakeTask::EmitToken(std::vector<ExecutorEvent>& events) {
  std::vector<wire::Token>& tokens = command_.known_tokens;
  tokens.push_back(SampleToken(*command_.header, static_cast<int>(tokens.size()),
                               ComputeLastBlock(static_cast<int>(sequence_.size())).back()));
  sequence_.push_back(tokens.back().token_id());
  events.emplace_back(TokenProduced{command_.task_id, tokens.back()});
}

void FakeTask::EmitChunk(const ContextSpan& span, int layer,
                         std::vector<ExecutorEvent>& events) const {
  std::string bytes;
  for (const TokenRange block : SplitIntoBlocks(span.range)) {
    const States& states = blocks_.at(block.begin);
    const uint64_t row = EncodeRow(plan_, span.kind, block, layer, states.at(layer));
    const size_t offset = bytes.size();
    bytes.resize(offset + ComputeBlockSize(plan_, span.kind, block, layer));
    if (bytes.size() > offset) std::memcpy(bytes.data() + offset, &row, sizeof(row));
  }
  events.emplace_back(ChunkProduced{command_.task_id, span, layer, ShareBytes(std::move(bytes))});
}

void FakeTask::End(Status status, std::vector<ExecutorEvent>& events) {
  has_ended_ = true;
  events.emplace_back(TaskEnded{command_.task_id, std::move(status)});
}

}  // namespace seqsplit::simulator
