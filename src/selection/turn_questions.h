#pragma once

#include <optional>
#include <span>
#include <vector>

#include "selection/prompt_layout.h"
#include "selection/routing/routing_options.h"
#include "selection/sentence_ranker.h"

namespace seqsplit {

struct TurnQuestion {
  // The turn's own question, and for a follow-up also that question after the one that it may refer
  // to. Empty if the turn has no question.
  std::vector<Query> queries;
  RequestScope scope = RequestScope::kUncertain;
  RequestKind kind = RequestKind::kQuestion;
  std::optional<RequestKind> whole_document_kind;  // These two are as in RequestClass.
  bool is_continuation = false;
  // The request refers to pasted text, and no file boundary separates that from the documents.
  bool has_unbounded_pasted_text = false;
};

// Returns one element for each turn. It depends on no later turn.
std::vector<TurnQuestion> ReadTurnQuestions(const SentenceEncoder& encoder,
                                            const RoutingOptions& routing,
                                            std::span<const UserTurn> turns);

// Returns the only query of a request that depends on no other.
Query EmbedRequest(const SentenceEncoder& encoder, std::string_view request);

// Returns whether the system messages can set a task that needs the whole document.
bool MayInstructWholeDocumentTask(std::string_view system_text, const RoutingOptions& routing);

// Returns the sentences of `request` that say what to find: without labels such as "Question:" and,
// unless nothing else is left, without instructions about the form of the answer.
std::vector<std::string> ListQuestionSentences(std::string_view request);

// Returns the Query::text of `sentences`.
std::string JoinSentences(std::span<const std::string> sentences);

}  // namespace seqsplit
