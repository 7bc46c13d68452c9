#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace seqsplit {

struct PrintOptions {
  bool prints_json = false;
  bool prints_read_passages = false;
  bool is_quiet = false;  // Omits retries, progress, thinking, sources and timing, but no warning.
};

// Of several documents, each follows the line "Document: NAME" and a blank line.
inline constexpr int kLabelLineCount = 2;

struct PromptDocument {
  std::string name;
  std::string text;
  int first_line_index = 0;  // Of `text` in the message.
};

// Prints an answer to standard output, and everything else about it to standard error.
class AnswerPrinter {
 public:
  explicit AnswerPrinter(const PrintOptions& options) : options_(options) {}

  void PrintChunk(const nlohmann::json& chunk);
  void PrintRetry(const std::string& cause);
  void PrintLongerDeadline(std::chrono::milliseconds deadline) const;
  void PrintProgress(double completed_share, std::chrono::milliseconds predicted_time);
  void PrintEnd() const;

  // `sources` is the body of GET /v1/records/ID/sources. `documents` is not empty.
  void PrintSources(const nlohmann::json& sources, std::span<const PromptDocument> documents) const;

  std::string GetResponseId() const { return last_chunk_.value("id", ""); }

 private:
  using Clock = std::chrono::steady_clock;

  const PrintOptions options_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_progress_time_;
  std::optional<Clock::time_point> first_token_time_;
  nlohmann::json last_chunk_ = nlohmann::json::object();
  double read_share_ = 1;
  std::string read_kind_;
  std::string read_reason_;
  bool is_thinking_ = false;
  bool is_truncated_ = false;
  bool is_looping_ = false;
  std::set<std::string> printed_causes_;
};

}  // namespace seqsplit
