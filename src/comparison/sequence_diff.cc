#include "comparison/sequence_diff.h"

#include <xxhash.h>

#include <algorithm>
#include <dtl/dtl.hpp>
#include <unordered_map>

namespace seqsplit {
namespace {

using KeySpan = SequenceDiffer::KeySpan;

// A phrase that is repeated in the whole text can be unique between two anchors.
constexpr size_t kPhraseLengths[] = {8, 8, 4};
// dtl has no timeout, and needs up to the square of this in steps and in memory.
constexpr size_t kWindowSize = 1000;

struct Anchor {
  size_t old_index = 0;
  size_t new_index = 0;
};

// Returns the phrases of `length` keys that each side of `range` has once, in their new order.
std::vector<Anchor> ListUniquePhrases(KeySpan old_keys, KeySpan new_keys, const RangePair& range,
                                      size_t length) {
  struct Occurrences {
    Anchor last;
    int old_count = 0;
    int new_count = 0;
  };
  std::unordered_map<uint64_t, Occurrences> phrases;
  for (size_t index = range.old_begin; index + length <= range.old_end; ++index) {
    Occurrences& phrase = phrases[HashPhrase(old_keys.subspan(index, length))];
    phrase.last.old_index = index;
    ++phrase.old_count;
  }
  for (size_t index = range.new_begin; index + length <= range.new_end; ++index) {
    const auto phrase = phrases.find(HashPhrase(new_keys.subspan(index, length)));
    if (phrase == phrases.end()) continue;
    phrase->second.last.new_index = index;
    ++phrase->second.new_count;
  }
  std::vector<Anchor> anchors;
  for (const auto& [hash, phrase] : phrases) {
    if (phrase.old_count == 1 && phrase.new_count == 1 &&
        std::ranges::equal(old_keys.subspan(phrase.last.old_index, length),
                           new_keys.subspan(phrase.last.new_index, length)))
      anchors.push_back(phrase.last);
  }
  std::ranges::sort(anchors, {}, &Anchor::new_index);
  return anchors;
}

// Returns the longest subsequence of `anchors` whose old indices increase.
std::vector<Anchor> SelectOrderedAnchors(std::span<const Anchor> anchors) {
  std::vector<size_t> last_indices;  // Of the best subsequence of each length.
  std::vector<size_t> previous_indices;
  for (size_t index = 0; index < anchors.size(); ++index) {
    const size_t length =
        std::ranges::lower_bound(last_indices, anchors[index].old_index, {},
                                 [&](size_t other) { return anchors[other].old_index; }) -
        last_indices.begin();
    previous_indices.push_back(length == 0 ? 0 : last_indices[length - 1]);
    last_indices.resize(std::max(last_indices.size(), length + 1));
    last_indices[length] = index;
  }
  std::vector<Anchor> result(last_indices.size());
  size_t index = last_indices.empty() ? 0 : last_indices.back();
  for (size_t count = result.size(); count > 0; --count, index = previous_indices[index])
    result[count - 1] = anchors[index];
  return result;
}

}  // namespace

uint64_t HashPhrase(KeySpan keys) { return XXH3_64bits(keys.data(), keys.size_bytes()); }

std::vector<RangePair> SequenceDiffer::FindEdits(KeySpan old_keys, KeySpan new_keys) {
  old_keys_ = old_keys;
  new_keys_ = new_keys;
  edits_.clear();
  DiffRange({0, old_keys.size(), 0, new_keys.size()}, kPhraseLengths);
  return edits_;
}

void SequenceDiffer::DiffRange(RangePair range, std::span<const size_t> phrase_lengths) {
  const auto has_both_sides = [&] { return range.GetOldSize() > 0 && range.GetNewSize() > 0; };
  while (has_both_sides() && old_keys_[range.old_begin] == new_keys_[range.new_begin]) {
    ++range.old_begin;
    ++range.new_begin;
  }
  while (has_both_sides() && old_keys_[range.old_end - 1] == new_keys_[range.new_end - 1]) {
    --range.old_end;
    --range.new_end;
  }
  if (!has_both_sides() || phrase_lengths.empty()) {
    DiffInWindows(range);
    return;
  }
  const size_t length = phrase_lengths.front();
  for (const auto [old_index, new_index] :
       SelectOrderedAnchors(ListUniquePhrases(old_keys_, new_keys_, range, length))) {
    if (old_index < range.old_begin || new_index < range.new_begin) continue;
    DiffRange({range.old_begin, old_index, range.new_begin, new_index}, phrase_lengths.subspan(1));
    range.old_begin = old_index + length;
    range.new_begin = new_index + length;
  }
  DiffRange(range, phrase_lengths.subspan(1));
}

void SequenceDiffer::DiffInWindows(RangePair range) {
  while (range.GetOldSize() > 0 && range.GetNewSize() > 0 && !IsBudgetExhausted()) {
    const KeySpan old_window =
        old_keys_.subspan(range.old_begin, std::min(range.GetOldSize(), kWindowSize));
    const KeySpan new_window =
        new_keys_.subspan(range.new_begin, std::min(range.GetNewSize(), kWindowSize));
    dtl::Diff<uint32_t> diff(std::vector(old_window.begin(), old_window.end()),
                             std::vector(new_window.begin(), new_window.end()));
    diff.compose();
    const auto common_count = std::ssize(diff.getLcsVec());
    remaining_step_count_ -=
        (std::ssize(old_window) - common_count + 1) * (std::ssize(new_window) - common_count + 1);
    auto script = diff.getSes().getSequence();
    // The end of a window forces a false alignment, so the next window repeats the second half.
    if (std::max(range.GetOldSize(), range.GetNewSize()) > kWindowSize)
      script.resize(script.size() / 2);
    for (const auto& [key, step] : script) {
      const size_t old_end = range.old_begin + (step.type == dtl::SES_ADD ? 0 : 1);
      const size_t new_end = range.new_begin + (step.type == dtl::SES_DELETE ? 0 : 1);
      if (step.type != dtl::SES_COMMON)
        AppendEdit({range.old_begin, old_end, range.new_begin, new_end});
      range.old_begin = old_end;
      range.new_begin = new_end;
    }
  }
  AppendEdit(range);
}

void SequenceDiffer::AppendEdit(const RangePair& edit) {
  if (edit.GetOldSize() + edit.GetNewSize() == 0) return;
  if (edits_.empty() || edits_.back().old_end != edit.old_begin) edits_.push_back(edit);
  edits_.back().old_end = edit.old_end;
  edits_.back().new_end = edit.new_end;
}

}  // namespace seqsplit
