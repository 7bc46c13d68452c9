// Fits the regressions of src/selection/digest/salience.h, and prints their cross-validated recall.
// docs/internals/passage-ranking.md has the command.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "base/file.h"
#include "base/json_fields.h"
#include "calibration/routing/logistic_regression.h"
#include "selection/digest/salience.h"
#include "selection/embedding_job.h"

namespace seqsplit {
namespace {

constexpr size_t kFoldCount = 5;
constexpr size_t kKeptByteCount = 6000;  // About 1,500 tokens with their gap markers.

struct Options {
  std::filesystem::path documents_directory;
  std::filesystem::path labels_path;
  std::filesystem::path output_path;
  std::vector<double> weight_decays = {0.3};
  int thread_count = 8;
};

// Each vector has one element for each sentence.
struct LabelledDocument {
  std::vector<std::vector<float>> features;
  std::vector<size_t> byte_counts;
  std::array<std::vector<bool>, kSalienceNames.size()> labels;
};

// `fields` has the name of a document, and for each regression the offsets of one byte in each
// salient sentence.
Result<LabelledDocument> ReadDocument(ThreadPool& pool, const SentenceEncoder& encoder,
                                      const Options& options, const JsonFields& fields) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(options.documents_directory /
                                                             fields.Get<std::string>("document")));
  const std::vector<Sentence> sentences = SplitIntoSentences(text);
  LabelledDocument document;
  std::vector<std::string> texts;
  for (const Sentence& sentence : sentences) {
    texts.push_back(sentence.text);
    document.byte_counts.push_back(sentence.text.size());
  }
  document.features = ComputeSalienceFeatures(sentences, EmbedPassages(pool, encoder, texts));
  for (size_t index = 0; index < kSalienceNames.size(); ++index) {
    const auto offsets = fields.Get<std::vector<int>>(std::string(kSalienceNames[index]));
    for (const Sentence& sentence : sentences) {
      document.labels[index].push_back(std::ranges::any_of(offsets, [&](int offset) {
        return sentence.source.data() - text.data() <= offset &&
               offset < sentence.source.end() - text.data();
      }));
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  return document;
}

// A `held_out_fold_index` of kFoldCount uses every document.
ProbeHead FitHead(std::span<const LabelledDocument> documents, size_t head_index,
                  size_t held_out_fold_index, double weight_decay) {
  std::vector<LabelledFeatures> examples;
  for (size_t index = 0; index < documents.size(); ++index) {
    if (index % kFoldCount == held_out_fold_index) continue;
    for (size_t row = 0; row < documents[index].features.size(); ++row)
      examples.push_back(
          {documents[index].features[row], documents[index].labels[head_index][row]});
  }
  return FitLogisticRegression(examples, weight_decay);
}

// Returns the share of the salient sentences that are among the best kKeptByteCount bytes.
double MeasureRecall(const LabelledDocument& document, size_t head_index, const ProbeHead& head) {
  std::vector<double> densities;
  densities.reserve(document.features.size());
  for (size_t row = 0; row < document.features.size(); ++row) {
    densities.push_back(
        ComputeSalience(head, document.features[row]) /
        (static_cast<double>(document.byte_counts[row]) + kTypicalSentenceByteCount / 3));
  }
  std::vector<size_t> rows(densities.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, std::greater(), [&](size_t row) { return densities[row]; });
  const std::vector<bool>& labels = document.labels[head_index];
  size_t byte_count = 0;
  double kept_count = 0;
  for (const size_t row : rows) {
    byte_count += document.byte_counts[row];
    if (byte_count <= kKeptByteCount && labels[row]) ++kept_count;
  }
  return kept_count / static_cast<double>(std::ranges::count(labels, true));
}

void PrintCrossValidation(std::span<const LabelledDocument> documents, double weight_decay) {
  fmt::print("weight decay {}:", weight_decay);
  for (size_t head_index = 0; head_index < kSalienceNames.size(); ++head_index) {
    double recall_sum = 0;
    for (size_t fold_index = 0; fold_index < kFoldCount; ++fold_index) {
      const ProbeHead head = FitHead(documents, head_index, fold_index, weight_decay);
      for (size_t index = fold_index; index < documents.size(); index += kFoldCount)
        recall_sum += MeasureRecall(documents[index], head_index, head);
    }
    fmt::print(" {} {:.1f}%", kSalienceNames[head_index],
               100 * recall_sum / static_cast<double>(documents.size()));
  }
  fmt::print("\n");
}

Status FitSalience(const Options& options) {
  ThreadPool pool(options.thread_count);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto checkpoint,
                            OpenEncoderCheckpoint(std::string(kDefaultEncoderName), {}));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto encoder, SentenceEncoder::Create(pool, checkpoint));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string labels_text, ReadFile(options.labels_path));
  const auto json = nlohmann::json::parse(labels_text, nullptr, /*allow_exceptions=*/false);
  const JsonFields fields(json, options.labels_path);
  std::vector<LabelledDocument> documents;
  for (const JsonFields& document : fields.GetObjects("documents")) {
    SEQSPLIT_ASSIGN_OR_RETURN(documents.emplace_back(),
                              ReadDocument(pool, encoder, options, document));
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  for (const double weight_decay : options.weight_decays)
    PrintCrossValidation(documents, weight_decay);
  if (options.output_path.empty()) return {};
  nlohmann::ordered_json heads;
  for (size_t index = 0; index < kSalienceNames.size(); ++index) {
    heads[std::string(kSalienceNames[index])] =
        EncodeProbeHead(FitHead(documents, index, kFoldCount, options.weight_decays.front()));
  }
  return WriteFileAtomically(options.output_path, heads.dump(2) + '\n');
}

}  // namespace
}  // namespace seqsplit

int main(int argument_count, char** arguments) {
  seqsplit::Options options;
  CLI::App parser("Fit the regressions that rank the sentences of a digest");
  parser.add_option("DIRECTORY", options.documents_directory, "The labelled text files")
      ->required()
      ->check(CLI::ExistingDirectory);
  parser.add_option("LABELS", options.labels_path, "salience_labels.json")->required();
  parser.add_option("--output", options.output_path, "salience_weights.json");
  parser.add_option("--weight-decays", options.weight_decays, "The output uses the first")
      ->check(CLI::PositiveNumber);
  parser.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argument_count, arguments);
  const seqsplit::Status status = seqsplit::FitSalience(options);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
