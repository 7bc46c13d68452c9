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
  if (previous == nullptr) return turns;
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
  return turns;
}

EarlierTurns ComputeTurnKeys(const Answer& answer) {
  const std::vector<ChatMessage> messages = RestoreConversation(answer);
  EarlierTurns keys{ExtendKey("", FindFirstMessage(messages)), {ComputeIdKey(answer)}};
  if (const std::vector<std::string> content_keys = ComputeContentKeys(messages);
      !content_keys.empty())
    keys.turn_keys.push_back(content_keys.back());
  return keys;
}

std::string ComputeLegacyFirstMessageKey(const Answer& answer) {
  return FormatLegacyFirstMessageKey(FindFirstMessage(RestoreConversation(answer)).content.size());
}

}  // namespace seqsplit
