#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace seqsplit {

// A half-open range of indices in each of two sequences.
struct RangePair {
  size_t old_begin = 0;
  size_t old_end = 0;
  size_t new_begin = 0;
  size_t new_end = 0;

  size_t GetOldSize() const { return old_end - old_begin; }
  size_t GetNewSize() const { return new_end - new_begin; }
};

// Diffs sequences within one budget of steps for all calls, so equal inputs give equal results on
// any machine. Unique phrases are matched first, and dtl diffs the ranges between them.
class SequenceDiffer {
 public:
  using KeySpan = std::span<const uint32_t>;

  // Returns the ranges that differ, in order. All keys between them are equal.
  std::vector<RangePair> FindEdits(KeySpan old_keys, KeySpan new_keys);

  // If so, an edit can be larger than necessary.
  bool IsBudgetExhausted() const { return remaining_step_count_ <= 0; }

 private:
  void DiffRange(RangePair range, std::span<const size_t> phrase_lengths);
  void DiffInWindows(RangePair range);
  void AppendEdit(const RangePair& edit);

  KeySpan old_keys_;
  KeySpan new_keys_;
  std::vector<RangePair> edits_;
  int64_t remaining_step_count_ = 40'000'000;
};

// Returns a hash of `keys`.
uint64_t HashPhrase(SequenceDiffer::KeySpan keys);

}  // namespace seqsplit
