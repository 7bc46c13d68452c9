#include "node/models/model_rollout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "node/administration.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

// A node that has just started has not yet heard from all running peers.
constexpr std::chrono::seconds kMinAgreementTime(3);

}  // namespace

uint64_t HashSamplingDefaults(const Tokenizer& tokenizer) {
  const auto& [temperature, top_p, top_k, min_p, penalty] = tokenizer.GetSamplingDefaults();
  const std::string text = fmt::format("{} {} {} {} {}", temperature, top_p, top_k, min_p, penalty);
  return XXH3_64bits(text.data(), text.size());
}

std::vector<std::string> ListUnconfirmedChanges(const RegistryReader& read_registry) {
  const wire::ModelChange accepted = ReadModelChange(read_registry, kAcceptedModelKey);
  if (ReadModelChange(read_registry, kConfirmedModelKey).change_id() == accepted.change_id())
    return {};
  std::vector<std::string> ids(accepted.unconfirmed_change_ids().begin(),
                               accepted.unconfirmed_change_ids().end());
  ids.push_back(accepted.change_id());
  return ids;
}

bool IsModelReplaced(const wire::ModelIdentity& loaded, uint64_t sampling_defaults_hash,
                     const RegistryReader& read_registry) {
  const wire::ModelChange confirmed = ReadModelChange(read_registry, kConfirmedModelKey);
  if (confirmed.change_id().empty() ||
      (loaded.model_hash() == confirmed.model_hash() &&
       sampling_defaults_hash == confirmed.sampling_defaults_hash())) {
    return false;
  }
  std::vector<std::string> current_ids = ListUnconfirmedChanges(read_registry);
  current_ids.push_back(confirmed.change_id());
  current_ids.push_back(ReadModelChange(read_registry, kModelChangeKey).change_id());
  return std::ranges::count(current_ids, loaded.change_id()) == 0;
}

void ModelRollout::UpdateRegistry(const wire::ModelIdentity& loaded) {
  const RegistryReader read_registry = std::bind_front(&NodeCore::ListRegistryEntries, &core_);
  wire::ModelChange accepted = ReadModelChange(read_registry, kAcceptedModelKey);
  const ClusterView& view = core_.GetMembership().GetView();
  const uint64_t sampling_defaults_hash = view.nodes.at(view.self).sampling_defaults_hash;
  const auto has_other_model = [&](const NodeView& node) {
    return node.is_reachable &&
           (!node.can_compute || node.sampling_defaults_hash != sampling_defaults_hash);
  };
  if (IsConfirmed() || accepted.change_id() != loaded.change_id() ||
      accepted.model_hash() != loaded.model_hash() || !core_.CanCommit() ||
      std::ranges::any_of(view.nodes | std::views::values, has_other_model)) {
    return agreement_start_time_.reset();
  }
  if (!agreement_start_time_) agreement_start_time_ = steady_clock::now();
  if (is_writing_ || steady_clock::now() - *agreement_start_time_ < kMinAgreementTime) return;
  is_writing_ = true;
  accepted.clear_unconfirmed_change_ids();
  accepted.set_sampling_defaults_hash(sampling_defaults_hash);
  const auto build_change = [accepted](const RegistryReader& read_latest) {
    RegistryChange change{.is_ordered = true};
    if (ReadModelChange(read_latest, kAcceptedModelKey).change_id() == accepted.change_id())
      change.writes.push_back({std::string(kConfirmedModelKey), accepted.SerializeAsString()});
    return change;
  };
  service_.StartCall(ChangeRegistryCall{.build_change = build_change},
                     [this](const ClientEvent&) { is_writing_ = false; });
}

bool ModelRollout::IsConfirmed() const {
  const RegistryReader read_registry = std::bind_front(&NodeCore::ListRegistryEntries, &core_);
  return ReadModelChange(read_registry, kConfirmedModelKey).change_id() ==
         ReadModelChange(read_registry, kAcceptedModelKey).change_id();
}

}  // namespace seqsplit
