#include "tokenizer/response_text.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The longest repeated sequence, in tokens. Stored responses depend on this value.
constexpr size_t kMaxLoopPeriod = 1024;

}  // namespace

ResponseText::ResponseText(Tokenizer tokenizer, StopConditions conditions)
    : tokenizer_(std::move(tokenizer)), conditions_(std::move(conditions)) {
  std::erase(conditions_.stop_strings, "");
}

TokenText ResponseText::AppendToken(TokenId token_id, std::string_view marker) {
  if (finish_reason_ != FinishReason::kNone) return {"", finish_reason_};
  const bool can_stop = token_count_ >= conditions_.min_tokens;
  ++token_count_;
  if (tokenizer_.IsEndOfSequence(token_id) && can_stop) {
    finish_reason_ = FinishReason::kStop;
  } else if (token_count_ >= conditions_.max_tokens) {
    finish_reason_ = FinishReason::kLength;
  } else if (DetectLoop(token_id) && can_stop) {
    finish_reason_ = FinishReason::kRepetition;
  }
  const bool is_last = finish_reason_ != FinishReason::kNone;

  partial_character_ += GetVisibleBytes(token_id);
  const size_t decided_size =
      partial_character_.size() - (is_last ? 0 : MeasurePartialCharacter(partial_character_));
  const size_t previous_size = pending_text_.size();
  pending_text_ += ReplaceInvalidUtf8(std::string_view(partial_character_).substr(0, decided_size));
  partial_character_.erase(0, decided_size);
  if (!marker.empty()) pending_markers_.emplace_back(pending_text_.size(), marker);

  size_t text_size = can_stop ? FindStopString(previous_size) : std::string::npos;
  if (text_size != std::string::npos) {
    finish_reason_ = FinishReason::kStop;
  } else {
    text_size = pending_text_.size() - (is_last ? 0 : MeasurePartialStopString());
  }
  TokenText result{ReleaseText(text_size), finish_reason_};
  if (!conditions_.stop_strings.empty()) {
    result.withheld_byte_count = pending_text_.size() + partial_character_.size();
  }
  return result;
}

std::string ResponseText::ReleaseText(size_t size) {
  std::string text = pending_text_.substr(0, size);
  pending_text_.erase(0, size);
  for (const auto& [offset, marker] : std::views::reverse(pending_markers_)) {
    if (offset <= size) text.insert(offset, marker);
  }
  std::erase_if(pending_markers_, [size](const auto& entry) { return entry.first <= size; });
  for (auto& [offset, marker] : pending_markers_) offset -= size;
  return text;
}

std::string_view ResponseText::GetVisibleBytes(TokenId token_id) const {
  const bool is_hidden = tokenizer_.IsEndOfSequence(token_id) ||
                         (tokenizer_.IsControlToken(token_id) &&
                          std::ranges::count(conditions_.visible_control_tokens, token_id) == 0);
  return is_hidden ? "" : tokenizer_.GetTokenBytes(token_id);
}

bool ResponseText::DetectLoop(TokenId token_id) {
  if (conditions_.loop_copy_count == 0) return false;
  match_counts_.resize(std::min(token_ids_.size(), kMaxLoopPeriod));
  bool has_loop = false;
  for (int period = 1; period <= std::ssize(match_counts_); ++period) {
    int& match_count = match_counts_[period - 1];
    match_count = token_ids_[token_ids_.size() - period] == token_id ? match_count + 1 : 0;
    const int periodic_count = match_count + period;
    has_loop |= periodic_count >= conditions_.loop_token_count &&
                periodic_count >= int64_t{period} * conditions_.loop_copy_count;
  }
  token_ids_.push_back(token_id);
  return has_loop;
}

size_t ResponseText::FindStopString(size_t previous_size) const {
  size_t offset = std::string::npos;
  for (const std::string& stop_string : conditions_.stop_strings) {
    const size_t search_begin = previous_size - std::min(previous_size, stop_string.size() - 1);
    offset = std::min(offset, pending_text_.find(stop_string, search_begin));
  }
  return offset;
}

size_t ResponseText::MeasurePartialStopString() const {
  for (std::string_view suffix = pending_text_; !suffix.empty(); suffix.remove_prefix(1)) {
    for (const std::string& stop_string : conditions_.stop_strings) {
      if (stop_string.size() > suffix.size() && stop_string.starts_with(suffix)) {
        return suffix.size();
      }
    }
  }
  return 0;
}

}  // namespace seqsplit
