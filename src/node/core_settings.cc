#include "node/core_settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/crypto.h"
#include "base/resource_limits.h"
#include "base/time_zone.h"
#include "cluster/node_report.h"
#include "cluster/selection_floor.h"
#include "cluster/zones/zone_setting.h"
#include "engine/interleaved_decode.h"
#include "engine/memory_pools.h"
#include "net/certificate.h"
#include "node/administration.h"
#include "node/models/model_rollout.h"
#include "node/models/warm_up.h"
#include "selection/routing/request_router.h"

namespace seqsplit {
namespace {

Result<RegistryEntries> EncodeInitialSettings(const NodeSettings& settings,
                                              const NodeAssets& assets,
                                              const wire::NodeState& state) {
  nlohmann::json values = FormatSettingsJson({.time_zone = ReadLocalTimeZone()});
  const nlohmann::json configured_values = nlohmann::json::parse(settings.initial_settings_json);
  // A member's cluster can predate this default. Random weights select only in benchmarks.
  if (state.members().empty() &&
      (!assets.located_model.identity.name().starts_with("random:") ||
       configured_values.value("calibration", nlohmann::json()) == kBorrowedCalibration)) {
    values["selection_floor"] = kDefaultSelectionFloor;
  }
  values.update(configured_values);
  const ModelShape& shape = assets.model->config.shape;
  const Status status = CheckCalibrationSource(values, assets.located_model.identity.name());
  Result<RegistryEntries> entries =
      status ? EncodeSettings(values, shape) : std::unexpected(status.error());
  if (entries || state.members().empty()) return entries;
  // A new model or release must not stop a member whose configuration predates it.
  spdlog::warn("the configured calibration is ignored: {}", entries.error().message);
  values["calibration"] = kBuiltInCalibration;
  return EncodeSettings(values, shape);
}

}  // namespace

int64_t ComputeDefaultBudgetBytes(int64_t limit_bytes, int64_t weight_bytes) {
  // The rest is for the operating system and the document converter.
  constexpr int64_t kMaxResidentPercent = 85;
  // The program, the sentence encoder with its cache, and the buffers that no job reserves.
  constexpr int64_t kUnbudgetedBytes = int64_t{512} << 20;
  const int64_t available_bytes =
      limit_bytes / 100 * kMaxResidentPercent - weight_bytes - kUnbudgetedBytes;
  // A model's contexts grow with its weights, so only a large model takes more than half.
  return std::max(
      {(limit_bytes - weight_bytes) / 2, std::min(available_bytes, weight_bytes), int64_t{0}});
}

MemoryBudget ComputeMemoryBudget(const NodeSettings& settings, const Model& model) {
  int64_t total_bytes = settings.memory_budget_bytes;
  if (total_bytes == 0) {
    const int64_t weight_bytes = model.weights.memory.size();
    total_bytes = ComputeDefaultBudgetBytes(ReadMemoryLimitBytes(), weight_bytes);
  }
  const int64_t engine_reserve_bytes = ComputeEngineReserveBytes(model.config, total_bytes);
  // Only real weights have a routing probe. A budget that is too small for it still serves
  // requests.
  const int64_t router_bytes =
      model.files.empty()
          ? 0
          : std::min(RequestRouter::EstimateMemoryBytes(model.config.shape), total_bytes / 8);
  return {.engine_reserve_bytes = engine_reserve_bytes,
          .session_bytes = total_bytes - engine_reserve_bytes - router_bytes};
}

Result<CoreSettings> BuildCoreSettings(const NodeSettings& settings, const NodeAssets& assets,
                                       const wire::NodeState& state,
                                       const MemoryBudget& memory_budget) {
  CoreSettings core;
  core.has_seed = !settings.seed_addresses.empty();
  core.balancing = settings.balancing;
  core.random_seed = GenerateRandomNumber();
  core.planner.model = assets.model->config.shape;
  core.planner.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
  SEQSPLIT_ASSIGN_OR_RETURN(core.initial_registry_entries,
                            EncodeInitialSettings(settings, assets, state));

  MembershipSettings& membership = core.membership;
  membership.node_id = settings.node_id;
  membership.machine_id = settings.machine_id;
  membership.incarnation = GenerateRandomNumber() | 1;
  membership.stores_records = !settings.IsWorker();
  membership.model_hash = core.planner.model.model_hash;
  membership.sampling_defaults_hash = HashSamplingDefaults(assets.model->tokenizer);
  membership.weights_digest = assets.model->weights.digest;
  membership.has_converted_weights = assets.model->weights.cache_path.empty();
  membership.url = settings.url;
  SEQSPLIT_ASSIGN_OR_RETURN(membership.key_fingerprint, ComputeKeyFingerprint(assets.private_key));
  core.admission = BuildAdmissionSettings(membership.key_fingerprint, settings.secret, state);
  membership.known_members = {state.members().begin(), state.members().end()};
  SEQSPLIT_ASSIGN_OR_RETURN(NodeTopology topology, ParseZoneSetting(settings.zones));
  const auto is_local = [](const std::string& seed) {
    return IsLoopbackHost(ParseHostPort(seed).value_or(HostPort()).host);
  };
  // A survey over loopback would measure the processors.
  if (settings.zones.empty() &&
      (settings.IsWorker() || !IsLoopbackHost(settings.peer_address.host)) &&
      std::ranges::none_of(settings.seed_addresses, is_local))
    topology.source = ZoneSource::kUnknown;
  membership.zones = EncodeZones(topology);
  membership.thread_count = settings.thread_count;
  membership.interleaves_decode = CanInterleaveDecode(core.planner.model, settings.thread_count);
  membership.memory_budget_bytes = memory_budget.session_bytes;

  SEQSPLIT_ASSIGN_OR_RETURN(
      const ComputeRates rates,
      MeasureComputeRates(*assets.model, Planner(core.planner), settings.thread_count));
  membership.operations_per_second = rates.operations_per_second;
  membership.memory_bytes_per_second = rates.memory_bytes_per_second;
  membership.has_plain_seven_bit_kernel = rates.has_plain_seven_bit_kernel;
  spdlog::info("{} threads prefill at {:.2f} TOP/s and read {:.0f} GB/s; memory budget {} MB",
               settings.thread_count, rates.operations_per_second / 1e12,
               rates.memory_bytes_per_second / 1e9, membership.memory_budget_bytes >> 20);
  return core;
}

void LogSettingWarnings(const NodeSettings& settings, const ClusterSettings& cluster_settings) {
  const nlohmann::json configured_values = nlohmann::json::parse(settings.initial_settings_json);
  const nlohmann::json values = FormatSettingsJson(cluster_settings);
  for (const auto& [key, value] : configured_values.items()) {
    const auto table = ParseCalibrationTable(value.dump());
    if (table
            ? FormatCalibrationTable(*table) != FormatCalibrationTable(cluster_settings.calibration)
            : value != values[key]) {
      spdlog::warn(
          "{} in this node's configuration is ignored: the cluster has {}. Change it with "
          "`seqsplit settings`",
          key, values[key].dump());
    }
  }
  if (cluster_settings.calibration_source == kBorrowedCalibration) {
    spdlog::warn(
        "the calibration table is another model's, so this cluster shows speed, not accuracy");
  } else if (cluster_settings.calibration.compression_steps.empty()) {
    spdlog::info("plans are lossless while the model has no calibration table");
  }
}

}  // namespace seqsplit
