#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "citations/citation_check.h"
#include "citations/document_mentions.h"

namespace seqsplit {

struct StatedDocuments {
  std::vector<size_t> indices;  // Of the texts that the answer can mean; see GetTexts.
  bool matches_names = false;   // The answer uses words of their names, so each needs a match.
  // If `indices` is empty, the prompt lacks the document. This is how another can cite its section.
  std::string phrase = {};
  bool can_be_recited = false;  // Another document can repeat the absent one's words and amounts.
};

// Finds which of several documents an answer speaks of, by their titles and the words of their
// lines "Document: NAME".
class DocumentNames {
 public:
  // `quotations` are views of `answer`.
  DocumentNames(std::span<const std::string_view> documents, std::string_view answer,
                std::span<const std::string_view> quotations);

  // Returns the documents, followed by the amendments that are parts of them.
  std::span<const std::string_view> GetTexts() const { return texts_; }

  // `citation` is a view of the answer. Returns the documents that fit the name which directly
  // follows or precedes it, as in "Section 2 of the amendment" and "the Lease's Section 2", or else
  // those to which its context ascribes it, or else all documents.
  StatedDocuments FindStatedDocuments(std::string_view citation, CitationKind kind) const;

  bool CitesReplacedTerm(std::string_view citation) const {
    return mentions_.CitesReplacedTerm(citation.begin() - answer_.begin());
  }

  // Returns the only document of whose name the sentence of `citation` has a word.
  std::optional<size_t> FindMentionedDocument(std::string_view citation) const;

 private:
  struct Name {
    std::set<std::string> words;
    std::set<std::string> title_words = {};
    bool is_amendment = false;  // By its name or its title.
    int amendment_number = 0;   // 0 if neither states one.
  };

  void AddEmbeddedAmendments(size_t document_index);
  std::vector<size_t> ListDocumentIndices() const;
  std::string_view FindStatedName(std::string_view rest) const;
  // Both return no value if `name` denotes no particular document.
  std::optional<StatedDocuments> ResolveName(std::string_view name) const;
  std::optional<std::vector<size_t>> ResolveMention(const DocumentMention& mention) const;
  bool IsUnknownDocument(std::string_view name) const;
  std::optional<StatedDocuments> FindSourceDocuments(std::string_view citation,
                                                     CitationKind kind) const;
  std::optional<size_t> FindOnlyDocument(std::string_view text) const;

  std::string_view answer_;
  DocumentMentions mentions_;
  std::vector<std::string_view> texts_;
  std::vector<Name> names_;              // Of each text.
  std::vector<std::string> file_names_;  // Of each document.
  std::multiset<std::string> all_words_;
  // The words with which the documents open or refer to themselves, as in "this Guaranty".
  std::set<std::string> self_description_words_;
};

}  // namespace seqsplit
