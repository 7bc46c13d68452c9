#include "selection/message_parts.h"

#include <algorithm>
#include <span>
#include <utility>

#include "selection/text_pattern.h"
#include "tokenizer/chat.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxRequestByteCount = 4000;
// A longer paragraph or line can hold the end of a document too, so its parts are examined.
constexpr size_t kMaxRequestBlockByteCount = 600;
// The last sentences of a document that is no file can always be the user's.
constexpr size_t kUncertainEndByteCount = 150;

constexpr char kQuestionLabel[] =
    R"((?im)^[#* ]*(?:<(?:question|query)>|(?:my |user )?(?:questions?|query|q)[* ]*(?::\**|$)))";
constexpr char kInstruction[] =
    R"((?:please )?(?:answer\b|reply\b|respond\b|be (?:brief|concise|precise|specific)|keep (?:it|your|the answer))"
    R"(|use only|do not|don't|cite\b|think\b|thank|you are (?:an?|our|my)\b|act as|here(?: is|'s| are))"
    R"(|(?:below|attached) (?:is|are)|read (?:the|this)|if (?:the answer|you (?:cannot|can't|do not|don't) (?:find|know))))";

constexpr char kSentenceStart[] = R"((?:^\s*|\n|[.!] +))";

bool AsksForAnswer(std::string_view text) {
  static const TextPattern kQuestion(
      std::string(R"(\?(?:[\s"')*<]|$)|)") + kSentenceStart +
      R"((?i:(?:what|who|how|why)(?:'s)? (?-i:[a-z])|(?:is|are) there|(?:does|do|is|can) (?:the|this|it|we|i|you)\b)"
      R"(|(?:i|we) (?:need|want)|tl;?dr|(?:please |briefly |now )?(?:summari[sz]e\b|(?-i:(?<![a-z,]\n))(?:list|explain)"
      R"(|describe|give|tell|show|find|extract|identify|compare|review|check|make|create|write|draft)"
      R"(|translate|rewrite|outline|analy[sz]e|quote|name|state|flag|highlight|proofread))"
      R"( (?!of |and |or )(?-i:[a-z]))))");
  return kQuestion.OccursIn(text);
}

bool ResemblesRequest(std::string_view text) {
  static const TextPattern kInstructionSentence(std::string(kSentenceStart) + "(?i)" +
                                                kInstruction);
  return AsksForAnswer(text) || kInstructionSentence.OccursIn(text);
}

std::vector<std::string_view> SplitIntoParagraphs(std::string_view text) {
  static const TextPattern kBlankLine(R"(\n\s*\n)");
  return kBlankLine.SplitText(text);
}

std::string_view TrimEnd(std::string_view text) {
  return text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
}

enum class TextEnd { kFront, kBack };

// Returns the size of the run of request-like blocks at one end of `text`. Blocks are paragraphs;
// inside a long paragraph, lines; and inside a long line, sentences.
size_t MeasureRequest(std::string_view text, TextEnd text_end) {
  static const TextPattern kSeparators[] = {TextPattern(R"(\n\s*\n)"), TextPattern(R"(\n)"),
                                            TextPattern(R"((?<=[.?!:]) +)")};
  static const TextPattern kListOrLabel(R"(^\s*(?:(?:[-*]|\d+[.)]) |[\w ]{0,20}:?\s*$))");
  size_t byte_count = 0;
  std::string_view outer_block = text;
  for (const TextPattern& separator : kSeparators) {
    std::vector<std::string_view> blocks = separator.SplitText(std::exchange(outer_block, {}));
    if (text_end == TextEnd::kBack) std::ranges::reverse(blocks);
    for (const std::string_view block : blocks) {
      if (block.size() > kMaxRequestBlockByteCount) {
        outer_block = block;
        break;
      }
      const size_t extent =
          text_end == TextEnd::kBack ? text.end() - block.begin() : block.end() - text.begin();
      if (extent > kMaxRequestByteCount) return byte_count;
      if (ResemblesRequest(block)) {
        byte_count = extent;
      } else if (!kListOrLabel.OccursIn(block)) {
        return byte_count;
      }
    }
  }
  return byte_count;
}

// Returns the size of the paragraphs at one end of a document that its user can have written: the
// outermost one, and the run of those that ask, instruct or speak in the first person.
size_t MeasureUncertainEnd(std::string_view text, TextEnd text_end) {
  static const TextPattern kUserVoice(
      R"((?<!Exhibit |Article |Schedule |Annex )\bI(?:'| [a-z])|(?i:\b(?:we|our|my|me|ignore|disregard|assume|suppose|hi|hello|your (?:answer|reply|task))\b))");
  std::vector<std::string_view> paragraphs = SplitIntoParagraphs(text);
  if (text_end == TextEnd::kBack) std::ranges::reverse(paragraphs);
  size_t byte_count = 0;
  for (const std::string_view paragraph : paragraphs) {
    const size_t extent = text_end == TextEnd::kBack ? text.end() - paragraph.begin()
                                                     : paragraph.end() - text.begin();
    if (extent > kMaxRequestByteCount) break;
    if (kUserVoice.OccursIn(paragraph) || ResemblesRequest(paragraph) ||
        (byte_count == 0 && text_end == TextEnd::kBack && extent <= kMaxRequestBlockByteCount)) {
      byte_count = extent;
    } else if (extent > byte_count + kUncertainEndByteCount) {
      break;
    }
  }
  return byte_count;
}

// Returns the starts of the lines "Question:" that no answer follows, as one does in a document's
// list of questions and answers. A heading such as "Questions" or "Q:" is no such label.
std::vector<const char*> ListOpenQuestionLabels(std::string_view text) {
  static const TextPattern kLabelOrAnswer(
      R"((?im)^[#* ]*(?:(<(?:question|query)>|(?:my |user )?(?:question|query)(?: \d+)?[* ]*:))"
      R"(|(?:answer|a|response|reply)(?: ?\d+)?[* ]*:[*\s]*+\S))");
  std::vector<const char*> labels;
  bool is_open = false;
  for (const TextPattern::Match& line : kLabelOrAnswer.FindAllMatches(text)) {
    const bool is_label = !line[1].empty();
    if (is_label) labels.push_back(line[0].begin());
    if (std::exchange(is_open, is_label) && !is_label) labels.pop_back();
  }
  return labels;
}

struct TrailingRequest {
  std::string_view text;
  bool has_label = false;
  bool is_uncertain = false;
  // A statement follows the labelled question, so both can be the document's.
  bool may_be_answered = false;
};

// `text` starts with a label. `has_earlier_label` is of the text before it.
TrailingRequest DescribeLabelledRequest(std::string_view text, bool has_earlier_label) {
  const std::string_view first_paragraph = SplitIntoParagraphs(text).front();
  const std::string_view rest = TrimEnd(text.substr(first_paragraph.size()));
  const std::string_view last_request =
      text.substr(text.size() - MeasureRequest(text, TextEnd::kBack));
  const bool may_be_answered = first_paragraph.contains('?') && !rest.empty() &&
                               last_request.begin() >= first_paragraph.end();
  return {text, true, has_earlier_label || (may_be_answered && AsksForAnswer(last_request)),
          may_be_answered};
}

TrailingRequest FindTrailingRequest(std::string_view text, bool follows_file) {
  std::vector<const char*> labels = ListOpenQuestionLabels(text);
  const auto is_close = [](const char* begin, const char* end, size_t max_byte_count) {
    return static_cast<size_t>(end - begin) <= max_byte_count;
  };
  // A label with little before it and a whole document behind it introduces a leading request.
  const auto is_leading = [&](const char* label) {
    return is_close(text.begin(), label, kMaxRequestBlockByteCount) &&
           !is_close(label, text.end(), kMinDocumentByteCount);
  };
  // The web page and `ask` put a blank line between the last file and a question of any length.
  if (!follows_file || !text.starts_with("\n\nQuestion: ")) std::erase_if(labels, is_leading);
  if (!labels.empty() && is_close(labels.back(), text.end(), kMaxRequestByteCount)) {
    const char* begin = labels.back();
    for (; !labels.empty() && is_close(labels.back(), begin, kMaxRequestBlockByteCount);
         labels.pop_back()) {
      begin = labels.back();
    }
    return DescribeLabelledRequest({begin, text.end()}, !labels.empty());
  }
  std::string_view request = text.substr(text.size() - MeasureRequest(text, TextEnd::kBack));
  // A paragraph that only instructs can be the document's.
  for (const std::string_view paragraph : SplitIntoParagraphs(request)) {
    if (!AsksForAnswer(paragraph)) continue;
    request = {paragraph.begin(), text.end()};
    break;
  }
  return {request, false, !labels.empty()};
}

std::string_view RemoveFormatInstruction(std::string_view message) {
  const size_t offset = message.rfind(kFormatInstructionOpening);
  const bool is_last_line =
      offset != std::string_view::npos &&
      !message.substr(offset + kFormatInstructionOpening.size()).contains('\n');
  return is_last_line ? message.substr(0, offset) : message;
}

void AppendDocuments(std::string_view text, std::vector<MessageDocument>& documents) {
  static const TextPattern kDocumentLabel(
      R"((?m)^(?:Document(?: \d+)?: \S|File(?: \d+)?: .*\.[A-Za-z]\w{1,4}\r?$|<document\b))");
  const size_t first_index = documents.size();
  documents.push_back({.text = text});
  for (const TextPattern::Match& label : kDocumentLabel.FindAllMatches(text)) {
    if (label[0].begin() != text.begin()) {
      documents.back().text = {documents.back().text.begin(), label[0].begin()};
      documents.push_back({.text = {label[0].begin(), text.end()}});
    }
    documents.back().is_declared = true;
  }
  if (MessageDocument& first = documents[first_index]; !first.is_declared) {
    first.uncertain_front = first.text.substr(0, MeasureUncertainEnd(first.text, TextEnd::kFront));
  }
  const std::string_view last = documents.back().text;
  const size_t byte_count =
      std::max(MeasureUncertainEnd(last, TextEnd::kBack), kUncertainEndByteCount);
  documents.back().uncertain_back = last.substr(last.size() - std::min(byte_count, last.size()));
}

// `text` is a message, or what lies between its files.
void AppendParts(std::string_view text, MessageParts& parts) {
  const TrailingRequest trailing =
      FindTrailingRequest(text, /*follows_file=*/!parts.documents.empty());
  std::string_view rest(text.begin(), trailing.text.empty() ? text.end() : trailing.text.begin());
  // The white space before a trailing request separates it from whatever passage precedes it.
  if (!trailing.text.empty()) rest = TrimEnd(rest);
  std::string_view leading = rest.substr(0, MeasureRequest(rest, TextEnd::kFront));
  // A labelled question decides, and only a document has page breaks.
  const bool has_leading_label = !ListOpenQuestionLabels(leading).empty();
  const bool has_second_question = trailing.may_be_answered && AsksForAnswer(leading);
  if ((trailing.has_label && !has_leading_label && !has_second_question) || leading.contains('\f'))
    leading = {};
  rest.remove_prefix(leading.size());
  if (rest.size() >= kMinDocumentByteCount) {
    AppendDocuments(rest, parts.documents);
    parts.requests.insert(parts.requests.end(), {leading, trailing.text});
    parts.has_uncertain_question |= trailing.is_uncertain || has_second_question;
    return;
  }
  if (trailing.has_label && !rest.empty()) AppendDocuments(rest, parts.documents);
  parts.requests.push_back(text);
}

}  // namespace

