#include "engine/head_server.h"

#include <cstring>
#include <utility>

#include "engine/block_codec.h"
#include "engine/plan_runner.h"
#include "engine/token_generator.h"

namespace seqsplit {

Result<std::shared_ptr<HeadServer>> HeadServer::Create(Runtime& runtime,
                                                       const StartHeadServer& command,
                                                       const Executor::EventCallback& emit_event) {
  const wire::ResponseHeader& header = *command.header;
  SEQSPLIT_RETURN_IF_ERROR(
      ValidateSequence(runtime.shape, DecodePlan(header.plan()), GetPromptTokens(header)));
  SEQSPLIT_ASSIGN_OR_RETURN(
      HeadAssignment assignment,
      BuildHeadAssignment(runtime.shape, header, command.heads, command.begin));
  return std::make_shared<HeadServer>(runtime, command, std::move(assignment), emit_event);
}

HeadServer::HeadServer(Runtime& runtime, const StartHeadServer& command, HeadAssignment assignment,
                       const Executor::EventCallback& emit_event)
    : runtime_(runtime),
      task_id_(command.task_id),
      emit_event_(emit_event),
      assignment_(std::move(assignment)),
      cache_(runtime, DecodePlan(command.header->plan()), command.begin, command.heads),
      row_ends_(runtime.shape.layer_count, command.begin) {}

Resumable HeadServer::Run() {
  while (true) {
    while (!query_) {
      const Result<Progress> progress = DecodeNextLayer();
      if (!progress) co_return std::unexpected(progress.error());
      co_yield *progress;
    }
    const int layer = query_->layer;
    AttentionBatch attention(runtime_, layer, attention_states_);
    AddQueries(*query_, attention);
    while (!cache_.HasContext(layer) && !attention.FoldOwnRows()) co_yield Progress::kRunnable;
    while (!cache_.HasContext(layer)) co_yield Progress::kBlocked;
    if (Status status = cache_.DecodeContext(layer); !status) co_return status;
    while (!attention.Complete()) co_yield Progress::kRunnable;
    EmitReply(*query_);
    query_.reset();
  }
}

Result<Progress> HeadServer::DecodeNextLayer() {
  if (is_ready_) return Progress::kBlocked;
  bool has_all_context = true;
  for (int layer = 0; layer < runtime_.shape.layer_count; ++layer) {
    if (!cache_.HasContext(layer)) {
      has_all_context = false;
    } else if (!cache_.IsContextDecoded(layer)) {
      SEQSPLIT_RETURN_IF_ERROR(cache_.DecodeContext(layer));
      return Progress::kRunnable;
    }
  }
  is_ready_ = has_all_context;
  if (is_ready_) emit_event_(HeadServerReady{task_id_});
  return Progress::kBlocked;
}

Status HeadServer::AcceptHeadMessage(const SharedBytes& bytes) {
  const ModelShape& shape = runtime_.shape;
  const auto header = ReadHeadMessageHeader(*bytes);
  if (query_ || !header || header->assignment_hash != assignment_.hash || header->layer < 0 ||
      header->layer >= shape.layer_count || header->row_begin < cache_.GetBegin() ||
      header->row_begin > row_ends_[header->layer] || header->query_begin < header->row_begin ||
      header->end <= header->query_begin || header->end > shape.max_position_count) {
    return MakeError(ErrorCode::kDataCorrupt, "a head query is out of order or for another task");
  }
  const std::vector<int>& kv_heads = assignment_.layer_kv_heads[header->layer];
  const size_t row_bytes =
      kv_heads.size() * (header->end - header->row_begin) * GetCacheRowByteCount(shape.head_size);
  const size_t query_count =
      kv_heads.size() * (header->end - header->query_begin) * GetGroupColumnCount(shape);
  if (kv_heads.empty() ||
      bytes->size() != sizeof(*header) + row_bytes + query_count * sizeof(float)) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "a head query of layer {} has the wrong size, {} bytes", header->layer,
                     bytes->size());
  }

  cache_.ExtendRows(header->layer, header->end);
  const char* input = bytes->data() + sizeof(*header);
  for (const int kv_head : kv_heads) {
    for (int position = header->row_begin; position < header->end; ++position) {
      QuantizedKvRow row;
      if (!DecodeCacheRow(input, shape.head_size, row)) {
        return MakeError(ErrorCode::kDataCorrupt, "a head query is malformed at position {}",
                         position);
      }
      cache_.GetBlocks(header->layer, kv_head, position)
          .front()
          .WriteQuantizedRow(position % kBlockTokenCount, row);
    }
  }
  queries_.resize(query_count);
  std::memcpy(queries_.data(), input, query_count * sizeof(float));
  row_ends_[header->layer] = header->end;
  query_ = header;
  return {};
}

void HeadServer::AddQueries(const HeadMessageHeader& header, AttentionBatch& attention) {
  MatrixView<float> queries = {queries_.data(), header.end - header.query_begin,
                               GetGroupColumnCount(runtime_.shape)};
  for (const int kv_head : assignment_.layer_kv_heads[header.layer]) {
    attention.AddQueries(cache_, kv_head, header.query_begin, queries);
    queries.data += queries.row_count * queries.row_stride;
  }
}

void HeadServer::EmitReply(const HeadMessageHeader& header) {
  std::string reply(ViewAsBytes(std::span(&header, 1)));
  reply += ViewAsBytes(std::span(queries_));
  emit_event_(HeadMessageProduced{task_id_, ShareBytes(std::move(reply))});
}

}  // namespace seqsplit
