#include "citations/document_mentions.h"

#include <algorithm>
#include <ranges>

#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxContextByteCount = 600;
constexpr size_t kMaxIntroductionDistanceBytes = 4000;
constexpr size_t kMaxPrefixByteCount = 40;

const std::string& GetNounPattern() {
  static const std::string kNoun =
      R"((?:(?:sub)?lease|agreement|contract|amendment|addendum|rider|supplement|variation|letter)"
      R"(|guarant(?:y|ee)|policy|licen[cs]e|deed|invoice|order|memo(?:randum)?|report|handbook)"
      R"(|proposal|statement|bylaws|e-?mail|nda|msa|sow|dpa|sla)\b)";
  return kNoun;
}

std::string_view GetSuffix(std::string_view text, size_t max_byte_count) {
  return text.substr(text.size() - std::min(text.size(), max_byte_count));
}

// `before` and `after` are the parts of a line around a citation.
void AppendClauses(std::string_view before, std::string_view after,
                   std::vector<std::string_view>& contexts) {
  // "The lease and its amendment" is one phrase.
  static const TextPattern kBoundary(
      R"((?i:\b)" + GetNounPattern() + R"( and (?=(?:(?:the|its) )?(?:\w+ )?)" + GetNounPattern() +
      "))(*SKIP)(*FAIL)|"
      R"((?<!\bNo|\bSec|\bArt|\bInc|\bLtd|\bCo)[.!?]["*)]*(?:”)? (?![a-z(])|; )"
      R"(|,? (?:and|but|while|whereas) )");
  // Such a clause has the subject of the previous one.
  static const TextPattern kContinuation(R"(^(?:,? and | but |.{1,12}?\b[Ii]t (?!is\b|was\b)))");
  const auto next = kBoundary.FindFirstMatch(after);
  const char* end = next ? (*next)[0].begin() : after.end();
  const std::vector<TextPattern::Match> boundaries = kBoundary.FindAllMatches(before);
  for (const TextPattern::Match& boundary : std::views::reverse(boundaries)) {
    contexts.emplace_back(boundary[0].end(), end);
    if (!kContinuation.OccursIn({boundary[0].begin(), end})) return;
    end = boundary[0].begin();
  }
  contexts.emplace_back(before.begin(), end);
}

std::string_view GetTableCell(std::string_view row, size_t column_index) {
  for (const auto cell : std::views::split(row, '|') | std::views::drop(column_index))
    return {cell.begin(), cell.end()};
  return {};
}

// Returns the line among `earlier_lines` that introduces `line`, or an empty view.
std::string_view FindIntroduction(std::span<const std::string_view> earlier_lines,
                                  std::string_view line) {
  static const TextPattern kHeading(R"(^(?:#+ .*|\*\*[^*]+\*\*:?)\s*$)");
  static const TextPattern kItem(R"(^\s*(?:(?:[-*+]|•|\d+[.)]) |[>|]))");
  static const TextPattern kFinalColon(R"(:\**\s*$)");
  const auto get_indent = [](std::string_view text) { return text.find_first_not_of(" \t"); };
  bool is_adjacent = true;  // Only items of the same list lie between.
  for (const std::string_view earlier : std::views::reverse(earlier_lines)) {
    if (kHeading.OccursIn(earlier)) return earlier;
    const bool is_item = kItem.OccursIn(earlier);
    if (is_adjacent &&
        (is_item ? get_indent(earlier) < get_indent(line) : kFinalColon.OccursIn(earlier))) {
      return earlier;
    }
    is_adjacent = is_adjacent && is_item && kItem.OccursIn(line);
  }
  return {};
}

}  // namespace

DocumentMentions::DocumentMentions(std::string_view answer,
                                   std::span<const std::string_view> quotations)
    : text_(answer) {
  for (const std::string_view quotation : quotations) {
    // One word can be a name. The last byte can end the sentence.
    if (quotation.contains(' '))
      std::fill_n(text_.begin() + (quotation.begin() - answer.begin()), quotation.size() - 1, 'X');
  }
}

std::vector<std::string_view> DocumentMentions::ListContexts(size_t offset) const {
  static const TextPattern kLineEnd(R"(\s*\n)");
  std::string_view earlier_text =
      GetSuffix(std::string_view(text_).substr(0, offset), kMaxIntroductionDistanceBytes);
  const std::string_view before = earlier_text.substr(earlier_text.rfind('\n') + 1);
  earlier_text.remove_suffix(before.size());
  std::string_view after = std::string_view(text_).substr(offset, kMaxContextByteCount);
  after = after.substr(0, after.find('\n'));
  const std::string_view line(before.begin(), after.end());
  const std::vector<std::string_view> earlier_lines = kLineEnd.SplitText(earlier_text);

  std::vector<std::string_view> contexts;
  if (line.starts_with('|')) {
    std::string_view heading_row = line;
    for (const std::string_view earlier : std::views::reverse(earlier_lines)) {
      if (!earlier.starts_with('|')) break;
      heading_row = earlier;
    }
    const size_t column_index = std::ranges::count(before, '|');
    contexts = {GetTableCell(line, column_index), GetTableCell(heading_row, column_index), line};
  } else {
    AppendClauses(GetSuffix(before, kMaxContextByteCount), after, contexts);
  }
  static const TextPattern kSentenceEnd(R"((?<!\bNo)[.!?] (?=[A-Z]))");
  const std::vector<std::string_view> sentences =
      kSentenceEnd.SplitText(FindIntroduction(earlier_lines, line));
  if (!sentences.empty()) contexts.push_back(sentences.back());
  return contexts;
}

