#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "plan/plan.h"
#include "selection/message_parts.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// A prompt's bytes, with the offset of each token. Immutable.
class DecodedPrompt {
 public:
  DecodedPrompt(const Tokenizer& tokenizer, std::span<const TokenId> token_ids);

  int GetTokenCount() const { return static_cast<int>(offsets_.size()) - 1; }
  std::span<const int> GetControlPositions() const { return control_positions_; }

  // The results stay valid until this object is moved or destroyed.
  std::string_view GetText(TokenRange range) const;
  std::string_view GetBytes(ByteRange range) const;  // It ends with the prompt.

  // Returns the position of the token that holds `byte`, which points into a result of GetText. For
  // the end of the prompt, returns the token count.
  int FindPosition(const char* byte) const;

 private:
  std::string text_;
  std::vector<size_t> offsets_;  // One for each token, then the size of text_.
  std::vector<int> control_positions_;
};

// A message of a request, as ranges of its DecodedPrompt's text.
struct PromptMessage {
  std::string role;
  ByteRange range;
  std::vector<ByteRange> file_ranges;
};

// `printed_range` is what the chat template printed of a message, which lacks the first
// `omitted_byte_count` bytes of its content. `file_ranges` are ranges of that content.
PromptMessage LocatePromptMessage(std::string role, ByteRange printed_range,
                                  std::span<const ByteRange> file_ranges,
                                  size_t omitted_byte_count);

// Returns the parts of `message`, as views of the prompt's text, which may end inside it.
MessageParts SplitPromptMessage(const DecodedPrompt& prompt, const PromptMessage& message,
                                const LineClassifier& classify_lines = {});

struct DocumentRange {
  TokenRange range;
  // The text in this many bytes at either end can be the user's own, and is never dropped.
  size_t kept_front_byte_count = 0;
  size_t kept_back_byte_count = 0;
};

// The user messages between two answers.
struct UserTurn {
  std::vector<DocumentRange> documents;
  std::string request;      // Its questions and instructions, one part a line. Can be empty.
  std::string outer_text;   // The first and last paragraphs of its documents that are no files.
  std::string system_text;  // Only the last turn has it.
  bool has_uncertain_question = false;  // See MessageParts.
  // Where passages of documents are inserted: after the turn's last document if it has one, and
  // otherwise before its text.
  int passage_position = 0;
  int end_position = 0;  // The end of its last message's text.
};

// A tool call and its result end no turn. Without `messages`, a prompt whose only control tokens
// are at its start is one user message.
std::vector<UserTurn> ListUserTurns(const DecodedPrompt& prompt,
                                    std::span<const PromptMessage> messages,
                                    const LineClassifier& classify_lines = {});

// Returns the positions of the turns' documents without the ends that can be the user's own text,
// in the canonical form of plan/token_ranges.h.
std::vector<TokenRange> ListCertainDocumentRanges(const Tokenizer& tokenizer,
                                                  std::span<const TokenId> token_ids,
                                                  std::span<const PromptMessage> messages);

}  // namespace seqsplit
