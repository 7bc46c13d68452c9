#include "node/calibration/self_calibration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/calibration/calibration_job.h"

namespace seqsplit {
namespace {

// In this time the other nodes start or join, so the scope is that of the whole cluster.
constexpr std::chrono::seconds kAutomaticStartDelay(30);

// Registry keys, after the model's prefix.
constexpr char kShareKeyPrefix[] = "share/";
constexpr char kTableVersionKey[] = "table_version";

// Returns the rounds behind the registry's table, or 0 if it does not cover `scope`. A larger scope
// counts, so nodes whose views differ do not replace each other's tables without end.
int CountCoveringRounds(const RegistryEntries& version_entries, const wire::TableVersion& scope) {
  wire::TableVersion version;
  const bool covers_scope = !version_entries.empty() &&
                            version.ParseFromString(version_entries.front().second) &&
                            version.documents_hash() == scope.documents_hash() &&
                            version.max_prompt_token_count() >= scope.max_prompt_token_count() &&
                            version.max_slice_count() >= scope.max_slice_count();
  if (!covers_scope) return 0;
  // The last round is repeated from its stored results, which adds the scores of the conditions.
  return version.scores_conditions() ? version.round_count()
                                     : std::min(version.round_count(), kCalibrationRoundCount - 1);
}

// Returns a selector with the node's encoder, whose threads have the caller's priority.
Result<std::shared_ptr<Selector>> LoadScoringSelector(SelectionService& selection,
                                                      const Model& model, int thread_count) {
  const SelectorOptions options{.encoder_name = std::string(kRandomEncoderName),
                                .load = {.thread_count = thread_count},
                                .cache_byte_count = kScoringCacheBytes,
                                .selects_for_every_request = true};
  if (model.files.empty()) return Selector::Load(options);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto selector, selection.GetSelector());
  return selector->ShareEncoder(options);
}

std::vector<CorpusDocument> ListDocuments(const ClusterSettings& settings) {
  if (settings.calibration_documents.empty()) return ListBuiltInDocuments();
  std::vector<CorpusDocument> documents;
  documents.reserve(settings.calibration_documents.size());
  for (const std::string& text : settings.calibration_documents) documents.push_back({"", text});
  return documents;
}

// Few values, so that most changes of the membership need no further runs.
int ChooseMaxSliceCount(const ClusterView& view) {
  if (view.nodes.size() <= kSelectionSliceCount) return kSelectionSliceCount;
  return view.nodes.size() <= 12 ? 12 : 32;
}

// Returns a length whose runs fit the memory budgets of at least half of the nodes.
int ChooseMaxPromptLength(const ModelShape& shape, const ClusterView& view) {
  std::vector<int64_t> budgets = {view.nodes.at(view.self).memory_budget_bytes};
  for (const auto& [id, node] : view.nodes) {
    if (id != view.self && node.memory_budget_bytes > 0)
      budgets.push_back(node.memory_budget_bytes);
  }
  std::ranges::sort(budgets);
  for (const int length : {kLongestCalibratedLength, 12800, 8000, 4096, 2048}) {
    // Only the longest length scores selection steps.
    const int64_t selector_bytes = length == kLongestCalibratedLength ? kScoringSelectorBytes : 0;
    if (EstimateCalibrationBytes(shape, std::min(length, shape.max_position_count)) +
            selector_bytes <=
        budgets[budgets.size() / 2]) {
      return length;
    }
  }
  return kShortestCalibratedLength;
}

int CountUsableMeasurements(const CalibrationTable& table, double accuracy_floor) {
  int count = 0;
  for (const CalibratedSettings& step : table.compression_steps) {
    count += std::ranges::count_if(step.measurements, [&](const AccuracyMeasurement& point) {
      return LookUpAccuracy(step, point.slice_count, point.prompt_token_count) >= accuracy_floor;
    });
  }
  return count;
}

}  // namespace

SelfCalibration::SelfCalibration(Dependencies dependencies)
    : dependencies_(dependencies),
      has_built_in_table_(
          FindBuiltInCalibrationTable(dependencies.model.config.shape.model_hash).has_value()),
      key_prefix_(fmt::format("calibration/{}/{}/", dependencies.model.config.shape.model_hash,
                              kNumericsVersion)) {}

SelfCalibration::~SelfCalibration() = default;

void SelfCalibration::SetResources(const SpareResources& resources) {
  if (job_) job_->GetTask().SetResources(resources);
}

void SelfCalibration::UpdateJob(bool is_model_plausible) {
  const NodeCore& core = dependencies_.core;
  if (settings_ != core.GetSettings()) {
    settings_ = core.GetSettings();
    scope_.set_documents_hash(HashDocuments(ListDocuments(*settings_)));
  }
  const bool should_calibrate = ShouldCalibrate(is_model_plausible);
  if (should_calibrate) {
    scope_.set_max_prompt_token_count(
        ChooseMaxPromptLength(dependencies_.model.config.shape, GetView()));
    scope_.set_max_slice_count(ChooseMaxSliceCount(GetView()));
  }
  is_completed_ = should_calibrate && CountPublishedRounds() == kCalibrationRoundCount;
  if (!job_ && should_calibrate && !is_completed_) StartJob();
  if (!job_) return;
  if (should_calibrate && job_scope_ &&
      job_scope_->SerializeAsString() == scope_.SerializeAsString()) {
    ReadShares();
    SaveProgress();
    if (!is_completed_ || job_->GetLog().FindUnsavedShare()) return;
  }
  job_scope_.reset();
  job_->GetTask().RequestCancellation();
  // The job's destructor would block the event loop until its thread has ended.
  if (job_->GetTask().GetResult()) job_.reset();
}