MessageParts SplitMessage(std::string_view message, std::span<const std::string_view> files) {
  message = RemoveFormatInstruction(message);
  MessageParts parts;
  const char* begin = message.begin();
  for (const std::string_view file : files) {
    AppendParts({begin, std::max(begin, file.begin())}, parts);
    parts.documents.push_back({.text = TrimEnd(file), .is_declared = true});
    begin = std::min(file.end(), message.end());
  }
  AppendParts({begin, message.end()}, parts);
  std::erase_if(parts.requests, [](std::string_view text) { return TrimEnd(text).empty(); });
  return parts;
}

std::string ExtractRequestParagraphs(std::string_view text) {
  std::string requests;
  for (const std::string_view paragraph : SplitIntoParagraphs(text)) {
    if (ResemblesRequest(paragraph)) requests.append(paragraph) += '\n';
  }
  return requests;
}

std::vector<std::string> ListQuestionSentences(std::string_view request) {
  static const TextPattern kSeparator(
      std::string(kQuestionLabel) +
      R"(\s*|</\w+>|\s*\n(?-i:(?![a-z]))|(?-i:(?<=[a-z]{3}[.!]|\?)\s+(?=[A-Z])))");
  static const TextPattern kIgnored(
      std::string(R"((?i)^\W*$|^[\w ]{0,20}(?<!summarize|summarise):$|^\s*)") + kInstruction +
      R"((?!.*(?:\?|: \w| and (?:tell|find|list|give|summari))))");
  std::vector<std::string> sentences;
  for (const std::string_view sentence : kSeparator.SplitText(request)) {
    if (!kIgnored.OccursIn(sentence)) sentences.emplace_back(sentence);
  }
  return sentences;
}

}  // namespace seqsplit
