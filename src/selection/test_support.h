#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "selection/prompt_layout.h"
#include "selection/routing/routing_options.h"
#include "selection/text_pattern.h"

namespace seqsplit {

inline std::vector<PromptMessage> LocateTestMessages(const Tokenizer& tokenizer,
                                                     std::span<const ChatMessage> messages) {
  std::vector<PromptMessage> located;
  const ChatPrompt prompt = tokenizer.BuildChatPrompt(messages).value();
  for (const ByteRange range : prompt.message_ranges) {
    const ChatMessage& message = messages[located.size()];
    located.push_back(LocatePromptMessage(message.role, range, message.file_ranges, 0));
  }
  return located;
}

// Returns `count` numbered sections that answer no test question.
inline std::string BuildFillerSections(int article_number, int count) {
  std::string text;
  for (int index = 1; index <= count; ++index) {
    text += fmt::format(
        "{}.{} Records of kind {} are to be stored with care by the archive and shown on request "
        "to any of the clerks.\n\n",
        article_number, index, 100 * article_number + index);
  }
  return text;
}

// Three pages of about 4,500 bytes. The first has a definition, the second the clauses and the
// third an amendment.
inline std::string BuildLeaseText(std::string_view landlord_name = "Harbour Estates Limited") {
  return fmt::format("LEASE\n\nThis Lease is made between {} and Quill Press Limited.\n\n",
                     landlord_name) +
         BuildFillerSections(1, 20) +
         "2.1 \"Quiet Hours\" means the time from 22:15 until sunrise on each day of the "
         "week.\n\n" +
         BuildFillerSections(3, 20) + '\f' + BuildFillerSections(4, 20) +
         "5.1 The Tenant shall pay a security deposit of $12,400 before it moves in.\n\n"
         "5.2 The Tenant shall not operate printing machinery during the Quiet Hours.\n\n"
         "5.3 The Landlord shall carry fire insurance for the whole of the building.\n\n" +
         BuildFillerSections(6, 20) + '\f' + BuildFillerSections(7, 20) +
         "8.1 The Tenant shall carry liability insurance of at least $2,000,000.\n\n" +
         BuildFillerSections(9, 10) +
         "10.1 The figure in Section 5.1 is deleted and replaced with $15,900 in all cases.\n\n" +
         BuildFillerSections(11, 10) +
         "Signed by both parties on the date that is written on the cover.";
}

// Stands in for a probe. Only the lines of the functions above are a document's.
inline RoutingOptions BuildFakeRouting() {
  static const TextPattern kDocumentLine(
      R"(^(?:\d+\.\d+ |LEASE|This Lease|Signed by|Document: |</?document>|Contract:))");
  static const TextPattern kWholeDocumentTask("(?i)summarize|list every|a table|compare");
  static const TextPattern kContinuation("^and |Keep going");
  const auto classify_lines = [](std::span<const std::string_view> lines) {
    std::vector<LineRole> roles;
    for (const std::string_view line : lines) {
      roles.push_back(line.ends_with('?') || kWholeDocumentTask.OccursIn(line) ? LineRole::kRequest
                      : line.starts_with("Their ")   ? LineRole::kUserStatement
                      : kDocumentLine.OccursIn(line) ? LineRole::kDocument
                                                     : LineRole::kUncertain);
    }
    return roles;
  };
  const auto classify_requests = [](std::span<const std::string> texts) {
    std::vector<RequestClass> classes;
    for (const std::string& text : texts) {
      classes.push_back({.scope = kWholeDocumentTask.OccursIn(text) ? RequestScope::kWholeDocument
                                                                    : RequestScope::kPassages,
                         .is_continuation = kContinuation.OccursIn(text),
                         .refers_to_pasted_text = text.contains("this wording")});
    }
    return classes;
  };
  return {classify_lines, classify_requests};
}

}  // namespace seqsplit
