#pragma once

#include <span>
#include <vector>

#include "selection/prompt_layout.h"
#include "selection/request_classifier.h"
#include "selection/sentence_ranker.h"

namespace seqsplit {

struct TurnQuestion {
  // The turn's own question, and for a follow-up also that question after the one that it may refer
  // to. Empty if the turn has no question.
  std::vector<Query> queries;
  RequestScope scope = RequestScope::kClause;
};

// Returns one element for each turn. It depends on no later turn.
std::vector<TurnQuestion> ReadTurnQuestions(const SentenceEncoder& encoder,
                                            const RequestClassifier& classifier,
                                            std::span<const UserTurn> turns);

}  // namespace seqsplit
