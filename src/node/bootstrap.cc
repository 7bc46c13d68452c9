#include "node/bootstrap.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/file.h"
#include "base/posix_file.h"
#include "model/hub_download.h"
#include "net/certificate.h"
#include "node/https_certificate.h"
#include "node/models/model_check.h"
#include "node/models/model_copies.h"
#include "node/models/model_updater.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kSeedTimeout(15);
constexpr std::chrono::seconds kRejectionGracePeriod(3);
constexpr std::chrono::milliseconds kSeedQueryPeriod(100);
constexpr const char* kNodeKeyFileName = "node.key";

Result<std::string> LoadNodeKey(const NodeSettings& settings) {
  return LoadOrGeneratePrivateKey(settings.data_directory / kNodeKeyFileName);
}

bool HasPeers(const NodeSettings& settings, const wire::NodeState& state) {
  return !settings.seed_addresses.empty() || state.members_size() > 1;
}

wire::PeerMessage BuildMemberListRequest() {
  wire::PeerMessage request;
  request.set_member_list_request(true);
  return request;
}

// Runs `request` with a network that serves no core, so the peers do not count this node yet.
Status RunWithPeers(const NodeSettings& settings, const wire::NodeState& state,
                    const std::string& private_key,
                    const std::function<Status(PeerClient&)>& request) {
  boost::asio::io_context event_loop(1);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<PeerNetwork> network,
                            PeerNetwork::Start(event_loop, settings, private_key, state));
  PeerClient client(event_loop, *network);
  // The CA's key and the model can be on any member, not only on a seed.
  network->SubscribeToEvents([&](const NodeId& peer, PeerEvent event) {
    if (event == PeerEvent::kConnected) client.SendRequest(peer, BuildMemberListRequest());
  });
  network->SubscribeToMessages(
      [&](const NodeId&, const wire::PeerMessage& message, const SharedBytes&) {
        for (const wire::Member& member : message.member_list().members()) {
          network->GetTransport().AddPeer(member.node_id(), member.peer_address());
        }
      });
  const std::jthread thread([&] { event_loop.run(); });
  Status status = request(client);
  event_loop.stop();
  return status;
}

Status PrepareCertificate(const NodeSettings& settings, const wire::NodeState& state,
                          const std::string& private_key) {
  // A node with a full disk has to start. CertificateExchange repeats this, and logs the error.
  std::ignore = ReconcileAuthorityKeys(CertificateFiles(settings.data_directory));
  if (!IsCertificateDue(settings) && CheckUrlIsPermitted(settings)) return {};
  if (!HasPeers(settings, state) &&
      !ReadFile(CertificateFiles(settings.data_directory).authority_key)) {
    SEQSPLIT_RETURN_IF_ERROR(CreateAuthority(settings));
  }
  Status status = IssueOwnCertificate(settings);
  if (status || status.error().code != ErrorCode::kNotFound) return status;
  return RunWithPeers(settings, state, private_key,
                      [&](PeerClient& client) { return RequestCertificate(client, settings); });
}

// Fails unless the model at `chosen.location` still has the hash of `chosen.identity`.
Status LoadChosenModel(const NodeSettings& settings, const LocatedModel& chosen,
                       NodeAssets& assets) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      auto model,
      LoadModel(chosen.location, BuildLoadOptions(settings, chosen.identity.weight_bit_count())));
  if (model->config.shape.model_hash != chosen.identity.model_hash()) {
    return MakeError(ErrorCode::kDataCorrupt, "{} has the model hash {}, but {} was expected",
                     chosen.location, model->config.shape.model_hash, chosen.identity.model_hash());
  }
  assets.model = std::move(model);
  assets.located_model = chosen;
  assets.is_model_confirmed = true;
  return {};
}

// Loads the model of a pending change, and lets it answer. Returns false if there is none, or if it
// fails now or ended the previous process.
bool LoadTrialModel(const NodeSettings& settings, StateFile& state_file, NodeAssets& assets) {
  const wire::ModelTrial trial = state_file.GetState().model_trial();
  if (!trial.has_identity() || !trial.failure().empty()) return false;
  Status status = MakeError(ErrorCode::kInternal,
                            "node {} crashed or was stopped while it loaded {}; check its memory",
                            settings.node_id, trial.identity().name());
  if (!trial.is_started()) {
    status = state_file.CommitState(
        [](wire::NodeState& state) { state.mutable_model_trial()->set_is_started(true); });
    spdlog::info("loading the new model {}", trial.identity().name());
    if (status) status = LoadChosenModel(settings, {trial.identity(), trial.location()}, assets);
    if (status) status = AnswerSampleConversation(*assets.model, settings.thread_count);
    if (status) return true;
  }
  assets.model.reset();
  SaveModelFailure(state_file, trial, status.error());
  return false;
}

