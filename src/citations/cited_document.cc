#include "citations/cited_document.h"

#include <algorithm>
#include <utility>

#include "selection/known_pages.h"
#include "selection/sentence_splitter.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxTitleWordCount = 20;
constexpr size_t kMaxPageCount = 12;

std::string RemoveComments(std::string text) {
  ExtractComments(text);
  return text;
}

std::string BuildCurrentText(std::string_view text) { return RemoveComments(AcceptChanges(text)); }

std::vector<std::string_view> SplitIntoPages(std::string_view text) {
  static const TextPattern kPageBreak(R"(\f)");
  return kPageBreak.SplitText(text);
}

// A subsection's heading counts too.
bool HasHeading(std::string_view text, const std::string& label) {
  return std::ranges::any_of(SplitIntoSentences(text), [&](const Sentence& sentence) {
    return std::ranges::any_of(sentence.heading_labels, [&](const std::string& heading) {
      return heading == label || heading.starts_with(label + '.');
    });
  });
}

}  // namespace

void AppendPageStarts(std::string_view text, int page, std::vector<PageStart>& page_starts) {
  page_starts.push_back({text.begin(), page});
  for (const char& byte : text) {
    if (byte == '\f') page_starts.push_back({&byte + 1, ++page});
  }
}

DocumentIndex::DocumentIndex(std::string text, std::string_view document)
    : document_(document),
      text_(std::move(text)),
      compact_text_(RemovePadding(text_, document)),
      words_(ListTextWords(compact_text_.text)),
      sections_(text_),
      amounts_(ListAmounts(compact_text_.text)),
      quantities_(ListQuantities(compact_text_.text)) {
  for (Quantity& quantity : quantities_)
    quantity.text = compact_text_.GetSourceView(quantity.text, document);
  for (Amount& amount : amounts_) amount.text = compact_text_.GetSourceView(amount.text, document);
}

DocumentIndex::Matches DocumentIndex::FindQuotation(std::string_view quotation) const {
  Matches matches = FindFragments(words_, ListFragments(quotation));
  for (std::string_view& match : matches) match = compact_text_.GetSourceView(match, document_);
  return matches;
}

DocumentIndex::Matches DocumentIndex::FindSection(const std::string& label) const {
  const std::string_view match = sections_.FindSection(label);
  if (match.empty()) return {};
  // The sentence of a heading can include a short section on another page.
  const std::vector<std::string_view> pages = SplitIntoPages(match);
  const auto page =
      std::ranges::find_if(pages, [&](std::string_view text) { return HasHeading(text, label); });
  return {GetDocumentView(page == pages.end() ? match : *page)};
}

DocumentIndex::Matches DocumentIndex::FindAmount(const Amount& amount) const {
  Matches matches;
  for (const Amount& evidence : amounts_) {
    if (amount.IsConfirmedBy(evidence)) matches.push_back(evidence.text);
  }
  return matches;
}

DocumentIndex::Matches DocumentIndex::FindQuantity(const std::u32string& key) const {
  Matches matches;
  for (const Quantity& quantity : quantities_) {
    // A date without a year matches that of any year.
    if (quantity.key == key || quantity.key.starts_with(key + U'/'))
      matches.push_back(quantity.text);
  }
  return matches;
}

DocumentIndex::Matches DocumentIndex::ListSectionTexts(const std::string& label) const {
  Matches texts = sections_.ListSectionTexts(label);
  for (std::string_view& text : texts) text = GetDocumentView(text);
  return texts;
}

std::string DocumentIndex::FindEnclosingLabel(std::string_view range) const {
  return sections_.FindEnclosingLabel(range.data() - document_.data());
}

bool DocumentIndex::HasTitle(std::string_view title) const {
  const auto opening = std::span(words_).first(std::min(words_.size(), kMaxTitleWordCount));
  return !FindFragments(opening, ListFragments(title)).empty();
}

bool DocumentIndex::HasSameWords(std::string_view range, std::string_view text) const {
  const std::vector<TextWord> words =
      ListTextWords(std::string_view(text_).substr(range.data() - document_.data(), range.size()));
  return !words.empty() &&
         std::ranges::equal(words, ListTextWords(text), {}, &TextWord::key, &TextWord::key);
}

