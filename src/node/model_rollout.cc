#include "node/model_rollout.h"

#include <algorithm>
#include <ranges>

#include "node/administration.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

// A node that has just started has not yet heard from all running peers.
constexpr std::chrono::seconds kMinAgreementTime(3);

}  // namespace

bool IsModelReplaced(const wire::ModelIdentity& loaded, const RegistryReader& read_registry) {
  const wire::ModelChange confirmed = ReadModelChange(read_registry, kConfirmedModelKey);
  return !confirmed.change_id().empty() && loaded.model_hash() != confirmed.model_hash() &&
         loaded.model_hash() != ReadModelChange(read_registry, kAcceptedModelKey).model_hash() &&
         loaded.change_id() != ReadModelChange(read_registry, kModelChangeKey).change_id();
}

void ModelRollout::UpdateRegistry() {
  const RegistryReader read_registry = std::bind_front(&NodeCore::ListRegistryEntries, &core_);
  const wire::ModelChange accepted = ReadModelChange(read_registry, kAcceptedModelKey);
  const auto has_other_model = [](const NodeView& node) {
    return node.is_reachable && !node.can_compute;
  };
  if (IsConfirmed() || accepted.model_hash() != model_hash_ || !core_.CanCommit() ||
      std::ranges::any_of(core_.GetMembership().GetView().nodes | std::views::values,
                          has_other_model)) {
    return agreement_start_time_.reset();
  }
  if (!agreement_start_time_) agreement_start_time_ = steady_clock::now();
  if (is_writing_ || steady_clock::now() - *agreement_start_time_ < kMinAgreementTime) return;
  is_writing_ = true;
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
