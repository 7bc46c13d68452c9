#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "selection/request_kind.h"

namespace seqsplit {

inline constexpr std::string_view kLookupKind = "lookup";

// samples/README.md describes the fields.
struct LabelledQuestion {
  std::string document_name;
  // kLookupKind, "clause_present", "clause_absent", "paraphrase", "two_hop", "override", "list",
  // "summary", "scenario", "drafting" or "letter".
  std::string kind;
  std::string text;
  // An output matches a group if it contains any one of the group's strings.
  std::vector<std::vector<std::string>> answer_groups;
  std::vector<std::string> evidence;   // Substrings of the document.
  std::optional<int> evidence_offset;  // In code points.
  // An amendment, and the substring of the document that it follows. Both can be empty.
  std::string insert_text;
  std::string insert_after;
  // The question in another language, and further strings of its first answer group. Both can be
  // empty.
  std::string translation;
  std::vector<std::string> translation_answers;

  // Only DeriveConditionQuestions sets the remaining fields.
  std::optional<RequestCondition> condition;
  std::string earlier_question;  // These two are the turn before a follow-up.
  std::string earlier_answer;
  std::string english_text;  // The model's translation of `text`.
};

// Parses one question a line. Fails with kInvalidArgument, naming `file_name` and the line.
Result<std::vector<LabelledQuestion>> ParseLabelledQuestions(
    std::string_view json_lines, const std::string& file_name = "questions.jsonl");

// Parses each file of `directory` whose name ends with "questions.jsonl", in name order. If
// `directory` is empty, returns the questions about the built-in documents.
Result<std::vector<LabelledQuestion>> ReadLabelledQuestions(const std::filesystem::path& directory);

std::vector<LabelledQuestion> ListQuestionsAbout(std::span<const LabelledQuestion> questions,
                                                 const std::string& document_name);

// Returns whether the answer is Yes or No.
bool IsClauseQuestion(const LabelledQuestion& question);

// Returns the name of the question's kind in reports and tables.
std::string GetTaskName(const LabelledQuestion& question);

// Returns evidence_offset as a share of the length of `document_text`.
std::optional<double> LocateEvidence(std::string_view document_text,
                                     const LabelledQuestion& question);

// Returns `document_text` with the question's amendment, if it has one. Fails with kInvalidArgument
// if the text does not contain `insert_after`.
Result<std::string> InsertAmendment(std::string document_text, const LabelledQuestion& question);

// Returns the share of the question's answer groups that `output` matches.
double ScoreOutput(std::string_view output, const LabelledQuestion& question);

// Returns whether `output` contains one of `answers` as whole words, ignoring case and the amount
// of white space. All are valid UTF-8.
bool ContainsAnswer(std::string_view output, const std::vector<std::string>& answers);

}  // namespace seqsplit
