#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Views of a user message, in its order.
struct MessageParts {
  std::vector<std::string_view> documents;
  std::vector<std::string_view> requests;
  bool has_trailing_label = false;  // Such as "Question:".
};

// Splits `text` before each line such as "Document: NAME".
std::vector<std::string_view> SplitAtDocumentLabels(std::string_view text);

// Separates the questions and instructions at either end of `message` from the documents between
// them. A line "Document: NAME" starts a further document. A short message has no document.
MessageParts SplitMessage(std::string_view message);

// Returns the sentences of `request` that say what to find: without labels such as "Question:" and
// without instructions about the form of the answer.
std::vector<std::string> ListQuestionSentences(std::string_view request);

}  // namespace seqsplit
