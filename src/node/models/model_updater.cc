#include "node/models/model_updater.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "node/administration.h"
#include "node/models/model_copies.h"
#include "node/models/model_rollout.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// A peer that is silent for this long during its turn is taken to be off, not loading.
constexpr std::chrono::minutes kRestartTimeout(3);

// Returns a call that writes `value` at `key`, unless `change` has been replaced or accepted.
ChangeRegistryCall BuildConditionalWrite(const wire::ModelChange& change, std::string_view key,
                                         const wire::ModelChange& value) {
  return {.build_change = [=](const RegistryReader& read_registry) {
    RegistryChange registry_change{.is_ordered = true};
    if (ReadModelChange(read_registry, kModelChangeKey).change_id() == change.change_id() &&
        ReadModelChange(read_registry, kAcceptedModelKey).change_id() != change.change_id()) {
      wire::ModelChange written = value;
      if (key == kAcceptedModelKey) {
        const std::vector<std::string> ids = ListUnconfirmedChanges(read_registry);
        written.mutable_unconfirmed_change_ids()->Assign(ids.begin(), ids.end());
      }
      registry_change.writes.push_back({std::string(key), written.SerializeAsString()});
    }
    return registry_change;
  }};
}

// Returns a call that writes `change` as the latest and the accepted one, unless there is a latest.
ChangeRegistryCall BuildMissingChangeWrite(const wire::ModelChange& change) {
  return {.build_change = [=](const RegistryReader& read_registry) {
    RegistryChange registry_change{.is_ordered = true};
    if (ReadModelChange(read_registry, kModelChangeKey).name().empty()) {
      for (const std::string_view key : {kAcceptedModelKey, kModelChangeKey})
        registry_change.writes.push_back({std::string(key), change.SerializeAsString()});
    }
    return registry_change;
  }};
}

}  // namespace

void SetModelChoice(wire::NodeState& state, const NodeSettings& settings,
                    const LocatedModel& model) {
  *state.mutable_model() = model.identity;
  state.set_model_location(model.location);
  state.set_configured_model(settings.model);
  if (state.model_trial().failure().empty()) state.clear_model_trial();
}

void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model) {
  state_file.UpdateState([&](wire::NodeState& state) { SetModelChoice(state, settings, model); });
  state_file.FlushState();
}

void SaveModelFailure(StateFile& state_file, wire::ModelTrial trial, const Error& error) {
  spdlog::error("this node keeps its model, because the change failed: {}", error.message);
  trial.set_failure(ReplaceInvalidUtf8(error.message));
  state_file.UpdateState([&](wire::NodeState& state) { *state.mutable_model_trial() = trial; });
  state_file.FlushState();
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
                                 const wire::ModelChange& accepted_change,
                                 const MemoryLimits& memory_limits) {
  const std::lock_guard lock(mutex_);
  const auto describe_work = [this] {
    return std::tuple(change_.change_id(), change_.name(), IsFirstAttempt());
  };
  const auto previous_work = describe_work();
  change_ = change;
  accepted_change_ = accepted_change;
  if (describe_work() == previous_work) return;
  pending_attempt_ = {change, IsAccepted() ? accepted_change.model_hash() : "", IsFirstAttempt(),
                      memory_limits};
  std::exchange(change_stop_, {}).request_stop();
  has_change_.notify_one();
}

wire::ModelOffer ModelUpdater::DescribeModel() const {
  const std::lock_guard lock(mutex_);
  wire::ModelOffer offer;
  *offer.mutable_identity() = loaded_.identity;
  offer.set_is_confirmed(is_confirmed_);
  if (!FindFailure().empty()) offer.set_failed_change_id(change_.change_id());
  return offer;
}

nlohmann::json ModelUpdater::DescribeChange() const {
  const std::lock_guard lock(mutex_);
  if (!change_.failure().empty()) {
    return {{"model", change_.failed_name()}, {"state", "failed"}, {"error", change_.failure()}};
  }
  if (change_.change_id().empty()) return nullptr;
  if (const std::string failure = FindFailure(); !failure.empty()) {
    return {{"model", change_.name()}, {"state", "failed"}, {"error", failure}};
  }
  const bool is_completed = IsAccepted() && IsLoaded();
  return {{"model", change_.name()}, {"state", is_completed ? "completed" : "preparing"}};
}

void ModelUpdater::RunUpdates(const std::stop_token& stop) {
  const Status confirmation = ConfirmModel(stop);
  callbacks_.on_confirmation(confirmation);
  if (!confirmation) return;
  std::unique_lock lock(mutex_);
  while (has_change_.wait(lock, stop, [&] { return pending_attempt_.has_value(); }) &&
         !stop.stop_requested()) {
    const Attempt attempt = *std::exchange(pending_attempt_, std::nullopt);
    const bool is_needed = !IsLoaded() && FindFailure().empty();
    std::stop_source change_stop = change_stop_;
    lock.unlock();
    if (is_needed) {
      const std::stop_callback forward_stop(stop, [&] { change_stop.request_stop(); });
      if (FollowChange(attempt, change_stop.get_token())) return callbacks_.on_new_model();
    }
    // A copy that a stop interrupted is continued after the next start.
    if (!change_stop.stop_requested()) {
      DeleteUnusedModelCopies(settings_, std::array{loaded_.location, settings_.model});
    }
    lock.lock();
  }
}

