// `compare` and `check`, which need no cluster and no model.

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/command.h"
#include "cli/document_file.h"
#include "comparison/comparison.h"
#include "comparison/document_checks.h"

namespace seqsplit {
namespace {

struct CompareOptions {
  std::filesystem::path old_path;
  std::filesystem::path new_path;
  std::filesystem::path output_path;
  ConversionOptions conversion;
  bool prints_json = false;
};

struct CheckOptions {
  std::filesystem::path path;
  ConversionOptions conversion;
  bool prints_json = false;
};

void PrintChange(const DocumentChange& change) {
  const std::string old_location = FormatLocation(change.old_location);
  const std::string new_location = FormatLocation(change.new_location);
  if (change.type == ChangeType::kRenumbered) {
    fmt::print("{}: renumbered from {} to {}\n\n", new_location, change.old_text, change.new_text);
  } else if (change.type == ChangeType::kMoved) {
    fmt::print("{}: moved from {}\n{}\n\n", new_location, old_location, change.new_text);
  } else {
    fmt::print("{}: {}\n{}{}{}{}\n\n",
               change.type == ChangeType::kDeleted ? "old " + old_location : new_location,
               GetChangeTypeName(change.type), change.text_before,
               change.old_text.empty() ? "" : "[-" + change.old_text + "-]",
               change.new_text.empty() ? "" : "{+" + change.new_text + "+}", change.text_after);
  }
}

void PrintCount(size_t count, std::string_view noun) {
  fmt::print("{} {}{}\n", count, noun, count == 1 ? "" : "s");
}

Status CheckOutputPath(const std::filesystem::path& path) {
  if (path.extension() != ".docx")
    return MakeError(ErrorCode::kInvalidArgument, "--output {} must end in .docx", path.string());
  // It can be one of the versions, or a redline that someone has edited.
  if (std::error_code error; std::filesystem::exists(path, error))
    return MakeError(ErrorCode::kConflict, "--output {} already exists", path.string());
  return {};
}

Status RunCompare(const CompareOptions& options) {
  if (!options.output_path.empty()) SEQSPLIT_RETURN_IF_ERROR(CheckOutputPath(options.output_path));
  SEQSPLIT_ASSIGN_OR_RETURN(const Document old_document,
                            ReadDocumentFile(options.old_path, options.conversion));
  SEQSPLIT_ASSIGN_OR_RETURN(const Document new_document,
                            ReadDocumentFile(options.new_path, options.conversion));
  const Comparison comparison(old_document.text, new_document.text);
  SEQSPLIT_ASSIGN_OR_RETURN(ComparisonReport report, comparison.BuildReport());
  if (!options.output_path.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, comparison.FormatTrackedChanges());
    SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(options.output_path, bytes));
  }
  for (const std::string& warning : report.warnings) fmt::print(stderr, "seqsplit: {}\n", warning);
  if (options.prints_json) {
    report.AddConversionWarnings(old_document.warnings, new_document.warnings);
    fmt::print("{}\n", FormatComparisonJson(report).dump(2));
  } else {
    for (const DocumentChange& change : report.changes) PrintChange(change);
    PrintCount(report.changes.size(), "change");
  }
  return {};
}

Status RunCheck(const CheckOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const Document document,
                            ReadDocumentFile(options.path, options.conversion));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<DocumentFinding> findings,
                            CheckDocument(document.text));
  if (options.prints_json) {
    fmt::print("{}\n", FormatFindingsJson(findings, document.warnings).dump(2));
  } else {
    for (const DocumentFinding& finding : findings)
      fmt::print("{}: {}\n{}\n\n", FormatLocation(finding.location), finding.message,
                 finding.quote);
    PrintCount(findings.size(), "finding");
  }
  return {};
}

void AddCommonOptions(CLI::App& parser, ConversionOptions& conversion, bool& prints_json) {
  parser.add_flag("--json", prints_json, "Print the result as JSON");
  parser.add_option("--encoding", conversion.text_encoding, "The encoding of a text file")
      ->capture_default_str();
}

CommandAction DefineCompare(CLI::App& parser) {
  const auto options = std::make_shared<CompareOptions>();
  parser.add_option("old", options->old_path, "The earlier version")->required();
  parser.add_option("new", options->new_path, "The later version, in any format")->required();
  parser.add_option("--output", options->output_path,
                    "Also write a new .docx file with tracked changes");
  AddCommonOptions(parser, options->conversion, options->prints_json);
  return [options] { return RunCompare(*options); };
}

CommandAction DefineCheck(CLI::App& parser) {
  const auto options = std::make_shared<CheckOptions>();
  parser.add_option("file", options->path, "An English contract")->required();
  AddCommonOptions(parser, options->conversion, options->prints_json);
  return [options] { return RunCheck(*options); };
}

const CommandRegistration kCompareCommand({"compare",
                                           "List every change between two versions of a document",
                                           DefineCompare});
const CommandRegistration kCheckCommand({"check",
                                         "Check a document's cross-references and defined terms",
                                         DefineCheck});

}  // namespace
}  // namespace seqsplit