bool DocumentMentions::CitesReplacedTerm(size_t offset) const {
  static const std::string kEarlier =
      "(?:original|previous|earlier|former|old|prior(?! (?:written|notice|consent|approval)))";
  static const TextPattern kPrefix(
      R"((?i)(?:\b(?:instead of|rather than|previously|formerly|originally)|\((?:was|from))"
      R"(|\b)" +
      kEarlier +
      R"((?: (?!lease\b|agreement\b|contract\b|to\b)[a-z]+){0,3}?(?: of| was|\**:\**))"
      // As an adjective, "revised" denotes the new term.
      R"(|\b(?:an?|the|its) (?:change|modifie|revise|update)d \W{0,4}\z(*SKIP)(*FAIL))"
      R"(|\b(?:amend|change|modifie|replace|delete|remove|revise|supersede|update)[sd]?(?: the)?))"
      R"( \W{0,4}\z)");
  // Without a change in its clause, "from" introduces a minimum or a source.
  static const TextPattern kFrom(R"((?i)\bfrom \W{0,4}\z)");
  static const TextPattern kChange(
      R"((?i)\b(?:rais|increas|lower|reduc|decreas|chang|ris[ei]|rose|f[ae]ll|drop|cut|exten|shorten)"
      R"(|revis|modif|adjust|updat|amend(?!ment)|doubl|differ|jump|hik|gr[eo]w|declin)"
      R"(|(?:up|down) from|from .{1,60} to ))");
  static const TextPattern kArrow(R"(^(?:\$|€|£)[\d,.]++\** ?(?:→|->))");
  static const TextPattern kNewAmount(
      R"(^(?:\$|€|£)[\d,.]++(?: (?!up\b|and\b)[A-Za-z]++){0,7}? to \**(?:\$|€|£))");
  static const TextPattern kChangeVerb(
      R"((?i)\b(?:rais|increas|lower|reduc|decreas|chang)e?[sd]\b)");
  static const TextPattern kColumnHeading(R"((?i)^[ *]*(?:before|)" + kEarlier + R"()\b)");
  const std::string_view text = text_;
  const std::string_view before = text.substr(0, offset);
  const std::string_view rest = text.substr(offset, kMaxContextByteCount);
  const std::vector<std::string_view> contexts = ListContexts(offset);
  const bool is_in_table = text.substr(before.rfind('\n') + 1).starts_with('|');
  const std::string_view prefix = GetSuffix(before, kMaxPrefixByteCount);
  return (kPrefix.OccursIn(prefix) && !CitesUnchangedTerm(offset)) || kArrow.OccursIn(rest) ||
         (kFrom.OccursIn(prefix) && kChange.OccursIn(contexts[0])) ||
         (kNewAmount.OccursIn(rest) && !prefix.ends_with(" by ") &&
          kChangeVerb.OccursIn(contexts[0])) ||
         (is_in_table && contexts.size() > 1 && kColumnHeading.OccursIn(contexts[1]));
}

bool DocumentMentions::CitesUnchangedTerm(size_t offset) const {
  static const TextPattern kUnchanged(
      R"((?i)\b(?:unchanged|unaffected|remains?|stays?|leaves|keeps|retains|maintains|preserves)"
      R"(|kept|retained|confirms|reaffirms|continues|still)"
      R"(|(?:not|without) (?:chang|affect|alter|modif|amend|replac)\w*)\b|n(?:'|’)t (?:change|modify))");
  // The verb of a condition or a participial phrase, as in "if rent remains unpaid", is its own.
  static const TextPattern kSubordinateClause(
      R"((?i)^\W*(?:if|when|unless) .*?, | (?:if|when|unless) |, (?=leaving|keeping))");
  const char* citation = text_.data() + offset;
  return std::ranges::any_of(
      kSubordinateClause.SplitText(ListContexts(offset).front()), [&](std::string_view part) {
        return part.begin() <= citation && citation < part.end() && kUnchanged.OccursIn(part);
      });
}

