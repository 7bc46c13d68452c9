#include "api/requests/conversation_times.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kOpeningBytes = 1024;
constexpr size_t kMaxRecentKeyCount = 10'000;
constexpr std::time_t kSecondsPerHour = 3600;
constexpr std::time_t kSecondsPerDay = 24 * kSecondsPerHour;

std::string ExtendKey(std::string_view key, std::string_view label, std::string_view text) {
  const std::string input = fmt::format("{} {} {}", key, label, ComputeSha256(text));
  return EncodeHex(ComputeSha256(input).substr(0, kKeyBytes));
}

}  // namespace

ConversationKeys ComputeConversationKeys(std::string_view principal_id,
                                         std::span<const ChatMessage> messages,
                                         const ChatOptions& options) {
  ConversationKeys keys;
  std::string& key = keys.prompt_key;
  key = ExtendKey(principal_id, options.enable_thinking ? "thinking" : "", options.variables_json);
  if (!options.tools_json.empty()) key = ExtendKey(key, "tools", options.tools_json);
  for (const auto& [role, content, tool_calls, tool_call_id, file_ranges] : messages) {
    if (role == "assistant") keys.previous_prompt_key = key;
    if (keys.opening_key.empty() && content.size() >= kOpeningBytes) {
      keys.opening_key = ExtendKey(key, "opening", content.substr(0, kOpeningBytes));
    }
    key = ExtendKey(key, role, content);
    for (const ToolCall& call : tool_calls) key = ExtendKey(key, call.name, call.arguments);
  }
  return keys;
}

std::optional<std::time_t> ConversationTimes::FindTime(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  for (const auto* times : {&recent_times_, &older_times_}) {
    if (const auto entry = times->find(key); entry != times->end()) return entry->second;
  }
  return std::nullopt;
}

std::time_t ConversationTimes::SelectStartTime(const ConversationKeys& keys,
                                               std::time_t current_time) const {
  const std::time_t time = FindTime(keys.opening_key).value_or(current_time);
  const bool has_passed_midnight = time / kSecondsPerDay < current_time / kSecondsPerDay;
  return has_passed_midnight && current_time - time < kSecondsPerHour ? time : current_time;
}

void ConversationTimes::StoreTime(const std::string& key, std::time_t time) {
  const std::scoped_lock lock(mutex_);
  if (recent_times_.size() >= kMaxRecentKeyCount) older_times_ = std::exchange(recent_times_, {});
  recent_times_[key] = time;
}

}  // namespace seqsplit