CitedDocument::CitedDocument(std::string_view text, TextOrigin origin,
                             std::span<const PageStart> page_starts)
    : text_(text),
      origin_(origin),
      page_starts_(page_starts.begin(), page_starts.end()),
      has_only_excerpts_(!page_starts.empty()),
      has_page_breaks_(!page_starts.empty() || text.contains('\f')) {
  static const TextPattern kLabel(R"(^\s*(?:Document|File)(?: \d+)?: (.{1,1024}?)\r?\n)");
  static const TextPattern kMarkup(R"(\[(?:deleted: |inserted: |comment))");
  const auto label = kLabel.FindFirstMatch(text);
  if (label) file_name_ = (*label)[1];
  const size_t title_offset = text.find_first_not_of(" \t\r\n\f", label ? (*label)[0].size() : 0);
  title_end_ = text.substr(0, text.find_first_of(".\n\f", title_offset)).end();
  has_markup_ = kMarkup.OccursIn(text);
  if (page_starts.empty())
    AppendPageStarts(text, HasKnownPages(text, kSmallPrintPage) ? 1 : 0, page_starts_);
}

std::vector<TextLocation> CitedDocument::FindLocations(std::string_view citation,
                                                       const MatchFinder& find_matches) {
  std::vector<TextLocation> locations;
  const auto search_version = [&](std::optional<DocumentIndex>& index, TextOrigin origin,
                                  const auto& build_text) {
    if (!locations.empty()) return;
    if (!index) index.emplace(build_text(), text_);
    for (const std::string_view match : find_matches(*index)) {
      std::optional<TextLocation> location = LocateMatch(match);
      if (!location || (!locations.empty() && locations.back().first_page == location->first_page))
        continue;
      const bool marks_deletions = &index == &markup_index_ && origin == TextOrigin::kDeletion &&
                                   current_index_->HasSameWords(match, AcceptChanges(citation));
      if (origin_ != TextOrigin::kQuestion && !marks_deletions) location->origin = origin;
      locations.push_back(*location);
      if (locations.size() == kMaxPageCount) return;
    }
  };
  search_version(current_index_, TextOrigin::kDocument, [&] { return BuildCurrentText(text_); });
  if (!has_markup_) return locations;
  search_version(comment_index_, TextOrigin::kComment, [&] {
    std::string current_text = AcceptChanges(text_);
    return ExtractComments(current_text);
  });
  search_version(former_index_, TextOrigin::kDeletion,
                 [&] { return RemoveComments(RejectChanges(text_)); });
  for (const auto& [notation, origin] :
       {std::pair<const char*, TextOrigin>{"[comment", TextOrigin::kComment},
        {"[deleted: ", TextOrigin::kDeletion},
        {"[inserted: ", TextOrigin::kDocument}}) {
    if (citation.contains(notation))
      search_version(markup_index_, origin, [&] { return std::string(text_); });
  }
  return locations;
}

const DocumentIndex& CitedDocument::GetCurrentIndex() {
  if (!current_index_) current_index_.emplace(BuildCurrentText(text_), text_);
  return *current_index_;
}

std::string_view CitedDocument::LimitToExcerpt(std::string_view range) const {
  // The page between two excerpts is unknown.
  const auto gap = std::ranges::find_if(page_starts_, [&](const PageStart& start) {
    return start.page == 0 && start.begin > range.begin();
  });
  return gap == page_starts_.end() ? range : range.substr(0, gap->begin - range.begin());
}

std::optional<TextLocation> CitedDocument::LocatePassage(std::string_view passage) const {
  const std::string_view text = IntersectViews(text_, passage);
  if (text.empty()) return std::nullopt;
  return LocateMatch(std::ranges::max(SplitIntoPages(text), {}, &std::string_view::size));
}

std::optional<TextLocation> CitedDocument::LocateMatch(std::string_view match) const {
  const std::string_view text = IntersectViews(text_, match);
  if (text.empty()) return std::nullopt;
  const auto get_page = [&](const char* byte) {
    return std::prev(std::ranges::upper_bound(page_starts_, byte, {}, &PageStart::begin))->page;
  };
  return TextLocation{.text = text,
                      .origin = origin_,
                      .file_name = file_name_,
                      .has_page_breaks = has_page_breaks_ && get_page(text.begin()) > 0,
                      .is_in_title = text.end() <= title_end_,
                      .first_page = get_page(text.begin()),
                      .last_page = get_page(text.end() - 1)};
}

std::string_view IntersectViews(std::string_view left, std::string_view right) {
  constexpr std::string_view kWhiteSpace = " \t\r\n\f";
  const char* begin = std::max(left.begin(), right.begin());
  std::string_view common(begin, std::max(begin, std::min(left.end(), right.end())));
  common.remove_prefix(std::min(common.find_first_not_of(kWhiteSpace), common.size()));
  return common.substr(0, common.find_last_not_of(kWhiteSpace) + 1);
}

}  // namespace seqsplit
