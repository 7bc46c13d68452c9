#include "calibration/routing/routing_examples.h"

#include <algorithm>
#include <random>
#include <utility>

#include "calibration/corpus.h"
#include "plan/routing_heads.h"
#include "selection/request_kind.h"
#include "selection/routing/probe_features.h"
#include "selection/routing/text_end_scan.h"
#include "selection/text_pattern.h"

namespace seqsplit {

// In both, a line "## NAME" starts a group, and each other line is one text.
std::string_view GetRoutingRequestsText();
std::string_view GetRoutingFragmentsText();

namespace {

using Labels = std::map<size_t, bool>;

// Returns the group of the requests of a whole-document head, by its index among those heads.
std::string_view GetWholeDocumentGroup(size_t index) {
  return GetScoredTaskName(
      static_cast<RequestKind>(std::to_underlying(RequestKind::kSummary) + index));
}

// The texts of one fold by group. "passages" joins the four kinds of request about passages, and
// "whole" the other kinds. "explicit whole" keeps its meaning beside another request, which "Put
// this in French" does not.
class FoldTexts {
 public:
  explicit FoldTexts(int fold_index) : generator_(fold_index) {
    static const TextPattern kLine("(## )?(.+)");
    std::string_view group;
    int text_count = 0;
    for (const std::string_view file : {GetRoutingRequestsText(), GetRoutingFragmentsText()}) {
      for (const TextPattern::Match& line : kLine.FindAllMatches(file)) {
        if (!line[1].empty()) {
          group = line[2];
        } else if (text_count++ % kProbeFoldCount == fold_index) {
          groups_[group].push_back(line[2]);
        }
      }
    }
    for (const char* kind : {"question", "scenario", "drafting", "letter"})
      std::ranges::copy(groups_[kind], std::back_inserter(groups_["passages"]));
    for (size_t index = 0; index < kWholeDocumentHeadCount; ++index) {
      std::ranges::copy(groups_[GetWholeDocumentGroup(index)],
                        std::back_inserter(groups_["whole"]));
    }
    for (const char* scope : {"passages", "whole"})
      std::ranges::copy(groups_[scope], std::back_inserter(groups_["request"]));
    static const TextPattern kExplicitScope(
        R"((?i)\b(?:contract|agreement|document|all|every|each|how many)\b)");
    std::ranges::copy_if(groups_["whole"], std::back_inserter(groups_["explicit whole"]),
                         [](std::string_view text) { return kExplicitScope.OccursIn(text); });
  }

  std::span<const std::string_view> GetGroup(std::string_view group) const {
    return groups_.at(group);
  }

  size_t DrawIndex(size_t count) { return generator_() % count; }

  // Returns one text of each group. All but the last end with punctuation.
  std::string DrawText(std::initializer_list<std::string_view> groups) {
    std::string text;
    for (const std::string_view group : groups) {
      if (!text.empty())
        text += std::isalnum(static_cast<unsigned char>(text.back())) != 0 ? ". " : " ";
      text += GetGroup(group)[DrawIndex(GetGroup(group).size())];
    }
    return text;
  }

