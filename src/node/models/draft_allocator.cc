#include "node/models/draft_allocator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace seqsplit {
namespace {

// A few sessions above kMaxDraftSessionCount only pause the drafting, since they may end soon.
constexpr int kMaxPausedSessionCount = kMaxDraftSessionCount + 2;

}  // namespace

DraftSettings DraftAllocator::AllocateSessions(const std::shared_ptr<const Model>& draft_model,
                                               int session_count, int64_t free_bytes) {
  memory_bytes_ = 0;
  if (draft_model == nullptr) return {};
  if (draft_model != checked_model_.lock()) {
    checked_model_ = draft_model;
    can_draft_ = CanDraftTokens(*draft_model, main_model_);
    if (!can_draft_) {
      spdlog::warn(
          "the draft model does not speed up decoding: its vocabulary differs from the main "
          "model's, or it has too few positions");
    }
  }
  if (!can_draft_) return {};
  const int64_t session_bytes = CountDraftSessionBytes(*draft_model);
  const int needed_count = session_count > kMaxPausedSessionCount ? 0 : std::max(1, session_count);
  const auto count =
      static_cast<int>(std::clamp<int64_t>(free_bytes / session_bytes, 0, needed_count));
  memory_bytes_ = count * session_bytes;
  return {.model = draft_model, .max_session_count = count, .counters = counters_};
}

nlohmann::json DraftAllocator::DescribeSpeculation() const {
  return {{"memory_bytes", memory_bytes_},
          {"drafted_token_count", counters_->drafted_token_count.load()},
          {"correct_token_count", counters_->correct_token_count.load()}};
}

}  // namespace seqsplit
