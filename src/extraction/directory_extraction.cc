#include "extraction/directory_extraction.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/file.h"
#include "calibration/work_log.h"
#include "documents/converter_tools.h"
#include "documents/document_files.h"
#include "model/progress_bar.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

// Changes when the same answers give other results, so that those files are read again.
constexpr char kResultKeySuffix[] = "-5";
constexpr std::chrono::seconds kOutputInterval(5);
constexpr std::string_view kProgressSuffix = ".progress";

fs::path GetProgressPath(fs::path output_path) { return output_path += kProgressSuffix; }

fs::path GetOutputHashesPath(const fs::path& output_path) {
  return GetProgressPath(output_path) / "output.sha256";
}

// Returns the hash of the output file, or an empty string if there is none. Fails unless a run
// wrote exactly its contents.
Result<std::string> CheckOutputIsOwn(const fs::path& output_path) {
  const Result<std::string> contents = ReadFile(output_path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return "";
  if (!contents) return std::unexpected(contents.error());
  std::string hash = EncodeHex(ComputeSha256(*contents));
  if (ReadFile(GetOutputHashesPath(output_path)).value_or("").contains(hash)) return hash;
  return MakeError(ErrorCode::kConflict,
                   "{} exists and is not from an earlier run, or was changed since; move it or "
                   "name another output",
                   output_path.string());
}

bool IsEarlierOutput(const fs::path& path) {
  std::error_code ignored_error;
  const fs::path output_path =
      path.extension() == kProgressSuffix ? fs::path(path).replace_extension() : path;
  return fs::exists(GetOutputHashesPath(output_path), ignored_error);
}

class DirectoryRun {
 public:
  DirectoryRun(const FieldSchema& schema, const DirectoryOptions& options,
               const AnswerGenerator& generate_answer, WorkLog log, std::vector<ResultRow> rows)
      : schema_(schema),
        options_(options),
        generate_answer_(generate_answer),
        log_(std::move(log)),
        rows_(std::move(rows)) {}

  Result<std::vector<ResultRow>> ExtractRows() {
    // Finished files come first, so that no output lacks a row of the previous run.
    for (ResultRow& row : rows_) {
      const Result<std::string> bytes = ReadDocumentBytes(options_.directory / row.file_name);
      const json* result = bytes ? log_.FindResult(ComputeResultKey(*bytes)) : nullptr;
      result != nullptr ? SetResult(row, *result) : pending_rows_.push_back(&row);
    }
    ProgressBar progress("Extracting", pending_rows_.size(), {"files", 1});
    progress.Update(0);
    std::vector<std::jthread> threads(options_.job_count);
    for (std::jthread& thread : threads) thread = std::jthread([&] { RunJobs(progress); });
    threads.clear();
    SEQSPLIT_RETURN_IF_ERROR(WriteOutput());
    SEQSPLIT_RETURN_IF_ERROR(status_);
    return std::move(rows_);
  }

 private:
  // `source_type` distinguishes the kinds of `source`.
  std::string ComputeKey(const std::string& source_type, const std::string& source) const {
    Sha256 hash;
    for (const std::string& name : schema_.GetNames())
      hash.Update(schema_.BuildRequest(name, {}).dump());
    hash.Update(source_type).Update(options_.model_hash).Update(source);
    return EncodeHex(hash.Finish()) + kResultKeySuffix;
  }

  std::string ComputeResultKey(const std::string& bytes) const {
    return ComputeKey(options_.conversion.text_encoding + converter_tools_, bytes);
  }

  // A conversion with other tools needs no request if it gives the same text.
  Result<json> FindOrExtractFields(const std::string& text) {
    const std::string key = ComputeKey("text", text);
    std::unique_lock lock(mutex_);
    if (const json* fields = log_.FindResult(key)) return *fields;
    lock.unlock();
    SEQSPLIT_ASSIGN_OR_RETURN(json fields, ExtractFields(schema_, text, generate_answer_));
    lock.lock();
    if (Status status = log_.StoreResult(key, fields); !status) status_ = std::move(status);
    return fields;
  }

  static void SetResult(ResultRow& row, const json& result) {
    row.fields = result.at("fields");
    result.at("warnings").get_to(row.warnings);
    row.error.clear();
  }

  void RunJobs(ProgressBar& progress) {
    std::unique_lock lock(mutex_);
    while (status_ && started_count_ < pending_rows_.size()) {
      ResultRow& row = *pending_rows_[started_count_++];
      lock.unlock();
      const Result<json> result = ExtractFile(options_.directory / row.file_name);
      lock.lock();
      if (result) {
        SetResult(row, *result);
      } else {
        row.error = result.error().message;
      }
      progress.Update(++finished_count_);
      if (status_ && Clock::now() >= next_output_time_) status_ = WriteOutput();
    }
  }

  Result<json> ExtractFile(const fs::path& path) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadDocumentBytes(path));
    SEQSPLIT_ASSIGN_OR_RETURN(const Document document, ConvertFile(bytes));
    const Result<json> fields = FindOrExtractFields(document.text);
    const std::scoped_lock lock(mutex_);
    if (!fields) {
      const ErrorCode code = fields.error().code;
      if (code != ErrorCode::kLimitExceeded && code != ErrorCode::kDataCorrupt)
        status_ = std::unexpected(fields.error());
      return std::unexpected(fields.error());
    }
    json result = {{"fields", *fields}, {"warnings", document.warnings}};
    if (std::ranges::all_of(schema_.GetNames(), [&](const std::string& name) {
          return fields->at(name).at("value").is_null();
        })) {
      result["warnings"].push_back("The model found no value. Small models can overlook them.");
    }
    for (const std::string& name : schema_.GetNames()) {
      if (fields->at(name).at("status") == "unsupported") {
        result["warnings"].push_back(
            fmt::format("No passage confirms the value of '{}'. Check it.", name));
      }
      if (fields->at(name).contains("is_merged")) {
        result["warnings"].push_back(fmt::format(
            "The document exceeds the context limit, so '{}' joins the lists of its parts. An item "
            "that several parts gave is listed once.",
            name));
      }
      if (!fields->at(name).contains("is_partial")) continue;
      result["warnings"].push_back(fmt::format(
          "The document exceeds the context limit, and its parts gave different values for '{}'. "
          "The row has only one part's.",
          name));
    }
    const std::string key = ComputeResultKey(bytes);
    if (Status status = log_.StoreResult(key, result); !status) status_ = std::move(status);
    return result;
  }

  // OCR uses every CPU, so concurrent conversions would only reach their timeouts.
  Result<Document> ConvertFile(const std::string& bytes) {
    const std::scoped_lock lock(conversion_mutex_);
    return ConvertDocument(bytes, options_.conversion);
  }

  Status WriteOutput() {
    next_output_time_ = Clock::now() + kOutputInterval;
    const auto format_rows =
        options_.output_path.extension() == ".csv" ? FormatCsv : FormatJsonLines;
    const std::string contents = format_rows(schema_.GetNames(), rows_);
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string old_hash, CheckOutputIsOwn(options_.output_path));
    // A run that is killed between the two writes leaves the old contents.
    SEQSPLIT_RETURN_IF_ERROR(
        WriteFileAtomically(GetOutputHashesPath(options_.output_path),
                            fmt::format("{}\n{}\n", EncodeHex(ComputeSha256(contents)), old_hash)));
    return WriteFileAtomically(options_.output_path, contents);
  }

  const FieldSchema& schema_;
  const DirectoryOptions& options_;
  const AnswerGenerator& generate_answer_;
  const std::string converter_tools_ = json(ListConverterTools()).dump();
  std::mutex conversion_mutex_;
  std::mutex mutex_;  // Guards the members below.
  WorkLog log_;
  std::vector<ResultRow> rows_;
  std::vector<ResultRow*> pending_rows_;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  Status status_;
  Clock::time_point next_output_time_;
};

}  // namespace

