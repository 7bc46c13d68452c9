#include "node/model_updater.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "tokenizer/utf8.h"

namespace seqsplit {

void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model) {
  state_file.UpdateState([&](wire::NodeState& state) {
    *state.mutable_model() = model.identity;
    state.set_model_location(model.location);
    state.set_configured_model(settings.model);
  });
}

ModelUpdater::ModelUpdater(PeerClient& client, const NodeSettings& settings, StateFile& state_file,
                           LocatedModel loaded, bool is_confirmed, Callbacks callbacks)
    : client_(client),
      settings_(settings),
      state_file_(state_file),
      callbacks_(std::move(callbacks)),
      loaded_(std::move(loaded)),
      is_confirmed_(is_confirmed),
      thread_([this](const std::stop_token& stop) { RunUpdates(stop); }) {}

void ModelUpdater::RequestChange(const wire::ModelChange& change) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(change_, change).change_id() == change.change_id()) return;
  std::exchange(change_stop_, {}).request_stop();
  has_change_.notify_one();
}

wire::ModelOffer ModelUpdater::DescribeModel() const {
  const std::lock_guard lock(mutex_);
  wire::ModelOffer offer;
  *offer.mutable_identity() = loaded_.identity;
  offer.set_is_confirmed(is_confirmed_);
  return offer;
}

nlohmann::json ModelUpdater::DescribeChange() const {
  const std::lock_guard lock(mutex_);
  if (!change_.failure().empty()) {
    return {{"model", change_.failed_name()}, {"state", "failed"}, {"error", change_.failure()}};
  }
  if (change_.change_id().empty()) return nullptr;
  const bool is_completed = change_.change_id() == loaded_.identity.change_id();
  return {{"model", change_.name()}, {"state", is_completed ? "completed" : "preparing"}};
}

void ModelUpdater::RunUpdates(const std::stop_token& stop) {
  const Status confirmation = ConfirmModel(stop);
  callbacks_.on_confirmation(confirmation);
  if (!confirmation) return;
  std::string attempted_change_id;
  std::unique_lock lock(mutex_);
  while (has_change_.wait(lock, stop, [&] { return change_.change_id() != attempted_change_id; }) &&
         !stop.stop_requested()) {
    attempted_change_id = change_.change_id();
    if (change_.change_id().empty() || change_.change_id() == loaded_.identity.change_id())
      continue;
    const wire::ModelChange change = change_;
    std::stop_source change_stop = change_stop_;
    lock.unlock();
    const std::stop_callback forward_stop(stop, [&] { change_stop.request_stop(); });
    const Result<LocatedModel> model = PrepareChange(change, change_stop.get_token());
    if (!change_stop.stop_requested()) {
      if (model) {
        SaveModelChoice(state_file_, settings_, *model);
        return callbacks_.on_new_model();
      }
      spdlog::error("this node keeps its model, because the change to {} failed: {}", change.name(),
                    model.error().message);
      if (change.source_node() == settings_.node_id) WithdrawChange(change, model.error());
    }
    lock.lock();
  }
}

void ModelUpdater::WithdrawChange(const wire::ModelChange& change, const Error& error) const {
  wire::ModelChange current;
  current.set_change_id(loaded_.identity.change_id());
  current.set_name(loaded_.identity.name());
  current.set_weight_bit_count(loaded_.identity.weight_bit_count());
  current.set_failed_name(change.name());
  current.set_failure(ReplaceInvalidUtf8(error.message));
  callbacks_.on_withdrawal(current);
}

Status ModelUpdater::ConfirmModel(const std::stop_token& stop) {
  const wire::ModelOffer own = DescribeModel();
  const auto is_match = [&](const PeerClient::Reply& reply) {
    return reply.message.model_offer().identity().model_hash() == own.identity().model_hash();
  };
  while (!own.is_confirmed() && !stop.stop_requested()) {
    const std::vector<PeerClient::Reply> replies = CollectModelOffers(client_, stop);
    if (const auto match = std::ranges::find_if(replies, is_match); match != replies.end()) {
      LocatedModel confirmed{own.identity(), loaded_.location};
      confirmed.identity.set_change_id(match->message.model_offer().identity().change_id());
      SaveModelChoice(state_file_, settings_, confirmed);
      const std::lock_guard lock(mutex_);
      loaded_ = std::move(confirmed);
      is_confirmed_ = true;
      return {};
    }
    if (replies.empty()) continue;
    const wire::ModelIdentity& other = replies.front().message.model_offer().identity();
    return MakeError(
        ErrorCode::kConflict,
        "the model {} has the hash {}, but node {} runs {} with the hash {}. Leave out --model to "
        "copy the cluster's model, or change it on all nodes with `seqsplit set-model`",
        own.identity().name(), own.identity().model_hash(), replies.front().sender, other.name(),
        other.model_hash());
  }
  return {};
}

Result<LocatedModel> ModelUpdater::PrepareChange(const wire::ModelChange& change,
                                                 const std::stop_token& stop) {
  spdlog::info("preparing the change to the model {}", change.name());
  if (change.source_node() != settings_.node_id) {
    return CopyModelFromPeers(client_, settings_, change.change_id(), stop);
  }
  // Only a complete load shows that the cluster can restart with this model.
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::shared_ptr<const Model> model,
      LoadModel(change.name(), BuildLoadOptions(settings_, change.weight_bit_count())));
  LocatedModel located{.location = change.name()};
  located.identity.set_name(change.name());
  located.identity.set_weight_bit_count(change.weight_bit_count());
  located.identity.set_model_hash(model->config.shape.model_hash);
  located.identity.set_change_id(change.change_id());
  return located;
}

}  // namespace seqsplit