Status LoadConfiguredModel(const NodeSettings& settings, StateFile& state_file,
                           NodeAssets& assets) {
  const wire::NodeState state = state_file.GetState();
  const std::string name = settings.model.empty() ? std::string(kDefaultModelName) : settings.model;
  SEQSPLIT_ASSIGN_OR_RETURN(assets.model,
                            LoadModel(name, BuildLoadOptions(settings, settings.weight_bit_count)));
  assets.located_model.location = name;
  wire::ModelIdentity& identity = assets.located_model.identity;
  identity.set_name(name);
  identity.set_weight_bit_count(settings.weight_bit_count);
  identity.set_model_hash(assets.model->config.shape.model_hash);
  const bool is_unchanged = identity.model_hash() == state.model().model_hash();
  if (is_unchanged) identity.set_change_id(state.model().change_id());
  assets.is_model_confirmed = is_unchanged || !HasPeers(settings, state);
  if (assets.is_model_confirmed) SaveModelChoice(state_file, settings, assets.located_model);
  return {};
}

// A copy of release 0.2.0 or earlier has no manifest.
void AddMissingManifest(const NodeSettings& settings, const NodeAssets& assets) {
  const LocatedModel& model = assets.located_model;
  const auto directory = GetModelCopyDirectory(settings, model.identity.model_hash());
  if (model.location != model.identity.name() && model.location.starts_with(directory.string()) &&
      !ReadManifest(directory)) {
    std::ignore = WriteManifest(assets.model->files);  // The next start tries again.
  }
}

// A relative path is resolved only while it exists, and release 0.2.0 stored it unresolved.
bool IsSameConfiguredModel(const std::string& first, const std::string& second) {
  const auto is_resolved = [](const std::string& path, const std::string& relative_path) {
    return !relative_path.empty() && path.ends_with('/' + relative_path);
  };
  return first == second || is_resolved(first, second) || is_resolved(second, first);
}

Status PrepareModel(const NodeSettings& settings, StateFile& state_file, NodeAssets& assets) {
  const wire::NodeState state = state_file.GetState();
  // The cluster's choice outlasts the configured model, until the configuration is edited.
  const bool follows_cluster = state.has_model() &&
                               IsSameConfiguredModel(state.configured_model(), settings.model) &&
                               (settings.model.empty() || !state.model().change_id().empty());
  if (follows_cluster) {
    Status status = LoadChosenModel(settings, {state.model(), state.model_location()}, assets);
    if (status) AddMissingManifest(settings, assets);
    if (status || !HasPeers(settings, state)) return status;
    spdlog::error("the model is copied from the peers again: {}", status.error().message);
  } else if (!settings.model.empty() || !HasPeers(settings, state)) {
    return LoadConfiguredModel(settings, state_file, assets);
  }
  spdlog::info("asking the peers for the cluster's model");
  LocatedModel model;
  SEQSPLIT_RETURN_IF_ERROR(
      RunWithPeers(settings, state, assets.private_key, [&](PeerClient& client) -> Status {
        SEQSPLIT_ASSIGN_OR_RETURN(model, CopyModelFromPeers(client, settings, std::nullopt, {}));
        SaveModelChoice(state_file, settings, model);
        return {};
      }));
  DeleteUnusedModelCopies(settings, std::array{model.location, settings.model});
  return LoadChosenModel(settings, model, assets);
}

// A member's files hold records or the cluster secret.
Status CheckWorkerDirectory(const NodeSettings& settings, const wire::NodeState& state) {
  const auto exists = [&](const char* name) { return PathExists(settings.data_directory / name); };
  if (std::ranges::none_of(std::array{"records.db", "records.db-wal", "records.db-keys", "spans"},
                           exists) &&
      !state.has_member_keys()) {
    return {};
  }
  return MakeError(
      ErrorCode::kConflict,
      "{} has the files of a member, which a worker must not keep. Remove this node "
      "from the cluster, erase the directory and the configuration file, and join again",
      settings.data_directory.string());
}

// Returns the model of a storage node that accepts this worker node.
Result<wire::ModelIdentity> WaitForModelOffer(PeerClient& client, const NodeSettings& settings) {
  const auto deadline = std::chrono::steady_clock::now() + kSeedTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const std::vector<PeerClient::Reply> replies = CollectModelOffers(client, {});
    if (!replies.empty()) return replies.front().message.model_offer().identity();
    // A storage node that has just started can lack the enrolment.
    if (deadline - std::chrono::steady_clock::now() < kSeedTimeout - kRejectionGracePeriod)
      SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
  }
  return MakeError(ErrorCode::kUnavailable, "no storage node answers at {}",
                   fmt::join(settings.seed_addresses, ", "));
}

