#include "node/model_updater.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "node/administration.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// A peer that is silent for this long during its turn is taken to be off, not loading.
constexpr std::chrono::minutes kRestartTimeout(3);

}  // namespace

void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model) {
  state_file.UpdateState([&](wire::NodeState& state) {
    *state.mutable_model() = model.identity;
    state.set_model_location(model.location);
    state.set_configured_model(settings.model);
    if (state.model_trial().failure().empty()) state.clear_model_trial();
  });
}

void SaveModelFailure(StateFile& state_file, const std::string& change_id, const Error& error) {
  spdlog::error("this node keeps its model, because the change failed: {}", error.message);
  state_file.UpdateState([&](wire::NodeState& state) {
    state.mutable_model_trial()->mutable_identity()->set_change_id(change_id);
    state.mutable_model_trial()->set_failure(ReplaceInvalidUtf8(error.message));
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

void ModelUpdater::RequestChange(const wire::ModelChange& change,
                                 const MemoryLimits& memory_limits) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(change_, change).change_id() == change.change_id()) return;
  memory_limits_ = memory_limits;
  std::exchange(change_stop_, {}).request_stop();
  has_change_.notify_one();
}

wire::ModelOffer ModelUpdater::DescribeModel() const {
  const std::lock_guard lock(mutex_);
  wire::ModelOffer offer;
  *offer.mutable_identity() = loaded_.identity;
  offer.set_is_confirmed(is_confirmed_);
  const wire::ModelTrial trial = state_file_.GetState().model_trial();
  if (!trial.failure().empty()) offer.set_failed_change_id(trial.identity().change_id());
  return offer;
}

nlohmann::json ModelUpdater::DescribeChange() const {
  const std::lock_guard lock(mutex_);
  if (!change_.failure().empty()) {
    return {{"model", change_.failed_name()}, {"state", "failed"}, {"error", change_.failure()}};
  }
  if (change_.change_id().empty()) return nullptr;
  if (const std::string failure = FindFailure(change_.change_id()); !failure.empty()) {
    return {{"model", change_.name()}, {"state", "failed"}, {"error", failure}};
  }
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
    if (change_.change_id().empty() || change_.change_id() == loaded_.identity.change_id() ||
        !FindFailure(change_.change_id()).empty()) {
      continue;
    }
    const MemoryLimits memory_limits = memory_limits_;
    const wire::ModelChange change = change_;
    std::stop_source change_stop = change_stop_;
    lock.unlock();
    const std::stop_callback forward_stop(stop, [&] { change_stop.request_stop(); });
    const Result<LocatedModel> model =
        PrepareChange(change, memory_limits, change_stop.get_token());
    if (!change_stop.stop_requested()) {
      if (model) {
        wire::ModelTrial trial;
        *trial.mutable_identity() = model->identity;
        trial.set_location(model->location);
        state_file_.UpdateState(
            [&](wire::NodeState& state) { *state.mutable_model_trial() = trial; });
        return callbacks_.on_new_model();
      }
      SaveModelFailure(state_file_, change.change_id(), model.error());
    }
    lock.lock();
  }
}

std::string ModelUpdater::FindFailure(const std::string& change_id) const {
  const wire::ModelTrial trial = state_file_.GetState().model_trial();
  return trial.identity().change_id() == change_id ? trial.failure() : "";
}

std::optional<ChangeRegistryCall> ModelUpdater::BuildWithdrawal() const {
  const std::lock_guard lock(mutex_);
  if (change_.source_node() != settings_.node_id) return std::nullopt;
  wire::ModelChange current;
  current.set_failure(FindFailure(change_.change_id()));
  if (current.failure().empty()) return std::nullopt;
  current.set_change_id(loaded_.identity.change_id());
  current.set_name(loaded_.identity.name());
  current.set_weight_bit_count(loaded_.identity.weight_bit_count());
  current.set_failed_name(change_.name());
  return ChangeRegistryCall{.build_change = [current, failed_value = change_.SerializeAsString()](
                                                const RegistryReader& read_registry) {
    const std::string key(kModelChangeKey);
    RegistryChange change{.is_ordered = true};
    // A later change stays in force.
    if (read_registry(key) == RegistryEntries{{key, failed_value}}) {
      change.writes.push_back({key, current.SerializeAsString()});
    }
    return change;
  }};
}

// The order is the source, and then the node IDs. So one node at a time is out of service.
void ModelUpdater::WaitForTurn(const wire::ModelChange& change, const MemoryLimits& peers,
                               const std::stop_token& stop) {
  using std::chrono::steady_clock;
  std::map<NodeId, steady_clock::time_point> last_reply_times;
  for (const auto& [node, limit_bytes] : peers) {
    if (node < settings_.node_id || node == change.source_node())
      last_reply_times[node] = steady_clock::now();
  }
  while (!last_reply_times.empty() && !stop.stop_requested()) {
    for (const PeerClient::Reply& reply : CollectModelOffers(client_, stop)) {
      const wire::ModelOffer& offer = reply.message.model_offer();
      if (!last_reply_times.contains(reply.sender) || !offer.can_commit()) continue;
      last_reply_times[reply.sender] = steady_clock::now();
      if (offer.identity().change_id() == change.change_id() ||
          offer.failed_change_id() == change.change_id()) {
        last_reply_times.erase(reply.sender);
      }
    }
    std::erase_if(last_reply_times, [](const auto& entry) {
      return steady_clock::now() - entry.second > kRestartTimeout;
    });
  }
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
                                                 const MemoryLimits& memory_limits,
                                                 const std::stop_token& stop) {
  spdlog::info("preparing the change to the model {}", change.name());
  const LoadOptions options = BuildLoadOptions(settings_, change.weight_bit_count());
  if (change.source_node() != settings_.node_id) {
    SEQSPLIT_ASSIGN_OR_RETURN(LocatedModel copy,
                              CopyModelFromPeers(client_, settings_, change.change_id(), stop));
    SEQSPLIT_RETURN_IF_ERROR(
        CheckModelFiles(copy.location, options, {*memory_limits.find(settings_.node_id)}));
    WaitForTurn(change, memory_limits, stop);
    return copy;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape,
                            CheckModelFiles(change.name(), options, memory_limits));
  LocatedModel located{.location = change.name()};
  located.identity.set_name(change.name());
  located.identity.set_weight_bit_count(change.weight_bit_count());
  located.identity.set_model_hash(shape.model_hash);
  located.identity.set_change_id(change.change_id());
  return located;
}

}  // namespace seqsplit
