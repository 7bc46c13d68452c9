#pragma once

#include <optional>
#include <string>

#include "cli/model_choices.h"

namespace seqsplit {

// Prints the choices for an office of machines like this one: those of `model_name`, or all if it
// is empty. If standard input is a terminal, it asks for the machine count and for a choice, and
// returns that. It prints nothing for a model that has no measured choices.
std::optional<ModelChoice> AskForModelChoice(const std::string& model_name, int thread_count,
                                             Duration deadline);

// Prints the deadlines with which a few machines like this one start every selected request,
// or read whole contracts if the floor permits no selection, where `deadline` is too short.
void PrintDeadlineProposals(const ModelShape& shape, int thread_count, Duration deadline,
                            double selection_floor);

}  // namespace seqsplit
