#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "plan/plan.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// A prompt's bytes, with the offset of each token. Immutable.
class DecodedPrompt {
 public:
  DecodedPrompt(const Tokenizer& tokenizer, std::span<const TokenId> token_ids);

  int GetTokenCount() const { return static_cast<int>(offsets_.size()) - 1; }
  std::span<const int> GetControlPositions() const { return control_positions_; }

  // The result stays valid until this object is moved or destroyed.
  std::string_view GetText(TokenRange range) const;

  // Returns the position of the token that holds `byte`, which points into a result of GetText. For
  // the end of the prompt, returns the token count.
  int FindPosition(const char* byte) const;

 private:
  std::string text_;
  std::vector<size_t> offsets_;  // One for each token, then the size of text_.
  std::vector<int> control_positions_;
};

struct DocumentRange {
  TokenRange range;
  // True if no label follows it, so that its last sentences may be part of the request.
  bool has_uncertain_end = false;
};

// The user messages between two answers.
struct UserTurn {
  std::vector<DocumentRange> documents;
  std::string request;  // Its questions and instructions, one part a line. Can be empty.
  // Where passages of documents are inserted: after the turn's last document if it has one, and
  // otherwise before its text.
  int passage_position = 0;
  int end_position = 0;  // The end of its last message's text.
};

// Finds the user messages by the markers that the tokenizer's chat template puts around them. A
// prompt without those markers is one message, apart from control tokens at its start.
std::vector<UserTurn> ListUserTurns(const Tokenizer& tokenizer, const DecodedPrompt& prompt);

}  // namespace seqsplit
