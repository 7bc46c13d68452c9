#include "cli/answer_printer.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/trim_all.hpp>
#include <cmath>
#include <cstdio>
#include <utility>
#include <vector>

#include "documents/document.h"

namespace seqsplit {
namespace {

using nlohmann::json;
using Seconds = std::chrono::duration<double>;

constexpr std::chrono::seconds kProgressInterval(2);

std::string FormatTextOnOneLine(const json& object) {
  return boost::algorithm::trim_fill_copy(object.at("text").get<std::string>(), " ");
}

std::string FormatPassage(const json& passage, std::span<const PromptDocument> documents) {
  const int line_index = passage.at("line_index");
  while (documents.size() > 1 && documents[1].first_line_index - kLabelLineCount <= line_index) {
    documents = documents.subspan(1);
  }
  const auto& [name, text, first_line_index] = documents.front();
  if (!text.contains(kPageBreak)) return fmt::format("{}: {}", name, FormatTextOnOneLine(passage));
  size_t offset = 0;
  for (int index = first_line_index; index < line_index && offset < text.size(); ++offset) {
    index += text[offset] == '\n';
  }
  const size_t match_offset = text.find(passage.at("text").get<std::string>(), offset);
  const std::string_view prefix(text.data(),
                                match_offset == std::string::npos ? offset : match_offset);
  return fmt::format("{}, page {}: {}", name, 1 + std::ranges::count(prefix, kPageBreak),
                     FormatTextOnOneLine(passage));
}

// Returns text such as "lease.pdf, page 2; a comment in draft.docx".
std::string FormatLocations(const json& locations) {
  std::vector<std::string> labels;
  for (const json& location : locations) {
    const std::string origin = location.at("origin");
    std::string label = location.value("file", "the document");
    if (location.contains("page")) label += ", page " + location["page"].dump();
    if (origin == "comment") label.insert(0, "a comment in ");
    if (origin == "deletion") label.insert(0, "deleted text in ");
    if (origin == "question") label = "your question";
    if (std::ranges::count(labels, label) == 0) labels.push_back(std::move(label));
  }
  return fmt::to_string(fmt::join(labels, "; "));
}

// With `is_quiet`, prints only the citations that no document's current text confirms.
void PrintCitations(const json& citations, bool is_quiet) {
  std::string confirmations;
  std::string warnings;
  for (const json& citation : citations) {
    const std::string type = citation.at("type");
    const std::string text = FormatTextOnOneLine(citation);
    const std::string locations = FormatLocations(citation.value("locations", json::array()));
    const json& match = citation.at("match");
    const json support = citation.value("support", json::object());
    const std::string verdict = support.value("verdict", "");
    if (verdict == "absent") {
      const auto labels = support.at("other_sections").get<std::vector<std::string>>();
      warnings += fmt::format("seqsplit: this section lacks \"{}\": {}",
                              FormatTextOnOneLine(support), text);
      if (!labels.empty()) warnings += fmt::format(" [see {}]", fmt::join(labels, ", "));
      warnings += '\n';
      continue;
    }
    if (!match.is_null() && match.value("origin", "") != "question") {
      confirmations += fmt::format("- {} [{}{}]\n", text, locations,
                                   verdict == "unchecked" ? "; content not checked" : "");
      continue;
    }
    const bool is_page = type == "page";
    warnings += fmt::format("seqsplit: this {} is not {}: {}", type,
                            is_page ? "confirmed" : "in the document", text);
    if (!locations.empty())
      warnings += fmt::format(" [{} in {}]", is_page ? "the passage is" : "only", locations);
    warnings += '\n';
  }
  if (!is_quiet && !confirmations.empty()) fmt::print(stderr, "\nCitations:\n{}", confirmations);
  fmt::print(stderr, "{}", warnings);
}

}  // namespace

void AnswerPrinter::PrintChunk(const json& chunk) {
  if (!first_token_time_) first_token_time_ = Clock::now();
  is_looping_ |= chunk.value("/seqsplit/finish_reason"_json_pointer, "") == "repetition";
  read_share_ = chunk.value("/seqsplit/read_share"_json_pointer, read_share_);
  read_kind_ = chunk.value("/seqsplit/read_kind"_json_pointer, read_kind_);
  read_reason_ = chunk.value("/seqsplit/read_reason"_json_pointer, read_reason_);
  for (const json& choice : chunk.at("choices")) {
    is_truncated_ |= choice.at("finish_reason") == "length";
    if (options_.prints_json) continue;
    const std::string thinking = choice.at("delta").value("reasoning_content", "");
    const std::string text = choice.at("delta").value("content", "");
    if (!thinking.empty() && !options_.is_quiet) {
      fmt::print(stderr, "{}{}", std::exchange(is_thinking_, true) ? "" : "Thinking: ", thinking);
    }
    if (!text.empty() && std::exchange(is_thinking_, false)) fmt::print(stderr, "\n\n");
    fmt::print("{}", text);
  }
  if (options_.prints_json) fmt::print("{}\n", chunk.dump());
  std::fflush(stdout);
  last_chunk_ = chunk;
}

void AnswerPrinter::PrintRetry(const std::string& cause) {
  if (!options_.is_quiet && printed_causes_.insert(cause).second) {
    fmt::print(stderr, "{}seqsplit: retrying: {}\n", first_token_time_ ? "\n" : "", cause);
  }
}

void AnswerPrinter::PrintLongerDeadline(std::chrono::milliseconds deadline) const {
  if (options_.is_quiet) return;
  fmt::print(stderr, "seqsplit: this request exceeds the usual deadline; waiting up to {:.0f} s\n",
             std::ceil(Seconds(deadline).count()));
}

void AnswerPrinter::PrintProgress(double completed_share,
                                  std::chrono::milliseconds predicted_time) {
  if (options_.is_quiet || first_token_time_ || Clock::now() < next_progress_time_) return;
  next_progress_time_ = Clock::now() + kProgressInterval;
  fmt::print(stderr, "seqsplit: reading: {:.0f}% of about {:.0f} s\n", 100 * completed_share,
             std::ceil(Seconds(predicted_time).count()));
}

void AnswerPrinter::PrintEnd() const {
  if (!first_token_time_) return;
  if (!options_.prints_json) fmt::print("\n");
  std::fflush(stdout);
  if (is_truncated_) {
    fmt::print(stderr, "seqsplit: the answer {}\n",
               is_looping_ ? "was ended because it repeated itself"
                           : "was cancelled or reached --max-tokens");
  }
  if (read_share_ < 1) {
    fmt::print(stderr,
               "seqsplit: the model read {}{:.0f}% of the text. --show-read prints those passages, "
               "and --whole-document answers from all of it\n",
               read_kind_ == "digest" ? "a digest with " : "",
               std::clamp(100 * read_share_, 1.0, 99.0));
  } else if (!read_reason_.empty() && !options_.is_quiet) {
    fmt::print(stderr, "seqsplit: the model read the whole text, because {}\n", read_reason_);
  }
  const json usage = last_chunk_.value("usage", json());
  if (options_.is_quiet || usage.is_null()) return;
  fmt::print(stderr,
             "\n{} prompt tokens ({} cached), first token in {:.2f} s, {} tokens in {:.2f} s, {}\n",
             usage.value("prompt_tokens", 0),
             usage.value("/prompt_tokens_details/cached_tokens"_json_pointer, 0),
             Seconds(*first_token_time_ - start_time_).count(), usage.value("completion_tokens", 0),
             Seconds(Clock::now() - start_time_).count(), GetResponseId());
}

void AnswerPrinter::PrintSources(const json& sources,
                                 std::span<const PromptDocument> documents) const {
  const auto print_passages = [&](const char* heading, const char* key) {
    const json passages = sources.value(key, json::array());
    if (!passages.empty()) fmt::print(stderr, "\n{}:\n", heading);
    for (const json& passage : passages) {
      fmt::print(stderr, "- {}\n", FormatPassage(passage, documents));
    }
  };
  if (options_.prints_read_passages) print_passages("The model read", "read_passages");
  if (!options_.is_quiet) print_passages("Sources", "data");
  PrintCitations(sources.value("citations", json::array()), options_.is_quiet);
}

}  // namespace seqsplit
