#include "engine/head_delegation.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "engine/block_codec.h"

namespace seqsplit {

void HeadDelegation::Configure(const wire::ResponseHeader& header, const DelegateHeads& command) {
  constexpr int64_t kMaxTimeoutUs = 3'600'000'000;
  assignment_.reset();
  pending_.reset();
  if (command.heads.empty()) return;
  const Plan& plan = cache_.GetPlan();
  auto assignment = BuildHeadAssignment(shape_, header, command.heads, command.begin);
  if (!assignment ||
      FindSliceIndex(plan, command.begin) != FindSliceIndex(plan, cache_.GetBegin())) {
    ReturnHeads();
    return;
  }
  assignment_ = *std::move(assignment);
  timeout_ = std::chrono::microseconds(std::clamp<int64_t>(command.timeout_us, 0, kMaxTimeoutUs));
  server_begin_ = command.begin;
  sent_ends_.assign(shape_.layer_count, command.begin);
}

void HeadDelegation::AcceptReply(const SharedBytes& bytes) {
  if (pending_ && ReadHeadMessageHeader(*bytes) == pending_->header) pending_->reply = bytes;
}

ExecutorClock::time_point HeadDelegation::GetDeadline() const {
  return pending_ ? pending_->deadline : ExecutorClock::time_point::max();
}

std::vector<int> HeadDelegation::SendQueries(int layer, int first_position,
                                             MatrixView<const float> queries) {
  if (!assignment_ || assignment_->layer_kv_heads[layer].empty()) return {};
  // The rows of rejected proposed tokens are replaced.
  const int row_begin = std::clamp(first_position, server_begin_, sent_ends_[layer]);
  const HeadMessageHeader header = {assignment_->hash, layer, row_begin, first_position,
                                    first_position + queries.row_count};
  const bool has_rows = header.row_begin >= cache_.GetBegin() || cache_.IsContextDecoded(layer);
  if (header.row_begin > first_position || !has_rows) return {};

  const std::vector<int>& kv_heads = assignment_->layer_kv_heads[layer];
  const size_t row_count = kv_heads.size() * (header.end - header.row_begin);
  std::string message(sizeof(header) + row_count * GetCacheRowByteCount(shape_.head_size) +
                          ComputeQueryByteCount(header),
                      '\0');
  std::memcpy(message.data(), &header, sizeof(header));
  char* output = message.data() + sizeof(header);
  for (const int kv_head : kv_heads) {
    for (int position = header.row_begin; position < header.end; ++position) {
      const KvBlock& block = cache_.GetBlocks(layer, kv_head, position).front();
      EncodeCacheRow(block.ReadQuantizedRow(position % kBlockTokenCount), shape_.head_size, output);
    }
  }
  const int column_count = GetGroupColumnCount(shape_);
  for (const int kv_head : kv_heads) {
    for (int row = 0; row < queries.row_count; ++row) {
      const auto values = queries.GetRow(row).subspan(kv_head * column_count, column_count);
      output = std::ranges::copy(ViewAsBytes(values), output).out;
    }
  }
  sent_ends_[layer] = header.end;
  pending_ = {header, ExecutorClock::now() + timeout_};
  emit_event_(HeadMessageProduced{task_id_, ShareBytes(std::move(message))});
  return kv_heads;
}

RemoteAttention::Outcome HeadDelegation::PollOutputs(MatrixView<float> queries) {
  if (!pending_) return Outcome::kAbandoned;
  if (!pending_->reply && ExecutorClock::now() < pending_->deadline) return Outcome::kPending;
  const PendingQuery query = *std::exchange(pending_, std::nullopt);
  if (!query.reply ||
      query.reply->size() != sizeof(query.header) + ComputeQueryByteCount(query.header)) {
    ReturnHeads();
    return Outcome::kAbandoned;
  }
  const char* input = query.reply->data() + sizeof(query.header);
  const int column_count = GetGroupColumnCount(shape_);
  for (const int kv_head : assignment_->layer_kv_heads[query.header.layer]) {
    for (int row = 0; row < queries.row_count; ++row) {
      const auto values = queries.GetRow(row).subspan(kv_head * column_count, column_count);
      std::memcpy(values.data(), input, values.size_bytes());
      input += values.size_bytes();
    }
  }
  return Outcome::kCompleted;
}

void HeadDelegation::ReturnHeads() {
  assignment_.reset();
  emit_event_(HeadsReturned{task_id_});
}

size_t HeadDelegation::ComputeQueryByteCount(const HeadMessageHeader& header) const {
  return assignment_->layer_kv_heads[header.layer].size() * (header.end - header.query_begin) *
         GetGroupColumnCount(shape_) * sizeof(float);
}

}  // namespace seqsplit
