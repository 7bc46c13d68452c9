#pragma once

// The measured models, as choices for given machines.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/planner/capacity.h"

namespace seqsplit {

struct ModelChoice {
  std::string model_name;
  // These two are nothing if whole documents are read. The step is that of the shortest passages.
  std::optional<double> selection_floor;
  std::optional<SelectionStep> selection_step;
  int64_t memory_bytes = 0;  // Of the weights and one request, on one machine.
  Duration idle_first_token_time{0};
  double on_time_share = 0;
  double score = 0;  // The share of correct answers.
  double whole_document_score = 0;
  bool is_recommended = false;
};

// Returns the choices of `model_name`, or of all models, best first. It
// recommends the first that fits `memory_limit_bytes` and meets the deadline for most of `traffic`,
// if any does. With selection, requests about a whole document may wait.
std::vector<ModelChoice> ListModelChoices(const ClusterView& view, const Traffic& traffic,
                                          int64_t memory_limit_bytes,
                                          const std::string& model_name = "");

// Prints a table whose rows are numbered from 1.
void PrintModelChoices(std::span<const ModelChoice> choices, const Traffic& traffic);

nlohmann::ordered_json FormatModelChoices(std::span<const ModelChoice> choices);

}  // namespace seqsplit