// A worker node always runs the cluster's model. Its configured model only saves the copy.
Status PrepareWorkerModel(const NodeSettings& settings, StateFile& state_file, NodeAssets& assets) {
  const wire::NodeState state = state_file.GetState();
  SEQSPLIT_RETURN_IF_ERROR(CheckWorkerDirectory(settings, state));
  SEQSPLIT_RETURN_IF_ERROR(
      RunWithPeers(settings, state, assets.private_key, [&](PeerClient& client) -> Status {
        Result<wire::ModelIdentity> identity = WaitForModelOffer(client, settings);
        if (!identity) spdlog::warn("{}", identity.error().message);
        while (!identity && identity.error().code == ErrorCode::kUnavailable)
          identity = WaitForModelOffer(client, settings);
        SEQSPLIT_RETURN_IF_ERROR(identity);
        const bool is_unchanged = identity->model_hash() == state.model().model_hash();
        const std::string& location = is_unchanged ? state.model_location() : settings.model;
        if (!location.empty() && LoadChosenModel(settings, {*identity, location}, assets))
          return {};
        SEQSPLIT_ASSIGN_OR_RETURN(const LocatedModel model,
                                  CopyModelFromPeers(client, settings, std::nullopt, {}));
        return LoadChosenModel(settings, model, assets);
      }));
  SaveModelChoice(state_file, settings, assets.located_model);
  DeleteUnusedModelCopies(settings, std::array{assets.located_model.location, settings.model});
  return {};
}

}  // namespace

Result<NodeAssets> PrepareNodeAssets(const NodeSettings& settings, StateFile& state_file) {
  NodeAssets assets;
  SEQSPLIT_ASSIGN_OR_RETURN(assets.private_key, LoadNodeKey(settings));
  if (settings.IsWorker()) {
    SEQSPLIT_RETURN_IF_ERROR(PrepareWorkerModel(settings, state_file, assets));
    return assets;
  }
  SEQSPLIT_RETURN_IF_ERROR(PrepareCertificate(settings, state_file.GetState(), assets.private_key));
  if (const Status status = CheckUrlIsPermitted(settings); !status) {
    // A member whose address has changed still computes and stores records.
    if (state_file.GetState().members().empty()) return std::unexpected(status.error());
    spdlog::error("{}", status.error().message);
  }
  if (LoadTrialModel(settings, state_file, assets)) return assets;
  SEQSPLIT_RETURN_IF_ERROR(PrepareModel(settings, state_file, assets));
  return assets;
}

Status CommitModelTrial(const NodeSettings& settings, StateFile& state_file) {
  const wire::ModelTrial trial = state_file.GetState().model_trial();
  if (!trial.is_started() || !trial.failure().empty()) return {};
  SEQSPLIT_RETURN_IF_ERROR(state_file.CommitState([&](wire::NodeState& state) {
    SetModelChoice(state, settings, {trial.identity(), trial.location()});
  }));
  DeleteUnusedModelCopies(settings, std::array{trial.location(), settings.model});
  return {};
}

Result<wire::MemberList> QuerySeed(const NodeSettings& settings) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string private_key, LoadNodeKey(settings));
  wire::MemberList member_list;
  SEQSPLIT_RETURN_IF_ERROR(
      RunWithPeers(settings, {}, private_key, [&](PeerClient& client) -> Status {
        const auto deadline = std::chrono::steady_clock::now() + kSeedTimeout;
        while (std::chrono::steady_clock::now() < deadline) {
          for (const PeerClient::Reply& reply :
               client.QueryPeers(BuildMemberListRequest(), kSeedQueryPeriod, {})) {
            member_list = reply.message.member_list();
            if (member_list.is_admitted() && member_list.cluster_id() != 0) return {};
          }
          SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
        }
        if (!member_list.members().empty()) {
          return MakeError(ErrorCode::kUnavailable,
                           "the node at {} does not admit this one. Only a majority of the storage "
                           "machines can: start them, check that `seqsplit join-command` prints "
                           "this secret, and repeat the command",
                           fmt::join(settings.seed_addresses, ", "));
        }
        return MakeError(
            ErrorCode::kUnavailable,
            "no node answers at {}. Check that it runs, and that firewalls let it reach "
            "this machine at {} too",
            fmt::join(settings.seed_addresses, ", "), FormatHostPort(settings.peer_address));
      }));
  return member_list;
}

Status CheckEnrolment(const NodeSettings& settings, const wire::NodeState& state) {
  SEQSPLIT_RETURN_IF_ERROR(CheckWorkerDirectory(settings, state));
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string private_key, LoadNodeKey(settings));
  return RunWithPeers(settings, {}, private_key, [&](PeerClient& client) -> Status {
    SEQSPLIT_RETURN_IF_ERROR(WaitForModelOffer(client, settings));
    return {};
  });
}

void ServeMemberList(PeerNetwork& network, const StateFile& state_file,
                     std::function<bool(const NodeId&)> is_admitted) {
  network.SubscribeToMessages(
      [&, is_admitted = std::move(is_admitted)](
          const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (!message.has_member_list_request()) return;
        wire::PeerMessage reply;
        const wire::NodeState state = state_file.GetState();
        wire::MemberList& list = *reply.mutable_member_list();
        *list.mutable_members() = state.members();
        list.set_cluster_id(state.member_keys().cluster_id());
        list.set_is_admitted(is_admitted(sender));
        network.Send(sender, Channel::kControl, reply);
      });
}

}  // namespace seqsplit
