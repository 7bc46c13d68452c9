#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "selection/routing/text_end_scan.h"

namespace seqsplit {

// Shorter text is not searched, and without a label it is no document.
inline constexpr size_t kMinDocumentByteCount = 2000;

struct MessageDocument {
  std::string_view text;
  // Views of its two ends that can be the user's own facts or instructions.
  std::string_view uncertain_front;
  std::string_view uncertain_back;
  bool is_declared = false;  // It is a file, or has a line such as "Document: NAME".
};

// Views of a user message, in its order.
struct MessageParts {
  std::vector<MessageDocument> documents;
  std::vector<std::string_view> requests;  // Some can be in an uncertain end of a document.
  // Text that is no part of `requests` can be a part of the question.
  bool has_uncertain_question = false;
};

// Separates the questions and instructions of `message` from its documents. Each of `files`, which
// are views of it in order, is one document. The other text has a document if a label such as
// "Question:" follows it, or if it is long. A line "Document: NAME" starts a further one there, and
// ScanTextEnd examines each end that no such line declares.
MessageParts SplitMessage(std::string_view message, std::span<const std::string_view> files = {},
                          const LineClassifier& classify_lines = {});

// Returns `request` without labels such as "Question:".
std::string RemoveQuestionLabels(std::string_view request);

}  // namespace seqsplit