Result<std::vector<ResultRow>> ExtractDirectory(const FieldSchema& schema,
                                                const DirectoryOptions& options,
                                                const AnswerGenerator& generate_answer) {
  const fs::path& output_path = options.output_path;
  std::error_code ignored_error;
  if (output_path.extension() != ".csv" && output_path.extension() != ".jsonl") {
    return MakeError(ErrorCode::kInvalidArgument, "the output {} must end in .csv or .jsonl",
                     output_path.string());
  }
  SEQSPLIT_RETURN_IF_ERROR(CheckOutputIsOwn(output_path));
  std::vector<ResultRow> rows;
  if (fs::is_directory(options.directory, ignored_error)) {
    for (const fs::path& path : ListDocumentFiles(options.directory, IsEarlierOutput))
      rows.push_back({.file_name = path, .error = "not read yet"});
  }
  if (rows.empty())
    return MakeError(ErrorCode::kNotFound, "{} is not a directory with files",
                     options.directory.string());
  std::ranges::sort(rows, {}, &ResultRow::file_name);
  SEQSPLIT_ASSIGN_OR_RETURN(WorkLog log, WorkLog::Open(GetProgressPath(output_path), {}));
  fs::permissions(GetProgressPath(output_path), fs::perms::owner_all, ignored_error);
  return DirectoryRun(schema, options, generate_answer, std::move(log), std::move(rows))
      .ExtractRows();
}

}  // namespace seqsplit
