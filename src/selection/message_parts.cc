#include "selection/message_parts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <ranges>
#include <span>
#include <utility>

#include "selection/text_pattern.h"
#include "tokenizer/chat.h"

namespace seqsplit {
namespace {

// A label that is further from the end can be the document's.
constexpr size_t kMaxRequestByteCount = 4000;
// Labels within this distance of each other, or of the start, belong to one request.
constexpr size_t kMaxLabelDistanceBytes = 600;
// The last sentences of a document that is no file can always be the user's.
constexpr size_t kUncertainEndByteCount = 150;
// What the web page and `ask` put between the last file and a question of any length.
constexpr std::string_view kQuestionAfterFile = "\n\nQuestion: ";

std::string_view TrimEnd(std::string_view text) {
  return text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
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

// What labels say about a text. A request is empty, at its end of the text, if it has no label.
struct LabelledRequests {
  std::string_view leading;
  std::string_view trailing;
  const char* first_inner_label = nullptr;  // It belongs to neither.
};

LabelledRequests FindLabelledRequests(std::string_view text) {
  const auto is_close = [](const char* begin, const char* end, size_t max_byte_count) {
    return static_cast<size_t>(end - begin) <= max_byte_count;
  };
  LabelledRequests result{text.substr(0, 0), text.substr(text.size())};
  const std::vector<const char*> labels = ListOpenQuestionLabels(text);
  for (const char* label : std::views::reverse(labels)) {
    if (is_close(text.begin(), label, kMaxLabelDistanceBytes) &&
        !is_close(label, result.trailing.begin(), kMinDocumentByteCount)) {
      const std::string_view rest(label, result.trailing.begin());
      result.leading = {text.begin(), GetOutermostBlock(rest, TextEnd::kFront).end()};
      break;
    }
    if (is_close(label, result.trailing.begin(),
                 result.trailing.empty() ? kMaxRequestByteCount : kMaxLabelDistanceBytes)) {
      result.trailing = {label, text.end()};
    } else {
      result.first_inner_label = label;
    }
  }
  return result;
}

std::string_view RemoveFormatInstruction(std::string_view message) {
  for (const std::string_view opening : {kFormatInstructionOpening, kNumberValuesOpening}) {
    const size_t offset = message.rfind(opening);
    if (offset != std::string_view::npos && !message.substr(offset + opening.size()).contains('\n'))
      return message.substr(0, offset);
  }
  return message;
}

std::vector<TextPattern::Match> FindDocumentLabels(std::string_view text) {
  static const TextPattern kDocumentLabel(
      R"((?m)^(?:Document(?: \d+)?: \S|File(?: \d+)?: .*\.[A-Za-z]\w{1,4}\r?$|<document\b))");
  return kDocumentLabel.FindAllMatches(text);
}

// The text before `certain_begin`, and that from `certain_end` on, can be the user's.
void AppendDocuments(std::string_view text, const char* certain_begin, const char* certain_end,
                     std::vector<MessageDocument>& documents) {
  const size_t first_index = documents.size();
  documents.push_back({.text = text});
  for (const TextPattern::Match& label : FindDocumentLabels(text)) {
    if (label[0].begin() != text.begin()) {
      documents.back().text = {documents.back().text.begin(), label[0].begin()};
      documents.push_back({.text = {label[0].begin(), text.end()}});
    }
    documents.back().is_declared = true;
  }
  for (MessageDocument& document : std::span(documents).subspan(first_index)) {
    const char* begin = document.text.begin();
    const char* end = document.text.end();
    document.uncertain_front = {begin, std::clamp(certain_begin, begin, end)};
    document.uncertain_back = {std::clamp(certain_end, begin, end), end};
  }
}

// `text` is a message, or what lies between its files.
void AppendParts(std::string_view text, const LineClassifier& classify_lines, MessageParts& parts) {
  if (!parts.documents.empty() && text.starts_with(kQuestionAfterFile))
    return parts.requests.push_back(text);
  auto [leading, trailing, inner_label] = FindLabelledRequests(text);
  const std::string_view unlabelled(leading.end(), trailing.begin());
  if (unlabelled.size() < kMinDocumentByteCount) {
    if (!trailing.empty() && !TrimEnd(unlabelled).empty())
      AppendDocuments(TrimEnd(unlabelled), unlabelled.end(), unlabelled.end(), parts.documents);
    return parts.requests.push_back(text);
  }

  const auto labels = FindDocumentLabels(unlabelled.substr(0, unlabelled.find('\n')));
  // The scans are independent if neither can reach the other's lines.
  std::future<TextEndScan> concurrent_back;
  if (classify_lines && labels.empty() && unlabelled.size() >= 2 * kMaxScanByteCount) {
    concurrent_back = std::async(std::launch::async, [&] {
      return ScanTextEnd(unlabelled, TextEnd::kBack, classify_lines);
    });
  }
  const TextEndScan front =
      labels.empty() ? ScanTextEnd(unlabelled, TextEnd::kFront, classify_lines) : TextEndScan();
  leading = text.substr(0, leading.size() + front.request_byte_count);
  const TextEndScan back = concurrent_back.valid() ? concurrent_back.get()
                                                   : ScanTextEnd({leading.end(), trailing.begin()},
                                                                 TextEnd::kBack, classify_lines);
  trailing = {trailing.begin() - back.request_byte_count, text.end()};

  const std::string_view document(leading.end(), trailing.begin());
  const char* certain_end =
      std::min({unlabelled.end() - back.uncertain_byte_count,
                document.end() - std::min(document.size(), kUncertainEndByteCount),
                inner_label != nullptr ? inner_label : text.end()});
  // The white space before a trailing request separates it from whatever passage precedes it.
  AppendDocuments(trailing.empty() ? document : TrimEnd(document),
                  unlabelled.begin() + front.uncertain_byte_count, certain_end, parts.documents);
  parts.requests.push_back(leading);
  std::ranges::copy(front.inner_requests, std::back_inserter(parts.requests));
  std::ranges::reverse_copy(back.inner_requests, std::back_inserter(parts.requests));
  parts.requests.push_back(trailing);
  parts.has_uncertain_question |= inner_label != nullptr || !front.is_complete || !back.is_complete;
}

}  // namespace

MessageParts SplitMessage(std::string_view message, std::span<const std::string_view> files,
                          const LineClassifier& classify_lines) {
  message = RemoveFormatInstruction(message);
  MessageParts parts;
  const char* begin = message.begin();
  for (const std::string_view file : files) {
    AppendParts({begin, std::max(begin, file.begin())}, classify_lines, parts);
    parts.documents.push_back({.text = TrimEnd(file), .is_declared = true});
    begin = std::min(file.end(), message.end());
  }
  AppendParts({begin, message.end()}, classify_lines, parts);
  std::erase_if(parts.requests, [](std::string_view text) { return TrimEnd(text).empty(); });
  return parts;
}

std::string RemoveQuestionLabels(std::string_view request) {
  static const TextPattern kLabel(
      R"((?im)^[#* ]*(?:my |user )?(?:questions?|query|q)[* ]*(?::\**|$)\s*|</?(?:question|query)>)");
  return fmt::to_string(fmt::join(kLabel.SplitText(request), ""));
}

}  // namespace seqsplit