nlohmann::json SelfCalibration::DescribeProgress() const {
  if (is_completed_) {
    std::string summary = "The cluster has calibrated the model.";
    if (CountUsableMeasurements(settings_->calibration, settings_->accuracy_floor) == 0) {
      summary +=
          " No compression is shown to reach the accuracy floor, so plans stay lossless. More "
          "documents can show it: `seqsplit settings calibration=DIRECTORY`.";
    }
    return {{"state", "completed"},
            {"completed_round_count", kCalibrationRoundCount},
            {"summary", summary}};
  }
  return job_scope_ ? job_->DescribeProgress() : nullptr;
}

bool SelfCalibration::ShouldCalibrate(bool is_model_plausible) const {
  if (settings_->calibration_source == kMeasuredCalibration) return true;
  return settings_->calibration_source == kBuiltInCalibration && !has_built_in_table_ &&
         is_model_plausible &&
         std::chrono::steady_clock::now() >= start_time_ + kAutomaticStartDelay;
}

int SelfCalibration::CountPublishedRounds() const {
  return CountCoveringRounds(dependencies_.core.ListRegistryEntries(key_prefix_ + kTableVersionKey),
                             scope_);
}

void SelfCalibration::StartJob() {
  const ClusterView& view = GetView();
  const NodeView& self = view.nodes.at(view.self);
  CalibrationJob::Options options{
      .scope = {ListDocuments(*settings_), scope_.max_prompt_token_count(),
                scope_.max_slice_count()},
      .self = view.self,
      .incarnation = self.incarnation,
      .thread_count = self.thread_count,
      .load_selector = std::bind_front(LoadScoringSelector, std::ref(dependencies_.selection),
                                       std::cref(dependencies_.model), self.thread_count)};
  spdlog::info("calibrating the model in idle time, on {} documents",
               options.scope.documents.size());
  job_scope_ = scope_;
  job_ = std::make_unique<CalibrationJob>(dependencies_.model, std::move(options));
}

void SelfCalibration::ReadShares() {
  const std::string prefix = key_prefix_ + kShareKeyPrefix;
  std::map<NodeId, wire::WorkShare> shares;
  for (const auto& [key, value] : dependencies_.core.ListRegistryEntries(prefix)) {
    if (wire::WorkShare share; share.ParseFromString(value)) {
      shares[key.substr(prefix.size())] = std::move(share);
    }
  }
  SharedWorkLog::Incarnations working_nodes;
  for (const auto& [id, node] : GetView().nodes) {
    if (node.AcceptsTasks()) working_nodes[id] = node.incarnation;
  }
  job_->GetLog().MergeShares(std::move(shares), std::move(working_nodes));
}

void SelfCalibration::SaveProgress() {
  // A pending change would keep a draining node from exiting.
  if (is_writing_ || !GetView().AcceptsTasks(GetView().self)) return;
  std::optional<ClientCall> call;
  if (const std::optional<wire::WorkShare> share = job_->GetLog().FindUnsavedShare()) {
    call = WriteRegistryCall{key_prefix_ + kShareKeyPrefix + GetView().self,
                             share->SerializeAsString()};
  } else {
    call = BuildPublication();
  }
  if (!call) return;
  is_writing_ = true;
  dependencies_.service.StartCall(*std::move(call),
                                  [this](const ClientEvent&) { is_writing_ = false; });
}

std::optional<ChangeRegistryCall> SelfCalibration::BuildPublication() const {
  const std::shared_ptr<const CalibrationJob::RoundTable> latest = job_->GetLatestTable();
  const int published_count = CountPublishedRounds();
  if (!latest || latest->round_count <= published_count) return std::nullopt;
  // A coarse table of a new scope does not replace one that permits more plans.
  const double floor = settings_->accuracy_floor;
  if (published_count == 0 && latest->round_count < kCalibrationRoundCount &&
      CountUsableMeasurements(latest->table, floor) <
          CountUsableMeasurements(settings_->calibration, floor)) {
    return std::nullopt;
  }
  wire::TableVersion version = scope_;
  version.set_round_count(latest->round_count);
  version.set_scores_conditions(true);
  const auto build_change = [latest, version, version_key = key_prefix_ + kTableVersionKey](
                                const RegistryReader& read_registry) {
    RegistryChange change;
    if (CountCoveringRounds(read_registry(version_key), version) < version.round_count()) {
      change.is_ordered = true;
      change.writes = {
          {BuildMeasuredTableKey(latest->table.model_hash), FormatCalibrationTable(latest->table)},
          {version_key, version.SerializeAsString()}};
    }
    return change;
  };
  return ChangeRegistryCall{.build_change = build_change};
}

}  // namespace seqsplit