std::vector<DocumentMention> ListDocumentMentions(std::string_view context,
                                                  std::span<const std::string> file_names) {
  static const std::string kWord =
      R"((?!(?:the|an?|of|in|to|for|and|or|by|under|with|that|is|was|per|from|unlike)\b)[\w-]++)";
  static const std::string kNouns = GetNounPattern() + "(?: " + GetNounPattern() +
                                    R"()*+(?: (?:No\. ?|#)?\d{1,4}\b(?![.,]\d))?+)" +
                                    "(?: to (?:the )?(?:" + kWord + " ){0,2}?" + GetNounPattern() +
                                    ")?+";
  // The groups are the determiner and the name. Before a reporting verb, any noun can be a name.
  static const TextPattern kName(
      R"((?i)\b(?|(the|this|your|our) \**((?:)" + kWord + " ){0,3}?(?:" + kNouns + "|" + kWord +
      R"((?= (?:says|states|lists|shows)\b)))|(?<=according to )(the) ((?:)" + kWord + " ){0,2}" +
      kWord + R"()(?=[,.]|$)|()((?:(?=(?-i:[A-Z\d])))" + kWord + " ){0,2}?" + kNouns + "))");
  static const TextPattern kSourcePrefix(
      R"((?i)(?:^|[,:(\[|>#-]|–|—|^\s*\d+[.)]|\b(?:under|per|in|from|by|see|that|because|since|as)"
      R"(|although|however|so|therefore|thus|also|both|only|according to|based on)|[\d)] of)(?:[\s*"`_]|“)*\z)");
  static const TextPattern kContrastPrefix(R"((?i)\b(?:unlike|not(?: in)?|instead of) \**\z)");
  // The noun modifies another, or denotes a document that does not exist yet.
  static const TextPattern kOtherUse(
      R"((?i)^ (?:(?:term|payment|year|period|rate|price|value|date|clause|section|provision)s?)"
      R"(|procedures?|requirements?|(?:is|was) not (?:attached|included|provided))"
      R"(|process|start|end|commencement|expiration|renewal|must|would|should|needs|has to)\b)");
  static const TextPattern kLabelEnd(R"(^[*"]*(?:”)?\s*(?:[:,()\]|-]|–|—|§|Section|\z))");
  static const TextPattern kNumber(R"(\d)");
  static const TextPattern kConjunction(R"((?i)(?:\b(?:and|or)|&|/) ?\**\z)");
  // As in "the lease's rent of $4,000" and "the lease, which sets $4,000".
  static const TextPattern kOwnAmount(
      R"(^(?:(?:'s|’s)? (?:(?:[a-z]+ ){1,3}of )?\**(?:\$|€|£)|,? (?:which|where)\b))");
  static const TextPattern kAmended(R"((?i)\b(?:amended|amendments)\b)");

  std::vector<DocumentMention> mentions;
  for (const std::string& file_name : file_names) {
    if (file_name.contains('.') && context.contains(file_name))
      mentions.push_back({.name = file_name, .is_source = true});
  }
  const bool has_file_name = !mentions.empty();
  for (const TextPattern::Match& match : kName.FindAllMatches(context)) {
    const std::string_view prefix(context.begin(), match[0].begin());
    const std::string_view rest(match[0].end(), context.end());
    const bool has_determiner = !match[1].empty();
    if (kContrastPrefix.OccursIn(GetSuffix(prefix, kMaxPrefixByteCount)) ||
        (has_file_name && !has_determiner)) {
      continue;
    }
    const bool is_phrase =
        has_determiner ? !kOtherUse.OccursIn(rest)
                       : rest.empty() || kLabelEnd.OccursIn(rest) || kNumber.OccursIn(match[2]);
    mentions.push_back({match[2], is_phrase && (prefix.empty() || kSourcePrefix.OccursIn(prefix)),
                        has_determiner,
                        kConjunction.OccursIn(GetSuffix(prefix, kMaxPrefixByteCount)) ||
                            kOwnAmount.OccursIn(rest)});
  }
  // "The lease, as amended" includes its amendments.
  if (kAmended.OccursIn(context)) mentions.push_back({.name = "amendment"});
  return mentions;
}

bool AttributesToEachDocument(std::string_view context) {
  static const std::string kPair =
      R"((?:[\w-]+ ){0,3}?)" + GetNounPattern() + R"( and (?:[\w-]+ ){0,3}?)" + GetNounPattern();
  // "Based on both the lease and the amendment" cites them together.
  static const TextPattern kEach(R"((?i)(?<!on |to |ing )\bboth )" + kPair + R"(|\b)" + kPair +
                                 R"( (?:both|each)\b)");
  return kEach.OccursIn(context);
}

bool EndsWithDocumentNoun(std::string_view name) {
  static const TextPattern kNoun(R"((?i)\b)" + GetNounPattern() + R"(\W*$)");
  return kNoun.OccursIn(name);
}

}  // namespace seqsplit
