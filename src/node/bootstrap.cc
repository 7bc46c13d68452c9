#include "node/bootstrap.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/file.h"
#include "net/certificate.h"
#include "node/https_certificate.h"
#include "node/model_updater.h"

namespace seqsplit {
namespace {

constexpr std::chrono::seconds kSeedTimeout(15);
constexpr std::chrono::milliseconds kSeedQueryPeriod(100);

Result<std::string> LoadNodeKey(const NodeSettings& settings) {
  return LoadOrGeneratePrivateKey(settings.data_directory / "node.key");
}

bool HasPeers(const NodeSettings& settings, const wire::NodeState& state) {
  return !settings.seed_addresses.empty() || state.members_size() > 1;
}

// Runs `request` with a network that serves no core, so the peers do not count this node yet.
Status RunWithPeers(const NodeSettings& settings, const wire::NodeState& state,
                    const std::string& private_key,
                    const std::function<Status(PeerClient&)>& request) {
  boost::asio::io_context event_loop(1);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<PeerNetwork> network,
                            PeerNetwork::Start(event_loop, settings, private_key, state));
  PeerClient client(event_loop, *network);
  const std::jthread thread([&] { event_loop.run(); });
  Status status = request(client);
  event_loop.stop();
  return status;
}

Status PrepareCertificate(const NodeSettings& settings, const wire::NodeState& state,
                          const std::string& private_key) {
  if (!IsCertificateDue(settings)) return {};
  if (!HasPeers(settings, state))
    SEQSPLIT_RETURN_IF_ERROR(CreateAuthority(settings.data_directory));
  Status status = IssueOwnCertificate(settings);
  if (status || status.error().code != ErrorCode::kNotFound) return status;
  return RunWithPeers(settings, state, private_key,
                      [&](PeerClient& client) { return RequestCertificate(client, settings); });
}

// Loads the model that the state file names. It fails unless that still has the same hash.
Status LoadChosenModel(const NodeSettings& settings, const wire::NodeState& state,
                       NodeAssets& assets) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      auto model, LoadModel(state.model_location(),
                            BuildLoadOptions(settings, state.model().weight_bit_count())));
  if (model->config.shape.model_hash != state.model().model_hash()) {
    return MakeError(ErrorCode::kDataCorrupt, "{} has the model hash {}, but {} was expected",
                     state.model_location(), model->config.shape.model_hash,
                     state.model().model_hash());
  }
  assets.model = std::move(model);
  assets.located_model = {state.model(), state.model_location()};
  assets.is_model_confirmed = true;
  return {};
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

Status PrepareModel(const NodeSettings& settings, StateFile& state_file, NodeAssets& assets) {
  const wire::NodeState state = state_file.GetState();
  // The cluster's choice outlasts the configured model, until the configuration is edited.
  const bool follows_cluster = state.has_model() && state.configured_model() == settings.model &&
                               (settings.model.empty() || !state.model().change_id().empty());
  if (follows_cluster) {
    Status status = LoadChosenModel(settings, state, assets);
    if (status || !HasPeers(settings, state)) return status;
    spdlog::error("the model is copied from the peers again: {}", status.error().message);
  } else if (!settings.model.empty() || !HasPeers(settings, state)) {
    return LoadConfiguredModel(settings, state_file, assets);
  }
  spdlog::info("asking the peers for the cluster's model");
  SEQSPLIT_RETURN_IF_ERROR(
      RunWithPeers(settings, state, assets.private_key, [&](PeerClient& client) -> Status {
        SEQSPLIT_ASSIGN_OR_RETURN(const LocatedModel model,
                                  CopyModelFromPeers(client, settings, "", {}));
        SaveModelChoice(state_file, settings, model);
        return {};
      }));
  return LoadChosenModel(settings, state_file.GetState(), assets);
}

}  // namespace

Result<NodeAssets> PrepareNodeAssets(const NodeSettings& settings, StateFile& state_file) {
  NodeAssets assets;
  SEQSPLIT_ASSIGN_OR_RETURN(assets.private_key, LoadNodeKey(settings));
  SEQSPLIT_RETURN_IF_ERROR(PrepareCertificate(settings, state_file.GetState(), assets.private_key));
  SEQSPLIT_RETURN_IF_ERROR(PrepareModel(settings, state_file, assets));
  return assets;
}

Result<NodeId> QuerySeed(const NodeSettings& settings) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string private_key, LoadNodeKey(settings));
  wire::PeerMessage request;
  request.set_seed_query(true);
  NodeId seed;
  SEQSPLIT_RETURN_IF_ERROR(
      RunWithPeers(settings, {}, private_key, [&](PeerClient& client) -> Status {
        const auto deadline = std::chrono::steady_clock::now() + kSeedTimeout;
        while (std::chrono::steady_clock::now() < deadline) {
          if (const auto replies = client.QueryPeers(request, kSeedQueryPeriod, {});
              !replies.empty()) {
            seed = replies.front().sender;
            return {};
          }
          SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
        }
        return MakeError(
            ErrorCode::kUnavailable,
            "no node answers at {}. Check that it runs, and that firewalls let it reach "
            "this machine at {} too",
            fmt::join(settings.seed_addresses, ", "), FormatHostPort(settings.peer_address));
      }));
  return seed;
}

void ServeSeedQueries(PeerNetwork& network) {
  network.SubscribeToMessages(
      [&](const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (!message.has_seed_query()) return;
        wire::PeerMessage reply;
        reply.set_seed_reply(true);
        network.Send(sender, Channel::kControl, reply);
      });
}

}  // namespace seqsplit
