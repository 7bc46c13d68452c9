#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace seqsplit {

struct Model;

// Thread-safe.
struct DraftCounters {
  // The generated tokens for whose position the draft model had computed logits.
  std::atomic<int64_t> drafted_token_count = 0;
  std::atomic<int64_t> correct_token_count = 0;  // Those that were its first candidate.
  // Set when a checksum fails. The executor then drafts nothing until it gets another model.
  std::atomic<bool> has_memory_error = false;
};

// The draft model that proposes tokens to an executor's decode steps. It changes no output bit.
struct DraftSettings {
  std::shared_ptr<const Model> model;  // Null for none. It requires CanDraftTokens.
  // How many sessions may each hold CountDraftSessionBytes.
  int max_session_count = 0;
  std::shared_ptr<DraftCounters> counters;  // Required with `model`.
  // False keeps every cost at its prior, so that a test's steps do not depend on timing.
  bool measures_costs = true;

  bool operator==(const DraftSettings&) const = default;
};

// With more sessions, a step is bound by arithmetic, and verifies too few tokens for each.
inline constexpr int kMaxDraftSessionCount = 6;

// Returns whether nearly all tokens of the two models are equal, and `draft_model` has enough
// positions.
bool CanDraftTokens(const Model& draft_model, const Model& main_model);

// Returns the most memory that drafting takes for one session.
int64_t CountDraftSessionBytes(const Model& draft_model);

}  // namespace seqsplit