// Succeeds once the state file has the ModelTrial.
Status ModelUpdater::FollowChange(const Attempt& attempt, const std::stop_token& stop) {
  const Result<LocatedModel> model = PrepareChange(attempt, stop);
  if (stop.stop_requested()) return MakeError(ErrorCode::kCancelled, "the change was stopped");
  wire::ModelTrial trial;
  trial.mutable_identity()->set_change_id(attempt.change.change_id());
  trial.set_is_first_attempt(attempt.is_first_attempt);
  Status status;
  if (model) {
    *trial.mutable_identity() = model->identity;
    trial.set_location(model->location);
    status = state_file_.CommitState(
        [&](wire::NodeState& state) { *state.mutable_model_trial() = trial; });
  } else {
    status = std::unexpected(model.error());
  }
  if (!status) SaveModelFailure(state_file_, trial, status.error());
  return status;
}

bool ModelUpdater::IsAccepted() const {
  return !change_.change_id().empty() && accepted_change_.change_id() == change_.change_id();
}

bool ModelUpdater::IsLoaded() const {
  return loaded_.identity.change_id() == change_.change_id() &&
         (!IsAccepted() || loaded_.identity.model_hash() == accepted_change_.model_hash());
}

bool ModelUpdater::IsFirstAttempt() const {
  return change_.source_node() == settings_.node_id && change_.failure().empty() && !IsAccepted();
}

std::string ModelUpdater::FindFailure() const {
  const wire::ModelTrial trial = state_file_.GetState().model_trial();
  const bool applies = trial.identity().change_id() == change_.change_id() &&
                       !(trial.is_first_attempt() && IsAccepted());
  return applies ? trial.failure() : "";
}

std::optional<ChangeRegistryCall> ModelUpdater::BuildOutcomeReport() const {
  const std::lock_guard lock(mutex_);
  if (IsAccepted()) return std::nullopt;
  wire::ModelChange own;
  own.set_change_id(loaded_.identity.change_id());
  own.set_name(loaded_.identity.name());
  own.set_weight_bit_count(loaded_.identity.weight_bit_count());
  if (change_.change_id().empty()) {
    // The withdrawal of a first change has a name but no ID, and this node follows it.
    if (own.change_id().empty() || !change_.name().empty()) return std::nullopt;
    own.set_source_node(settings_.node_id);
    own.set_model_hash(loaded_.identity.model_hash());
    return BuildMissingChangeWrite(own);
  }
  if (own.change_id() == change_.change_id()) {
    own.set_source_node(change_.source_node());
    own.set_model_hash(loaded_.identity.model_hash());
    return BuildConditionalWrite(change_, kAcceptedModelKey, own);
  }
  if (!IsFirstAttempt() || FindFailure().empty()) return std::nullopt;
  wire::ModelChange withdrawal = accepted_change_.change_id().empty() ? own : accepted_change_;
  withdrawal.set_failed_name(change_.name());
  withdrawal.set_failure(FindFailure());
  return BuildConditionalWrite(change_, kModelChangeKey, withdrawal);
}

// The order is the source, and then the node IDs. So one node at a time is out of service.
void ModelUpdater::WaitForTurn(const wire::ModelChange& change, const MemoryLimits& peers,
                               const std::stop_token& stop) {
  using std::chrono::steady_clock;
  if (change.source_node() == settings_.node_id) return;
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

Result<LocatedModel> ModelUpdater::PrepareChange(const Attempt& attempt,
                                                 const std::stop_token& stop) {
  const wire::ModelChange& change = attempt.change;
  spdlog::info("preparing the change to the model {}", change.name());
  LoadOptions options = BuildLoadOptions(settings_, change.weight_bit_count());
  options.stop = stop;
  const MemoryLimits own_limit = {*attempt.memory_limits.find(settings_.node_id)};
  // A source that repeats an accepted change, as after a restore, can lack the files by now.
  if (change.source_node() == settings_.node_id) {
    const Result<ModelShape> shape = CheckModelFiles(
        change.name(), options, attempt.is_first_attempt ? attempt.memory_limits : own_limit);
    if (attempt.is_first_attempt && !shape) return std::unexpected(shape.error());
    if (attempt.is_first_attempt || (shape && shape->model_hash == attempt.accepted_model_hash)) {
      LocatedModel located{.location = change.name()};
      located.identity.set_name(change.name());
      located.identity.set_weight_bit_count(change.weight_bit_count());
      located.identity.set_model_hash(shape->model_hash);
      located.identity.set_change_id(change.change_id());
      return located;
    }
  }
  SEQSPLIT_ASSIGN_OR_RETURN(LocatedModel copy,
                            CopyModelFromPeers(client_, settings_, change.change_id(), stop));
  SEQSPLIT_RETURN_IF_ERROR(CheckModelFiles(copy.location, options, own_limit));
  WaitForTurn(change, attempt.memory_limits, stop);
  return copy;
}

}  // namespace seqsplit
