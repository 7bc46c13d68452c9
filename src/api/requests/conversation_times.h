#pragma once

// Some chat templates start with today's date. A conversation keeps the time of its first prompt,
// so that midnight does not change its tokens and void its cached context.

#include <ctime>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "tokenizer/chat.h"

namespace seqsplit {

// Hashes that relate one principal's prompts. Each is empty if it does not apply.
struct ConversationKeys {
  std::string prompt_key;           // Of everything that determines the prompt, except the time.
  std::string previous_prompt_key;  // The prompt_key of the turn that this prompt continues.
  std::string opening_key;          // Of the start of a long first message, such as a contract.
};

ConversationKeys ComputeConversationKeys(std::string_view principal_id,
                                         std::span<const ChatMessage> messages,
                                         const ChatOptions& options);

// The times of this node's latest prompts. Each is a ChatOptions::unix_time_s. Thread-safe.
class ConversationTimes {
 public:
  std::optional<std::time_t> FindTime(const std::string& key) const;

  // Returns the time for a new conversation. That is `current_time`, unless the same document was
  // sent within the last hour and before midnight.
  std::time_t SelectStartTime(const ConversationKeys& keys, std::time_t current_time) const;

  void StoreTime(const std::string& key, std::time_t time);

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::time_t> recent_times_;
  std::map<std::string, std::time_t> older_times_;  // Dropped when `recent_times_` is full.
};

}  // namespace seqsplit
