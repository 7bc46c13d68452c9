#include "selection/prompt_layout.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "selection/message_parts.h"

namespace seqsplit {
namespace {

// Each starts with a control token, so the text of a message cannot imitate it.
struct TurnMarkers {
  std::string user_opening;    // Precedes the text of each user message.
  std::string answer_opening;  // Lies between that text and an answer.
};

// Renders a sample conversation. The opening is what precedes both of its user messages.
std::optional<TurnMarkers> FindTurnMarkers(const Tokenizer& tokenizer) {
  const std::vector<ChatMessage> messages = {
      {"user", "\x01"}, {"assistant", "\x02"}, {"user", "\x03"}};
  const Result<std::vector<TokenId>> token_ids = tokenizer.EncodeChat(messages);
  if (!token_ids) return std::nullopt;
  const DecodedPrompt sample(tokenizer, *token_ids);
  const std::string_view text = sample.GetText({0, sample.GetTokenCount()});
  const size_t first_offset = text.find('\x01');
  const size_t answer_offset = text.find('\x02', first_offset);
  const size_t second_offset = text.find('\x03', answer_offset);
  if (second_offset == std::string_view::npos) return std::nullopt;
  const std::string_view answer_opening = text.substr(0, answer_offset).substr(first_offset + 1);
  std::optional<TurnMarkers> markers;
  // The last, and so the shortest, opening that differs from an answer's omits the end of the
  // message before it.
  for (const int position : sample.GetControlPositions()) {
    const size_t offset = sample.GetText({0, position}).size();
    if (offset >= first_offset) break;
    const std::string_view opening = text.substr(offset, first_offset - offset);
    if (text.substr(0, second_offset).ends_with(opening) && !answer_opening.ends_with(opening)) {
      markers = {std::string(opening), std::string(answer_opening)};
    }
  }
  return markers;
}

struct UserMessage {
  std::string_view text;
  bool is_answered = false;
};

std::vector<UserMessage> ListUserMessages(const Tokenizer& tokenizer, const DecodedPrompt& prompt) {
  const std::optional<TurnMarkers> markers = FindTurnMarkers(tokenizer);
  const std::span<const int> control_positions = prompt.GetControlPositions();
  const int token_count = prompt.GetTokenCount();
  std::vector<UserMessage> messages;
  for (const int position : control_positions) {
    const std::string_view rest = prompt.GetText({position, token_count});
    if (!markers || !rest.starts_with(markers->user_opening)) continue;
    const int begin = prompt.FindPosition(rest.data() + markers->user_opening.size());
    const auto next_control = std::ranges::lower_bound(control_positions, begin);
    const int end = next_control == control_positions.end() ? token_count : *next_control;
    messages.push_back({prompt.GetText({begin, end}),
                        prompt.GetText({end, token_count}).starts_with(markers->answer_opening)});
  }
  const int control_count = static_cast<int>(control_positions.size());
  if (messages.empty() && (control_count == 0 || control_positions.back() == control_count - 1)) {
    messages.push_back({prompt.GetText({control_count, token_count})});
  }
  return messages;
}

}  // namespace

DecodedPrompt::DecodedPrompt(const Tokenizer& tokenizer, std::span<const TokenId> token_ids) {
  for (const TokenId token_id : token_ids) {
    if (tokenizer.IsControlToken(token_id))
      control_positions_.push_back(static_cast<int>(offsets_.size()));
    offsets_.push_back(text_.size());
    text_ += tokenizer.GetTokenBytes(token_id);
  }
  offsets_.push_back(text_.size());
}

std::string_view DecodedPrompt::GetText(TokenRange range) const {
  return {text_.data() + offsets_[range.begin], text_.data() + offsets_[range.end]};
}

int DecodedPrompt::FindPosition(const char* byte) const {
  const size_t offset = byte - text_.data();
  return static_cast<int>(std::ranges::upper_bound(offsets_, offset) - offsets_.begin()) - 1;
}

std::vector<UserTurn> ListUserTurns(const Tokenizer& tokenizer, const DecodedPrompt& prompt) {
  std::vector<UserTurn> turns;
  bool starts_turn = true;
  for (const UserMessage& message : ListUserMessages(tokenizer, prompt)) {
    if (std::exchange(starts_turn, message.is_answered)) {
      turns.push_back({.passage_position = prompt.FindPosition(message.text.begin())});
    }
    UserTurn& turn = turns.back();
    turn.end_position = prompt.FindPosition(message.text.end());
    const MessageParts parts = SplitMessage(message.text);
    for (const std::string_view document : parts.documents) {
      const TokenRange range{prompt.FindPosition(document.begin()),
                             prompt.FindPosition(document.end())};
      turn.documents.push_back(
          {range, !parts.has_trailing_label && document.end() == parts.documents.back().end()});
      turn.passage_position = range.end;
    }
    for (const std::string_view request : parts.requests) turn.request.append(request) += '\n';
  }
  return turns;
}

}  // namespace seqsplit
