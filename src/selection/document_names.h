#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

struct StatedDocuments {
  std::vector<size_t> indices;  // Of the documents that the answer can mean.
  bool matches_names = false;   // The answer uses words of their names.
  // If `indices` is empty: the citation with the name of its document, which the prompt lacks.
  std::string_view phrase = {};
};

// Finds which of several documents an answer speaks of, by the words of their lines
// "Document: NAME".
class DocumentNames {
 public:
  explicit DocumentNames(std::span<const std::string_view> documents);

  // `citation` is a view of `answer`. Returns the documents that fit the name which directly
  // follows or precedes it, as in "Section 2 of the amendment" and "the Lease's Section 2", or all
  // documents if there is no such name.
  StatedDocuments FindStatedDocuments(std::string_view answer, std::string_view citation) const;

  // Returns the only document that the sentence of `citation` names.
  std::optional<size_t> FindMentionedDocument(std::string_view answer,
                                              std::string_view citation) const;

 private:
  struct Name {
    std::set<std::string> words;
    bool is_amendment = false;  // By its name or its title.
    int amendment_number = 0;   // 0 if neither states one.
  };

  std::string_view FindStatedName(std::string_view rest) const;
  std::optional<size_t> FindOnlyDocument(std::string_view text) const;

  std::vector<Name> names_;
  std::multiset<std::string> all_words_;
};

}  // namespace seqsplit