 private:
  std::map<std::string_view, std::vector<std::string_view>> groups_;
  std::mt19937 generator_;
};

Labels AddWholeDocumentLabels(Labels labels, std::string_view kind) {
  for (size_t index = 0; index < kWholeDocumentHeadCount; ++index)
    labels[kRequestHeadCount + index] = kind == GetWholeDocumentGroup(index);
  return labels;
}

// If the probe is uncertain about such a request, its digest must follow the request's own words.
Labels BuildKindLabels(std::string_view kind) {
  return AddWholeDocumentLabels({{kPassagesHead, true},
                                 {kContinuationHead, false},
                                 {kScenarioHead, kind == "scenario"},
                                 {kDraftingHead, kind == "drafting"},
                                 {kLetterHead, kind == "letter"},
                                 {kPastedTextHead, false}},
                                GetScoredTaskName(RequestKind::kExhaustiveQuestion));
}

void AddRequests(FoldTexts& texts, const auto& add_example) {
  const Labels whole = {
      {kPassagesHead, false}, {kContinuationHead, false}, {kPastedTextHead, false}};
  for (const char* kind : {"question", "scenario", "drafting", "letter"}) {
    for (const auto request : texts.GetGroup(kind)) add_example(request, BuildKindLabels(kind));
  }
  for (size_t index = 0; index < kWholeDocumentHeadCount; ++index) {
    const std::string_view kind = GetWholeDocumentGroup(index);
    const Labels labels = AddWholeDocumentLabels(whole, kind);
    for (const auto request : texts.GetGroup(kind)) add_example(request, labels);
    add_example(texts.DrawText({kind, "remark"}), labels);
    add_example(texts.DrawText({"opening", kind, "remark"}), labels);
    add_example(texts.DrawText({"fact", kind}), labels);
    // No other request reduces what a translation or a count needs.
    add_example(texts.DrawText({kind, GetScoredTaskName(RequestKind::kEveryWord)}),
                {{kPassagesHead, false}, {kEveryWordHead, true}});
  }
  for (const auto request : texts.GetGroup("whole continuation")) add_example(request, whole);
  for (const auto request : texts.GetGroup("continuation"))
    add_example(request, {{kContinuationHead, true}});
  for (const auto request : texts.GetGroup("pasted text"))
    add_example(request, {{kPastedTextHead, true}});
  constexpr int kCombinationCount = 20;
  for (int index = 0; index < kCombinationCount; ++index) {
    const char* preamble = index % 2 == 0 ? "opening" : "fact";
    add_example(texts.DrawText({"question", "explicit whole"}), whole);
    add_example(texts.DrawText({"explicit whole", "question"}), whole);
    add_example(texts.DrawText({"question", "question"}), BuildKindLabels("question"));
    if (index >= kCombinationCount / 2) continue;
    add_example(texts.DrawText({"opening", "question", "remark"}), BuildKindLabels("question"));
    add_example(texts.DrawText({preamble, "explicit whole"}), whole);
    add_example(texts.DrawText({"question", "remark"}), BuildKindLabels("question"));
    add_example(texts.DrawText({preamble, "passages"}),
                {{kPassagesHead, true}, {kPastedTextHead, false}});
    add_example(texts.DrawText({index % 2 == 0 ? "question" : "fact", "pasted text"}),
                {{kPastedTextHead, true}});
  }
}

// Returns one of the two parts of `line` that a wrap at a random space leaves.
std::string_view DrawWrappedPart(FoldTexts& texts, std::string_view line) {
  const size_t offset = line.find(' ', texts.DrawIndex(line.size()));
  if (offset == std::string_view::npos) return line;
  return texts.DrawIndex(2) == 0 ? line.substr(0, offset) : line.substr(offset + 1);
}

// Returns evenly spaced lines of one fold's part of each sample contract.
std::vector<std::string> ListContractLines(int fold_index) {
  constexpr size_t kMaxLineCount = 50;  // For each contract.
  std::vector<std::string> result;
  for (const CorpusDocument& document : ListBuiltInDocuments()) {
    const std::vector<std::string_view> lines = SplitIntoProbeLines(document.text);
    const size_t line_count = lines.size() / kProbeFoldCount;
    const size_t stride = line_count / kMaxLineCount + 1;
    for (size_t index = 0; index < line_count; index += stride)
      result.emplace_back(lines[fold_index * line_count + index]);
  }
  return result;
}

}  // namespace

std::vector<RoutingExample> ListRequestExamples() {
  std::vector<RoutingExample> examples;
  for (int fold_index = 0; fold_index < kProbeFoldCount; ++fold_index) {
    FoldTexts texts(fold_index);
    const auto add_example = [&](std::string_view text, const Labels& labels) {
      examples.push_back({std::string(text), labels, fold_index});
    };
    AddRequests(texts, add_example);
    for (const auto text : texts.GetGroup("neutral instruction"))
      add_example(FormatInstructionInput(text), {{kPassagesHead, true}});
    for (const auto text : texts.GetGroup("whole instruction"))
      add_example(FormatInstructionInput(text), {{kPassagesHead, false}});
  }
  return examples;
}

std::vector<RoutingExample> ListLineExamples() {
  const Labels document = {{kDocumentHead, true}, {kRequestHead, false}};
  std::vector<RoutingExample> examples;
  for (int fold_index = 0; fold_index < kProbeFoldCount; ++fold_index) {
    FoldTexts texts(fold_index);
    const auto add_example = [&](std::string_view text, const Labels& labels) {
      examples.push_back({std::string(text), labels, fold_index});
    };
    for (const auto request : texts.GetGroup("request")) {
      const std::vector<std::string_view> lines = SplitIntoProbeLines(request);
      for (const std::string_view line : lines) {
        Labels labels = {{kDocumentHead, false}};
        if (lines.size() == 1 || line.ends_with('?')) labels[kRequestHead] = true;
        add_example(line, labels);
      }
    }
    for (const char* group : {"opening", "introduction", "remark", "fact"}) {
      for (const auto line : texts.GetGroup(group))
        add_example(line, {{kDocumentHead, false}, {kRequestHead, false}});
    }
    for (const auto line : texts.GetGroup("document")) add_example(line, document);
    for (const std::string& line : ListContractLines(fold_index)) {
      add_example(line, document);
      if (line.size() > 80) add_example(DrawWrappedPart(texts, line), document);
    }
  }
  return examples;
}

}  // namespace seqsplit
