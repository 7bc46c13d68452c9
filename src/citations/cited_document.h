#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "citations/amounts.h"
#include "citations/quantities.h"
#include "citations/word_search.h"
#include "selection/section_index.h"
#include "selection/tracked_changes.h"

namespace seqsplit {

enum class TextOrigin : uint8_t { kDocument, kComment, kDeletion, kQuestion };

struct TextLocation {
  std::string_view text;
  TextOrigin origin = TextOrigin::kDocument;
  std::string_view file_name;    // Empty if the document has no line "Document: NAME".
  bool has_page_breaks = false;  // Of the document.
  bool is_in_title = false;      // Up to the first full stop or line end after the label.
  int first_page = 1;            // 0 if it is unknown.
  int last_page = 1;
};

struct PageStart {
  const char* begin = nullptr;
  int page = 0;  // 0 if it is unknown.
};

// Appends the pages of `text`, which starts on `page`.
void AppendPageStarts(std::string_view text, int page, std::vector<PageStart>& page_starts);

// One version of a document's text. Each function returns views of the document.
class DocumentIndex {
 public:
  using Matches = std::vector<std::string_view>;

  // `text` is `document` with spaces in place of the bytes that this version lacks.
  DocumentIndex(std::string text, std::string_view document);
  DocumentIndex(const DocumentIndex&) = delete;
  DocumentIndex& operator=(const DocumentIndex&) = delete;

  Matches FindQuotation(std::string_view quotation) const;
  Matches FindSection(const std::string& label) const;
  Matches FindAmount(const Amount& amount) const;
  Matches FindQuantity(const std::u32string& key) const;
  // These two are as in SectionIndex.
  Matches ListSectionTexts(const std::string& label) const;
  std::string FindEnclosingLabel(std::string_view range) const;
  bool HasTitle(std::string_view title) const;
  // Returns whether `range`, a view of the document, has words in this version, and exactly those
  // of `text`.
  bool HasSameWords(std::string_view range, std::string_view text) const;

 private:
  std::string_view GetDocumentView(std::string_view part) const {
    return document_.substr(part.data() - text_.data(), part.size());
  }

  std::string_view document_;
  std::string text_;
  CompactText compact_text_;
  std::vector<TextWord> words_;  // Of `compact_text_`.
  SectionIndex sections_;
  std::vector<Amount> amounts_;
  std::vector<Quantity> quantities_;
};

using MatchFinder = std::function<DocumentIndex::Matches(const DocumentIndex&)>;

// A document or a question in which citations are looked up. Not thread-safe.
class CitedDocument {
 public:
  // `origin` is kDocument or kQuestion. `page_starts`, in text order, give the pages of a document
  // that has only excerpts; the first is not after the start of `text`.
  CitedDocument(std::string_view text, TextOrigin origin,
                std::span<const PageStart> page_starts = {});

  // Returns one match for each page, up to a limit: those in the current text, or else those in
  // comments, or else those in the text before its tracked changes. `citation` can quote the
  // notation of a change or a comment.
  std::vector<TextLocation> FindLocations(std::string_view citation,
                                          const MatchFinder& find_matches);

  // Of the text with its tracked changes accepted, and without comments.
  const DocumentIndex& GetCurrentIndex();

  // Of a document that has only a search's excerpts, returns `range` up to its excerpt's end.
  std::string_view LimitToExcerpt(std::string_view range) const;
  bool HasOnlyExcerpts() const { return has_only_excerpts_; }

  // Returns the largest part of `passage` that is on one page, or no value unless `passage`, a view
  // of the same string, overlaps this document.
  std::optional<TextLocation> LocatePassage(std::string_view passage) const;

 private:
  std::optional<TextLocation> LocateMatch(std::string_view match) const;

  std::string_view text_;
  TextOrigin origin_;
  std::string_view file_name_;
  const char* title_end_ = nullptr;
  std::vector<PageStart> page_starts_;
  bool has_only_excerpts_ = false;
  bool has_page_breaks_ = false;
  bool has_markup_ = false;
  // Each is built for its first search.
  std::optional<DocumentIndex> current_index_;
  std::optional<DocumentIndex> comment_index_;
  std::optional<DocumentIndex> former_index_;
  std::optional<DocumentIndex> markup_index_;
};

// Returns the common part of two views of one string, without surrounding white space.
std::string_view IntersectViews(std::string_view left, std::string_view right);

}  // namespace seqsplit
