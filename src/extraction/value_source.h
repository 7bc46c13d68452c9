#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "citations/word_search.h"
#include "selection/tracked_changes.h"

namespace seqsplit {

// Views of a document.
struct ValueSource {
  std::string_view quote;  // The sentences that have the passage and the value.
  std::string_view value;  // Its first word.
  bool is_cited = true;  // False if the passage matches only the value, and not the model's quote.
};

// Finds extracted values in a document's current text, without its comments.
class ValueSourceFinder {
 public:
  explicit ValueSourceFinder(std::string_view document);
  ValueSourceFinder(const ValueSourceFinder&) = delete;
  ValueSourceFinder& operator=(const ValueSourceFinder&) = delete;

  // Returns a passage that has the model's `quote`, `value` or half of either, and states `value`:
  // it has each of its amounts, numbers and capitalised words, and half of its other words. For a
  // list or an object, it states one member, and the document states the others. A boolean has no
  // text, so it needs only its quote.
  std::optional<ValueSource> FindSource(const nlohmann::json& value, std::string_view quote) const;

 private:
  // Adds a limited number of words on each side of `passage`.
  std::string_view ExtendPassage(std::string_view passage, bool stops_at_sentence_end) const;

  std::string_view document_;
  CompactText current_text_;
  std::vector<TextWord> words_;
};

}  // namespace seqsplit
