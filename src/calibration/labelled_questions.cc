#include "calibration/labelled_questions.h"

#include <utf8proc.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "base/file.h"
#include "base/json_fields.h"

namespace seqsplit {

// The files of samples/; see CMakeLists.txt.
std::string_view GetSampleQuestionsText();
std::string_view GetHardQuestionsText();

namespace {

const std::map<std::string, std::string> kTaskNamesByKind = {{"lookup", "lookup"},
                                                             {"clause_present", "clause present"},
                                                             {"clause_absent", "clause absent"},
                                                             {"paraphrase", "paraphrase"},
                                                             {"two_hop", "reference chain"},
                                                             {"override", "amendment"},
                                                             {"list", "list"},
                                                             {"scenario", "scenario"},
                                                             {"drafting", "drafting"},
                                                             {"letter", "letter"},
                                                             {"summary", "summary"}};

LabelledQuestion DecodeQuestion(const JsonFields& fields) {
  using Strings = std::vector<std::string>;
  LabelledQuestion question{.document_name = fields.Get<std::string>("contract"),
                            .kind = fields.Get("kind", std::string(kLookupKind)),
                            .text = fields.Get<std::string>("question"),
                            .evidence = fields.GetJson("evidence").is_string()
                                            ? Strings{fields.Get<std::string>("evidence")}
                                            : fields.Get("evidence", Strings()),
                            .insert_text = fields.Get<std::string>("insert_text", ""),
                            .translation = fields.Get<std::string>("translation", ""),
                            .translation_answers = fields.Get("translation_answers", Strings())};
  if (!kTaskNamesByKind.contains(question.kind)) fields.Reject("kind", "is unknown");
  if (fields.Contains("evidence_offset"))
    question.evidence_offset = fields.Get<int>("evidence_offset");
  if (!question.insert_text.empty())
    question.insert_after = fields.Get<std::string>("insert_after");
  if (IsClauseQuestion(question)) {
    question.answer_groups = {{question.kind == "clause_present" ? "Yes" : "No"}};
    return question;
  }
  const bool has_groups = fields.Contains("answer_groups");
  question.answer_groups = has_groups ? fields.Get<std::vector<Strings>>("answer_groups")
                                      : std::vector<Strings>{fields.Get<Strings>("answers")};
  if (question.answer_groups.empty() ||
      std::ranges::any_of(question.answer_groups, &Strings::empty)) {
    fields.Reject(has_groups ? "answer_groups" : "answers", "is empty");
  }
  return question;
}

bool IsWordCharacter(char32_t character) {
  const utf8proc_category_t category = utf8proc_category(character);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO;
}

// Returns lower-case text in which each run of white space is one space, with none at the ends.
std::u32string NormalizeText(std::string_view text) {
  std::u32string normalized;
  while (!text.empty()) {
    utf8proc_int32_t character = 0;
    const auto byte_count =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), text.size(), &character);
    text.remove_prefix(std::max<ptrdiff_t>(byte_count, 1));
    if (character > ' ' && utf8proc_category(character) != UTF8PROC_CATEGORY_ZS) {
      normalized += static_cast<char32_t>(utf8proc_tolower(character));
    } else if (!normalized.empty() && normalized.back() != ' ') {
      normalized += ' ';
    }
  }
  if (normalized.ends_with(' ')) normalized.pop_back();
  return normalized;
}

}  // namespace

Result<std::vector<LabelledQuestion>> ParseLabelledQuestions(std::string_view json_lines,
                                                             const std::string& file_name) {
  std::vector<LabelledQuestion> questions;
  std::istringstream stream{std::string(json_lines)};
  std::string line;
  for (int line_number = 1; std::getline(stream, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const auto json = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    const JsonFields fields(json, fmt::format("{} line {}", file_name, line_number));
    questions.push_back(DecodeQuestion(fields));
    SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  }
  return questions;
}

Result<std::vector<LabelledQuestion>> ReadLabelledQuestions(
    const std::filesystem::path& directory) {
  if (directory.empty())
    return ParseLabelledQuestions(
        fmt::format("{}{}", GetSampleQuestionsText(), GetHardQuestionsText()));
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().string().ends_with("questions.jsonl")) paths.insert(entry);
  }
  if (error) return MakeError(ErrorCode::kIoFailure, "{}: {}", directory.string(), error.message());
  std::vector<LabelledQuestion> questions;
  for (const std::filesystem::path& path : paths) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
    SEQSPLIT_ASSIGN_OR_RETURN(auto parsed, ParseLabelledQuestions(text, path.filename()));
    std::ranges::move(parsed, std::back_inserter(questions));
  }
  return questions;
}

std::vector<LabelledQuestion> ListQuestionsAbout(std::span<const LabelledQuestion> questions,
                                                 const std::string& document_name) {
  std::vector<LabelledQuestion> selected;
  std::ranges::copy_if(
      questions, std::back_inserter(selected),
      [&](const LabelledQuestion& question) { return question.document_name == document_name; });
  return selected;
}

bool IsClauseQuestion(const LabelledQuestion& question) {
  return question.kind.starts_with("clause_");
}

std::string GetTaskName(const LabelledQuestion& question) {
  return kTaskNamesByKind.at(question.kind);
}

std::optional<double> LocateEvidence(std::string_view document_text,
                                     const LabelledQuestion& question) {
  if (!question.evidence_offset) return std::nullopt;
  const double code_point_count =
      std::ranges::count_if(document_text, [](char byte) { return (byte & 0xc0) != 0x80; });
  return *question.evidence_offset / code_point_count;
}

Result<std::string> InsertAmendment(std::string document_text, const LabelledQuestion& question) {
  const size_t offset = document_text.find(question.insert_after);
  if (offset == std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} does not contain insert_after of the question \"{}\"",
                     question.document_name, question.text);
  }
  document_text.insert(offset + question.insert_after.size(), question.insert_text);
  return document_text;
}

double ScoreOutput(std::string_view output, const LabelledQuestion& question) {
  const double match_count = std::ranges::count_if(
      question.answer_groups, [&](const auto& answers) { return ContainsAnswer(output, answers); });
  return match_count / question.answer_groups.size();
}

bool ContainsAnswer(std::string_view output, const std::vector<std::string>& answers) {
  const std::u32string text = U' ' + NormalizeText(output) + U' ';
  return std::ranges::any_of(answers, [&](const std::string& answer) {
    const std::u32string words = NormalizeText(answer);
    if (words.empty()) return false;
    for (size_t begin = text.find(words); begin != text.npos; begin = text.find(words, begin + 1)) {
      if (!IsWordCharacter(text[begin - 1]) && !IsWordCharacter(text[begin + words.size()])) {
        return true;
      }
    }
    return false;
  });
}

}  // namespace seqsplit
