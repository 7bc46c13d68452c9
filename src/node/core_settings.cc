#include "node/core_settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/crypto.h"
#include "base/file.h"
#include "engine/memory_pools.h"
#include "net/certificate.h"
#include "node/host_resources.h"
#include "node/warm_up.h"

namespace seqsplit {
namespace {

uint64_t GenerateRandomNumber() {
  uint64_t number = 0;
  std::memcpy(&number, GenerateRandomBytes(sizeof(number)).data(), sizeof(number));
  return number;
}

Result<CalibrationTable> LoadCalibrationTable(const NodeSettings& settings,
                                              const NodeAssets& assets) {
  const wire::ModelIdentity& model = assets.located_model.identity;
  if (settings.borrows_calibration) {
    if (!model.name().starts_with("random:")) {
      return MakeError(ErrorCode::kInvalidArgument, "--borrow-calibration needs a random: model");
    }
    spdlog::warn(
        "the calibration table is another model's, so this cluster shows speed, not accuracy");
    return BorrowBuiltInCalibrationTable(assets.model->config.shape);
  }
  if (!settings.calibration_file.empty()) {
    auto table = ReadCalibrationTable(settings.calibration_file, assets.model->config.shape);
    // A change of the cluster's model must not stop a node whose configuration predates it.
    if (table || model.change_id().empty()) return table;
    spdlog::warn("{}", table.error().message);
  }
  if (auto table = FindBuiltInCalibrationTable(model.model_hash())) return *std::move(table);
  spdlog::warn("{} has no calibration table, so plans are lossless; see `seqsplit calibrate`",
               model.name());
  return CalibrationTable{.model_hash = model.model_hash()};
}

}  // namespace

MemoryBudget ComputeMemoryBudget(const NodeSettings& settings, const Model& model) {
  int64_t total_bytes = settings.memory_budget_bytes;
  if (total_bytes == 0) {
    const int64_t weight_bytes = model.weights.memory.size();
    total_bytes = std::max<int64_t>(ReadMemoryLimitBytes() - weight_bytes, 0) / 2;
  }
  const int64_t engine_reserve_bytes = ComputeEngineReserveBytes(model.config, total_bytes);
  return {.engine_reserve_bytes = engine_reserve_bytes,
          .session_bytes = total_bytes - engine_reserve_bytes};
}

Result<CoreSettings> BuildCoreSettings(const NodeSettings& settings, const NodeAssets& assets,
                                       const wire::NodeState& state,
                                       const MemoryBudget& memory_budget) {
  CoreSettings core;
  core.default_deadline = settings.deadline;
  core.balancing = settings.balancing;
  core.retention_period = std::chrono::round<Duration>(settings.retention_period);
  core.joins_cluster = !settings.seed_addresses.empty();
  core.random_seed = GenerateRandomNumber();
  core.planner.model = assets.model->config.shape;
  core.planner.accuracy_floor = settings.accuracy_floor;
  SEQSPLIT_ASSIGN_OR_RETURN(core.planner.calibration, LoadCalibrationTable(settings, assets));

  MembershipSettings& membership = core.membership;
  membership.node_id = settings.node_id;
  membership.machine_id = settings.machine_id;
  membership.incarnation = GenerateRandomNumber() | 1;
  membership.stores_records = settings.stores_records;
  membership.model_hash = core.planner.model.model_hash;
  membership.url = settings.url;
  SEQSPLIT_ASSIGN_OR_RETURN(membership.key_fingerprint, ComputeKeyFingerprint(assets.private_key));
  membership.known_members = {state.members().begin(), state.members().end()};
  membership.thread_count = settings.thread_count;
  membership.memory_budget_bytes = memory_budget.session_bytes;

  SEQSPLIT_ASSIGN_OR_RETURN(
      const ComputeRates rates,
      MeasureComputeRates(*assets.model, Planner(core.planner), settings.thread_count));
  membership.operations_per_second = rates.operations_per_second;
  membership.memory_bytes_per_second = rates.memory_bytes_per_second;
  spdlog::info("{} threads prefill at {:.2f} TOP/s and read {:.0f} GB/s; memory budget {} MB",
               settings.thread_count, rates.operations_per_second / 1e12,
               rates.memory_bytes_per_second / 1e9, membership.memory_budget_bytes >> 20);
  return core;
}

}  // namespace seqsplit
