#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "plan/model_shape.h"
#include "plan/plan.h"
#include "plan/routing_probe.h"

namespace seqsplit {

// At 0.95, the default model's cheapest plans lose over 3 points of correct answers
// (journal/accuracy-floor.md).
inline constexpr double kDefaultAccuracyFloor = 0.96;

// A measurement counts only with this many samples from different documents, and this many
// generated lookups, whose loss is at most kMaxLookupLoss.
inline constexpr int kMinSampleCount = 3;
inline constexpr int kMinLookupCount = 100;
inline constexpr double kMaxLookupLoss = 0.03;

// A smaller model gets no steps with 7-bit documents. It spends more of its time in attention, and
// has less margin above the floor.
inline constexpr int kMinSevenBitHiddenSize = 2048;

// A plan of one size, compared with exact attention.
struct AccuracyMeasurement {
  int slice_count = 0;
  int prompt_token_count = 0;
  // Token agreement: the share of answer tokens at which both have the same top token.
  double accuracy = 0;
  double accuracy_lower_bound = 0;  // Of the 95% confidence interval.
  double accuracy_upper_bound = 0;
  double kl_divergence = 0;
  int sample_count = 0;  // Texts that start in different documents.
  int lookup_count = 0;
  // Exact attention's share of correct generated lookups minus the plan's.
  double lookup_loss = 0;
  double lookup_loss_upper_bound = 0;  // One-sided, at 95% confidence.
};

// A compression step: settings, and their measurements.
struct CalibratedSettings {
  std::string name;
  CompressionSettings compression;
  std::vector<AccuracyMeasurement> measurements;
};

// The mean scores, each in [0, 1], of the answers to the labelled questions of one task.
struct TaskScore {
  std::string task;
  int question_count = 0;
  double whole_document_score = 0;  // With exact attention.
  double score = 0;
};

// Raise it with any change to the passages that a request gets, and score the shipped steps again.
inline constexpr int kRankingVersion = 1;
// The same for digests, whose steps have it as their ranking's version.
inline constexpr int kDigestVersion = 1;

// What ranks a document's sentences. An empty hash is unknown.
struct RankingIdentity {
  int version = kRankingVersion;
  std::string encoder_hash;
  bool uses_draft_model = false;
  std::string draft_model_hash;
};

// Answering from selected passages of a document, or from its digest.
struct SelectionStep {
  std::string name;
  double share = 0;            // See CountKeptTokens.
  int prompt_token_count = 0;  // The mean length of the whole prompts that were scored.
  // The compression step that the answers were scored with, or "lossless".
  std::string compression_name;
  // The mean of ComputeKeptScore over `tasks`; for a digest, that of all tasks' requests together.
  double score = 0;
  std::vector<TaskScore> tasks;
  // The same measure with BuildSevenBitStep of that compression step. Without it, the passages
  // keep 8 bits.
  std::optional<double> seven_bit_score;
  int max_prompt_token_count = 0;  // Of the longest prompt that was scored. 0 if unknown.
  // The ranking that was scored. Only a borrowed step, whose score is no measurement, has none.
  std::optional<RankingIdentity> ranking;
  // The same measure on requests under certain conditions, by their names; see step_scores.cc. It
  // is of 7-bit passages if the step has a seven_bit_score.
  std::map<std::string, double> condition_scores;
  // It serves only requests about a whole document, and the other steps only those about passages.
  bool is_digest = false;
  // Of the longest prompt that the "long-document" conditions were scored on, or 0.
  int max_long_prompt_token_count = 0;
};

struct CalibrationTable {
  std::string model_hash;
  int numerics_version = kNumericsVersion;
  std::string model_name;           // As passed to `calibrate`. Empty in format version 1.
  std::string draft_model_name;     // See model/draft_model.h. Can be empty.
  int hidden_size = 0;              // 0 in format version 1.
  std::vector<double> head_scores;  // Indexed as CompressionSettings::heads.
  std::vector<CalibratedSettings> compression_steps;
  // The steps for passages, then those for digests, each in ascending order of share.
  std::vector<SelectionStep> selection_steps;
  // The model's mean score on `question_count` labelled questions, from whole documents with exact
  // attention. It is unmeasured if question_count is 0.
  int question_count = 0;
  double whole_document_score = 0;
  std::shared_ptr<const RoutingProbe> routing_probe;  // Null if none has been fitted.
};

// The defaults are the starting plan.
struct CompressionParameters {
  double retrieval_head_share = 0.35;
  int row_bit_count = 5;
  int segment_token_count = 16;
  int prefix_token_count = 256;
  int halo_token_count = 256;
  int window_bit_count = 8;
};

// Makes the heads with the highest `head_scores` retrieval heads and the others summary heads. The
// count is rounded to the nearest integer, and ties break by index.
CompressionSettings BuildCompressionSettings(std::span<const double> head_scores,
                                             const CompressionParameters& parameters);

// Returns true if every head sends every row at cache precision, and every row has 8 bits.
bool IsLossless(const CompressionSettings& compression);

// Returns true if a plan with these settings gives the bits of exact attention at 8 bits.
bool IsExact(const CompressionSettings& compression, int slice_count);

// Returns `step` with has_seven_bit_documents, the suffix "-7bit" and no measurements.
CalibratedSettings BuildSevenBitStep(const CalibratedSettings& step);

// Returns the token agreement that `settings` is known to reach in a plan of this size: 1 if
// IsExact. Otherwise it is the lower accuracy_lower_bound of two measurements:
// at the nearest length on each side of `prompt_token_count`, the nearest from `slice_count` up.
// Returns nothing if either is missing, has too few samples or lookups, or can lose too many
// lookups.
std::optional<double> LookUpAccuracy(const CalibratedSettings& settings, int slice_count,
                                     int prompt_token_count);

// Returns step.share of `prompt_token_count`, with two exceptions. A short prompt keeps as many
// tokens as were scored, which can exceed its length. Past 12,000 tokens a document, the share
// falls by up to a quarter, and the count stops growing at 2,400 a document. See
// journal/passages-of-long-documents.md.
int CountKeptTokens(const SelectionStep& step, int prompt_token_count, int document_count = 1);

// Returns the most tokens of documents, all together, that step.score applies to: those of the
// longest scored prompt, or a third more than the mean if that is more.
int GetMainScoreTokenLimit(const SelectionStep& step);

// Returns the most tokens of documents that any score of the step applies to.
int GetDocumentTokenLimit(const SelectionStep& step);

// Returns kDigestVersion or kRankingVersion.
int GetCurrentRankingVersion(const SelectionStep& step);

// Returns true if the step's score applies to passages from `ranking`. An unknown hash matches any.
bool IsScoredWithRanking(const SelectionStep& step, const RankingIdentity& ranking);

// Returns the ranking of a node that has the models which `table` was scored with.
RankingIdentity GetDefaultRanking(const CalibrationTable& table);

// Returns task.score / task.whole_document_score, capped at 1 so that a gain hides no loss.
double ComputeKeptScore(const TaskScore& task);

nlohmann::ordered_json EncodeSelectionStep(const SelectionStep& step);
nlohmann::ordered_json EncodeAccuracyMeasurement(const AccuracyMeasurement& measurement);

// Returns versioned JSON.
std::string FormatCalibrationTable(const CalibrationTable& table);

// Fails with kInvalidArgument, or with kUnsupported for a later format version.
Result<CalibrationTable> ParseCalibrationTable(std::string_view json_text);

// Reads a table from a file. Fails as ReadFile and ParseCalibrationTable do, and with
// kInvalidArgument if it is for another model or numerics version.
Result<CalibrationTable> ReadCalibrationTable(const std::string& path, const ModelShape& shape);

// Returns the table that ships with the program for this model and kNumericsVersion, if any.
std::optional<CalibrationTable> FindBuiltInCalibrationTable(const std::string& model_hash);

// Returns every table that ships with the program for kNumericsVersion.
std::vector<CalibrationTable> ListBuiltInCalibrationTables();

// Returns `source` with its heads resampled to those of `shape`, layer position by layer position.
// Its accuracies do not apply to that model: it serves only to time models with random weights.
CalibrationTable BorrowCalibrationTable(CalibrationTable source, const ModelShape& shape);

// Borrows the built-in table whose model has the nearest hidden size, with its selection steps.
// Only tables that cover large clusters and long prompts are candidates.
CalibrationTable BorrowBuiltInCalibrationTable(const ModelShape& shape);

}  // namespace seqsplit
