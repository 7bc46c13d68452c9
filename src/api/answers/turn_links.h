#pragma once

// A record's prompt contains its conversation's earlier turns. The record names each by a key, so
// that the deletion of a turn can find its copies. A key is a hash of the turn's response ID if
// `previous_response_id` supplied the turn, and otherwise of the messages up to its answer.
// A client that sends the turn itself can also edit or drop messages. So the question and the
// answer of such a turn each have a message key too, which is a hash of that message alone.
// System messages do not count. The keys are stored, so the hashes never change.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "api/answers/answer.h"

namespace seqsplit {

bool HasOnlyToolCalls(const ChatMessage& message);

// Returns the messages that ParseMessages gives for the input and the output of `answer`.
std::vector<ChatMessage> RestoreConversation(const Answer& answer);

// Returns nothing if `messages` have no earlier turn. `previous` is the response that they
// continue by its ID, or null.
std::optional<EarlierTurns> LinkEarlierTurns(std::span<const ChatMessage> messages,
                                             const Answer* previous);

// Returns the `first_message_key` of the later turns of `answer`, and the keys by which they can
// name it.
EarlierTurns ComputeTurnKeys(const Answer& answer);

// Returns the other first message keys that its later turns have if their client drops the oldest
// messages, for the shortest conversation first.
std::vector<std::string> ListTruncatedFirstMessageKeys(const Answer& answer);

// Returns the `first_message_key` under which a store lists the later turns of `answer` that a
// release up to 0.2.4 wrote.
std::string ComputeLegacyFirstMessageKey(const Answer& answer);

}  // namespace seqsplit
