#include "api/answers/turn_links.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "api/requests/message_parser.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/listed_metadata.h"

namespace seqsplit {
namespace {

constexpr size_t kKeyByteCount = 8;

std::string ExtendKey(std::string_view key, std::string_view label, std::string_view text) {
  const std::string input = fmt::format("{} {} {}", key, label, ComputeSha256(text));
  return EncodeHex(ComputeSha256(input).substr(0, kKeyByteCount));
}

// Clients trim an answer, and format a call's arguments again, before they send it back.
std::string ExtendKey(std::string_view key, const ChatMessage& message) {
  std::string result = ExtendKey(key, message.role, boost::trim_copy(message.content));
  for (const ToolCall& call : message.tool_calls) result = ExtendKey(result, call.name, call.id);
  return result;
}

std::string ComputeIdKey(const Answer& answer) {
  return ExtendKey("", "id", answer.GetHeader().response_id());
}

const ChatMessage& FindFirstMessage(std::span<const ChatMessage> messages) {
  static const ChatMessage kEmptyMessage;
  const auto first = std::ranges::find_if(
      messages, [](const ChatMessage& message) { return message.role != "system"; });
  return first != messages.end() ? *first : kEmptyMessage;
}

// Returns one key for each message of the assistant.
std::vector<std::string> ComputeContentKeys(std::span<const ChatMessage> messages) {
  std::vector<std::string> keys;
  std::string key;
  for (const ChatMessage& message : messages) {
    if (message.role != "system") key = ExtendKey(key, message);
    if (message.role == "assistant") keys.push_back(key);
  }
  return keys;
}

// Adds the keys of the assistant's messages from the one with `first_answer_index` on, and those of
// the messages before each.
void AppendMessageKeys(std::span<const ChatMessage> messages, size_t first_answer_index,
                       std::vector<std::string>& keys) {
  const ChatMessage* question = nullptr;
  size_t answer_index = 0;
  for (const ChatMessage& message : messages) {
    if (message.role == "system") continue;
    if (message.role != "assistant") {
      question = &message;
      continue;
    }
    for (const ChatMessage* part : {std::exchange(question, nullptr), &message}) {
      if (answer_index >= first_answer_index && part != nullptr &&
          (!part->content.empty() || !part->tool_calls.empty()))
        keys.push_back(ExtendKey("", *part));
    }
    ++answer_index;
  }
}

}  // namespace

bool HasOnlyToolCalls(const ChatMessage& message) {
  return message.content.empty() && !message.tool_calls.empty();
}

std::vector<ChatMessage> RestoreConversation(const Answer& answer) {
  std::vector<ChatMessage> messages = answer.RestorePromptMessages();
  ChatMessage output{
      .role = "assistant", .content = answer.GetText(), .tool_calls = answer.GetToolCalls()};
  std::erase_if(output.tool_calls, std::not_fn(HasValidArguments));
  if (answer.ContinuesLastMessage()) {
    messages.back().content += output.content;
  } else if (!HasOnlyToolCalls(output)) {
    messages.push_back({.role = "assistant", .content = output.content});
  }
  AppendToolCalls(messages, output.tool_calls);
  return messages;
}

std::optional<EarlierTurns> LinkEarlierTurns(std::span<const ChatMessage> messages,
                                             const Answer* previous) {
  if (std::ranges::count(messages, "assistant", &ChatMessage::role) == 0) return std::nullopt;
  EarlierTurns turns{ExtendKey("", FindFirstMessage(messages)), ComputeContentKeys(messages)};
  if (previous == nullptr) {
    AppendMessageKeys(messages, /*first_answer_index=*/0, turns.message_keys);
    return turns;
  }
  // IDs distinguish conversations that have the same text.
  const std::optional<EarlierTurns>& inherited = previous->GetMetadata().earlier_turns;
  std::vector<std::string> keys =
      inherited ? inherited->turn_keys : ComputeContentKeys(previous->RestorePromptMessages());
  keys.push_back(ComputeIdKey(*previous));
  const size_t restored_count =
      std::ranges::count(RestoreConversation(*previous), "assistant", &ChatMessage::role);
  for (size_t index = restored_count; index < turns.turn_keys.size(); ++index)
    keys.push_back(turns.turn_keys[index]);
  turns.turn_keys = std::move(keys);
  if (inherited) turns.message_keys = inherited->message_keys;
  AppendMessageKeys(messages, restored_count, turns.message_keys);
  return turns;
}

EarlierTurns ComputeTurnKeys(const Answer& answer) {
  const std::vector<ChatMessage> messages = RestoreConversation(answer);
  EarlierTurns keys{ExtendKey("", FindFirstMessage(messages)), {ComputeIdKey(answer)}};
  if (const std::vector<std::string> content_keys = ComputeContentKeys(messages);
      !content_keys.empty()) {
    keys.turn_keys.push_back(content_keys.back());
    AppendMessageKeys(messages, content_keys.size() - 1, keys.message_keys);
  }
  return keys;
}

std::vector<std::string> ListTruncatedFirstMessageKeys(const Answer& answer) {
  std::vector<std::string> keys;
  for (const ChatMessage& message : RestoreConversation(answer)) {
    if (message.role == "system") continue;
    std::string key = ExtendKey("", message);
    if (std::ranges::count(keys, key) == 0) keys.push_back(std::move(key));
  }
  if (!keys.empty()) keys.erase(keys.begin());
  std::ranges::reverse(keys);
  return keys;
}

std::string ComputeLegacyFirstMessageKey(const Answer& answer) {
  return FormatLegacyFirstMessageKey(FindFirstMessage(RestoreConversation(answer)).content.size());
}

}  // namespace seqsplit
