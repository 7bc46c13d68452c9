#include "selection/prompt_layout.h"

#include <algorithm>
#include <utility>

#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

// Beside a larger document, shorter text that nothing declares a document can be the user's facts.
constexpr size_t kMaxFactByteCount = 8000;

std::vector<PromptMessage> ListRawMessages(const DecodedPrompt& prompt) {
  const std::span<const int> control_positions = prompt.GetControlPositions();
  const int control_count = static_cast<int>(control_positions.size());
  if (control_count > 0 && control_positions.back() != control_count - 1) return {};
  return {{"user",
           {prompt.GetText({0, control_count}).size(),
            prompt.GetText({0, prompt.GetTokenCount()}).size()}}};
}

// Appends the documents and requests of `parts`. `max_byte_count` is of the documents so far.
// With `follows_document`, a short file is one too, so that it can be a source. It is kept whole.
void AppendMessage(const DecodedPrompt& prompt, const MessageParts& parts, bool follows_document,
                   size_t& max_byte_count, UserTurn& turn) {
  size_t total_byte_count = 0;
  for (const MessageDocument& document : parts.documents) {
    total_byte_count += document.text.size();
    max_byte_count = std::max(max_byte_count, document.text.size());
  }
  for (const std::string_view request : parts.requests) turn.request.append(request) += '\n';
  turn.has_uncertain_question |= parts.has_uncertain_question;
  const bool is_short = total_byte_count < kMinDocumentByteCount;
  for (const auto& [text, front, back, is_declared] : parts.documents) {
    if (is_short && (!follows_document || !is_declared || text.empty())) continue;
    const bool is_kept_whole =
        is_short || (!is_declared && text.size() < std::min(kMaxFactByteCount, max_byte_count));
    const TokenRange range{prompt.FindPosition(text.begin()), prompt.FindPosition(text.end())};
    turn.documents.push_back({range, is_kept_whole ? text.size() : front.size(), back.size()});
    if (!is_declared) turn.outer_text.append(GetOutermostBlock(text, TextEnd::kFront)) += '\n';
    if (!back.empty()) turn.outer_text.append(GetOutermostBlock(text, TextEnd::kBack)) += '\n';
    turn.passage_position = range.end;
  }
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

std::string_view DecodedPrompt::GetBytes(ByteRange range) const {
  return std::string_view(text_).substr(std::min(range.begin, text_.size()),
                                        range.end - range.begin);
}

int DecodedPrompt::FindPosition(const char* byte) const {
  const size_t offset = byte - text_.data();
  return static_cast<int>(std::ranges::upper_bound(offsets_, offset) - offsets_.begin()) - 1;
}

PromptMessage LocatePromptMessage(std::string role, ByteRange printed_range,
                                  std::span<const ByteRange> file_ranges,
                                  size_t omitted_byte_count) {
  const auto convert_offset = [&](size_t offset) {
    return std::min(printed_range.begin + offset - std::min(offset, omitted_byte_count),
                    printed_range.end);
  };
  PromptMessage message{std::move(role), printed_range};
  for (const ByteRange file : file_ranges) {
    message.file_ranges.push_back({convert_offset(file.begin), convert_offset(file.end)});
  }
  return message;
}

MessageParts SplitPromptMessage(const DecodedPrompt& prompt, const PromptMessage& message,
                                const LineClassifier& classify_lines) {
  std::vector<std::string_view> files;
  files.reserve(message.file_ranges.size());
  for (const ByteRange file : message.file_ranges) files.push_back(prompt.GetBytes(file));
  return SplitMessage(prompt.GetBytes(message.range), files, classify_lines);
}

std::vector<UserTurn> ListUserTurns(const DecodedPrompt& prompt,
                                    std::span<const PromptMessage> messages,
                                    const LineClassifier& classify_lines) {
  const std::vector<PromptMessage> raw_messages = ListRawMessages(prompt);
  if (messages.empty()) messages = raw_messages;
  std::vector<UserTurn> turns;
  std::string system_text;
  size_t max_document_byte_count = 0;
  bool starts_turn = true;
  bool has_document = false;
  for (const PromptMessage& message : messages) {
    const std::string_view text = prompt.GetBytes(message.range);
    starts_turn |= message.role == "assistant";
    if (message.role == "system") system_text.append(text) += '\n';
    // A template can omit a message, or print it out of order. It is then never cut.
    if (message.role != "user" || text.empty() ||
        (!turns.empty() && prompt.FindPosition(text.begin()) < turns.back().end_position)) {
      continue;
    }
    if (std::exchange(starts_turn, false)) {
      turns.push_back({.passage_position = prompt.FindPosition(text.begin())});
    }
    turns.back().end_position = prompt.FindPosition(text.end());
    AppendMessage(prompt, SplitPromptMessage(prompt, message, classify_lines), has_document,
                  max_document_byte_count, turns.back());
    has_document |= !turns.back().documents.empty();
  }
  if (!turns.empty()) turns.back().system_text = std::move(system_text);
  return turns;
}

std::vector<TokenRange> ListCertainDocumentRanges(const Tokenizer& tokenizer,
                                                  std::span<const TokenId> token_ids,
                                                  std::span<const PromptMessage> messages) {
  const DecodedPrompt prompt(tokenizer, token_ids);
  std::vector<TokenRange> ranges;
  for (const UserTurn& turn : ListUserTurns(prompt, messages)) {
    for (const DocumentRange& document : turn.documents) {
      std::string_view text = prompt.GetText(document.range);
      text.remove_prefix(std::min(document.kept_front_byte_count, text.size()));
      text.remove_suffix(std::min(document.kept_back_byte_count, text.size()));
      AppendPositions({prompt.FindPosition(text.begin()), prompt.FindPosition(text.end())}, ranges);
    }
  }
  return ranges;
}

}  // namespace seqsplit
