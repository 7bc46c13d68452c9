#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

// A noun phrase or a file name that can denote a document.
struct DocumentMention {
  std::string_view name;  // Without its determiner.
  // It is a subject, a label, or follows a preposition such as "under". False for an object, as in
  // "terminate the lease".
  bool is_source = false;
  bool has_determiner = false;
  // It counts beside a source, as the second name in "the amendment and the lease" does.
  bool is_additional_source = false;
};

// Finds the mentions of documents that govern a citation of one answer.
class DocumentMentions {
 public:
  // `quotations` are views of `answer`. Their words mention nothing.
  DocumentMentions(std::string_view answer, std::span<const std::string_view> quotations);

  // Returns the text around the citation at `offset`, the narrowest first: its clause or table
  // cell, the clauses that it continues or its column heading and row, and the line that introduces
  // its list, block quotation, table or section. The views last as long as this object.
  std::vector<std::string_view> ListContexts(size_t offset) const;

  // Returns whether the citation at `offset` is presented as a term that a change replaces, as in
  // "raises the rent from $4,000".
  bool CitesReplacedTerm(size_t offset) const;

  // Likewise for a term that a change leaves, as in "the deposit remains $8,000".
  bool CitesUnchangedTerm(size_t offset) const;

 private:
  std::string text_;  // The answer, with the quotations masked.
};

// A mention of one of `file_names` is a view of that name.
std::vector<DocumentMention> ListDocumentMentions(std::string_view context,
                                                  std::span<const std::string> file_names);

// Returns whether `context` states one fact of each of two documents, as in "the lease and the
// amendment both set".
bool AttributesToEachDocument(std::string_view context);

// Returns whether the last word of `name` is a kind of document, such as "Guaranty".
bool EndsWithDocumentNoun(std::string_view name);

}  // namespace seqsplit
