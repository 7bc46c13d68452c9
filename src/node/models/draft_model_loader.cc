#include "node/models/draft_model_loader.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/crypto.h"
#include "model/draft_model.h"
#include "node/models/auxiliary_model.h"
#include "node/models/model_copier.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::minutes kRetryInterval(1);
// The draft model may take the budget divided by this.
constexpr int kBudgetDivisor = 3;
// A load must leave the budget divided by this free, so that the next prefill does not undo it.
constexpr int kHeadroomDivisor = 6;
constexpr std::chrono::seconds kReloadDelay(10);
// The tokenizer, and the expander's cached prefix and buffers.
constexpr int64_t kRuntimeBytes = int64_t{64} << 20;

}  // namespace

Result<DraftModelLoader::LocatedFiles> DraftModelLoader::LocateFiles(const std::string& name,
                                                                     const std::stop_token& stop) {
  LocatedFiles located;
  const auto open_model = [&](const std::string& location, bool allows_download = false) -> Status {
    LoadOptions options = BuildLoadOptions(settings_, kDraftWeightBitCount);
    options.allows_download = allows_download;
    options.stop = stop;
    SEQSPLIT_ASSIGN_OR_RETURN(located.files, ListModelFiles(location, options));
    SEQSPLIT_ASSIGN_OR_RETURN(const int64_t weight_bytes, CountWeightBytes(location, options));
    located.memory_bytes = weight_bytes + kRuntimeBytes;
    located.location = location;
    return {};
  };
  const auto download_model = [&] { return open_model(name, /*allows_download=*/true); };
  constexpr size_t kNameHashByteCount = 8;
  const std::filesystem::path directory =
      settings_.data_directory / "draft-model" /
      EncodeHex(ComputeSha256(name).substr(0, kNameHashByteCount));
  const auto copy_from_peers = [&] {
    return CopyDraftModelFromPeers(client_, name, directory, stop);
  };
  SEQSPLIT_RETURN_IF_ERROR(
      settings_.draft_model.empty()
          ? OpenAuxiliaryModel({name, directory, open_model, copy_from_peers, download_model})
          : download_model());
  if (located.memory_bytes > budget_bytes_ / kBudgetDivisor) {
    spdlog::warn(
        "the draft model is not loaded: it needs {} MB, which is over 1/{} of the memory budget of "
        "{} MB",
        located.memory_bytes >> 20, kBudgetDivisor, budget_bytes_ >> 20);
  }
  return located;
}

template <typename Value>
bool DraftModelLoader::CollectResult(std::future<Result<Value>>& pending, Value& value) {
  if (!pending.valid()) return true;
  if (pending.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  Result<Value> result = pending.get();
  if (result) {
    value = *std::move(result);
    return true;
  }
  const std::string& message = result.error().message;
  if (attempt_.previous_failure.empty())
    spdlog::warn("the draft model is not available: {}", message);
  attempt_ = {.name = attempt_.name,
              .previous_failure = message,
              .start_time = steady_clock::now() + kRetryInterval};
  return true;
}

bool DraftModelLoader::FitsBudget() const {
  return attempt_.located.memory_bytes <= budget_bytes_ / kBudgetDivisor;
}

void DraftModelLoader::UnloadIfAbove(int64_t free_bytes,
                                     const std::function<void()>& release_references) {
  if (!attempt_.expander || attempt_.reserved_bytes <= free_bytes) return;
  spdlog::info("the draft model is unloaded: sessions need its {} MB of the memory budget",
               attempt_.reserved_bytes >> 20);
  UnloadModel(release_references);
  attempt_.awaits_memory = true;
  attempt_.previous_failure.clear();
}

void DraftModelLoader::UnloadIfCorrupt(bool has_drafting_error,
                                       const std::function<void()>& release_references) {
  if (!attempt_.expander || (!has_drafting_error && !attempt_.expander->HasMemoryError())) return;
  attempt_.previous_failure = "memory error: a checksum of the draft model is wrong";
  spdlog::error(
      "{}. This node loads the draft model again. If this recurs, test this machine's memory",
      attempt_.previous_failure);
  UnloadModel(release_references);
}

void DraftModelLoader::UnloadModel(const std::function<void()>& release_references) {
  release_references();
  // Unmapping the weights takes tens of milliseconds.
  pending_unload_ = std::async(
      std::launch::async,
      [expander = std::exchange(attempt_.expander, nullptr)]() mutable { expander = nullptr; });
  attempt_.reserved_bytes = 0;
  attempt_.start_time = steady_clock::now() + kReloadDelay;
}

void DraftModelLoader::UpdateModel(const std::string& name_in_table, int64_t free_bytes) {
  const std::string name = SelectDraftModelName(settings_.draft_model, name_in_table);
  if (name != attempt_.name) attempt_.stop_source.request_stop();
  if (!CollectResult(attempt_.pending_files, attempt_.located) ||
      !CollectResult(attempt_.pending_model, attempt_.expander)) {
    return;
  }
  if (attempt_.stop_source.stop_requested()) attempt_ = {.name = name};
  if (name.empty() || attempt_.expander || steady_clock::now() < attempt_.start_time) return;
  if (attempt_.located.location.empty()) {
    attempt_.pending_files = std::async(std::launch::async, &DraftModelLoader::LocateFiles, this,
                                        name, attempt_.stop_source.get_token());
  } else if (FitsBudget()) {
    attempt_.awaits_memory =
        attempt_.located.memory_bytes + budget_bytes_ / kHeadroomDivisor > free_bytes;
    if (attempt_.awaits_memory) return;
    attempt_.reserved_bytes = attempt_.located.memory_bytes;
    spdlog::info("the draft model {} takes {} MB of the memory budget", name,
                 attempt_.reserved_bytes >> 20);
    LoadOptions options = BuildLoadOptions(settings_, kDraftWeightBitCount);
    options.allows_download = false;
    attempt_.pending_model =
        std::async(std::launch::async, RequestExpander::Load, attempt_.located.location, options);
  }
}

nlohmann::json DraftModelLoader::DescribeModel() const {
  if (attempt_.name.empty()) return nullptr;
  const bool has_failed = !attempt_.expander && FitsBudget() && !attempt_.previous_failure.empty();
  nlohmann::json fields = {{"name", attempt_.name},
                           {"state", attempt_.expander        ? "loaded"
                                     : has_failed             ? "failed"
                                     : attempt_.awaits_memory ? "unloaded"
                                     : FitsBudget()           ? "loading"
                                                              : "insufficient_memory"},
                           {"memory_bytes", attempt_.located.memory_bytes}};
  if (has_failed) fields["failure"] = attempt_.previous_failure;
  return fields;
}

}  // namespace seqsplit
