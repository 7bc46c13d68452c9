#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// Finds which of several documents an answer speaks of, by the words of their lines
// "Document: NAME" that no other name has.
class DocumentNames {
 public:
  explicit DocumentNames(std::span<const std::string_view> documents);

  // `citation` is a view of `answer`. Returns the document that directly follows it, as in
  // "Section 2 of the amendment".
  std::optional<size_t> FindStatedDocument(std::string_view answer,
                                           std::string_view citation) const;

  // Returns the only document that the sentence of `citation` names.
  std::optional<size_t> FindMentionedDocument(std::string_view answer,
                                              std::string_view citation) const;

 private:
  std::optional<size_t> FindOnlyDocument(std::string_view text) const;

  std::vector<std::set<std::string>> name_words_;
};

}  // namespace seqsplit
