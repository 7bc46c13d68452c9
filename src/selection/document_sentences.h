#pragma once

#include <expected>
#include <span>
#include <string>
#include <vector>

#include "selection/analyzed_prompt.h"
#include "selection/prompt_layout.h"

namespace seqsplit {

// The sentences of a prompt's documents. The first three members have one element for each.
struct DocumentSentences {
  std::vector<Sentence> sentences;
  std::vector<std::string> texts;
  std::vector<PromptSentence> prompt_sentences;
  std::vector<size_t> turn_end_indices;

  void AppendDocument(const DecodedPrompt& prompt, const DocumentRange& document);
};

// The result has views of `prompt`. The error says why no passages can be selected.
std::expected<DocumentSentences, Selectability> SplitDocuments(const DecodedPrompt& prompt,
                                                               std::span<const UserTurn> turns);

}  // namespace seqsplit
