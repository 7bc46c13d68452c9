#include "node/peers/protocol_activation.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/worker_id.h"
#include "cluster/protocol_key.h"

namespace seqsplit {
namespace {

using std::chrono::steady_clock;

// A node that has just started has not yet heard of all members.
constexpr std::chrono::seconds kMinAgreementTime(3);

uint32_t ReadVersion(const RegistryReader& read_registry) {
  uint32_t version = 0;
  for (const auto& [key, value] : read_registry(std::string(kProtocolVersionKey)))
    std::from_chars(value.data(), value.data() + value.size(), version);
  return version;
}

}  // namespace

uint32_t ReadActivatedProtocolVersion(const NodeCore& core) {
  return ReadVersion(std::bind_front(&NodeCore::ListRegistryEntries, &core));
}

Status CheckActivatedProtocolVersion(const NodeCore& core) {
  const uint32_t activated_version = ReadActivatedProtocolVersion(core);
  const ProtocolOffer offer = BuildProtocolOffer(activated_version);
  if (activated_version <= offer.max_version) return {};
  return MakeError(
      ErrorCode::kUnsupported,
      "the cluster has activated peer protocol version {}, but seqsplit {} has versions "
      "up to {}; install the release that the other nodes run",
      activated_version, offer.release, offer.max_version);
}

void ProtocolActivation::UpdateRegistry() {
  const uint32_t activated_version = ReadActivatedProtocolVersion(core_);
  if (std::exchange(logged_version_, activated_version) < activated_version)
    spdlog::info("peer protocol version {} is active", activated_version);
  const ProtocolOffer own_offer = BuildProtocolOffer(activated_version);
  if (own_offer.max_version <= own_offer.min_version) return;
  const uint32_t version = FindCommonVersion();
  if (std::exchange(common_version_, version) != version)
    agreement_start_time_ = steady_clock::now();
  if (version <= own_offer.min_version || is_writing_ ||
      steady_clock::now() < agreement_start_time_ + kMinAgreementTime) {
    return;
  }
  is_writing_ = true;
  const auto build_change = [version](const RegistryReader& read_registry) {
    RegistryChange change{.is_ordered = true};
    if (ReadVersion(read_registry) < version)
      change.writes.push_back({std::string(kProtocolVersionKey), std::to_string(version)});
    return change;
  };
  service_.StartCall(ChangeRegistryCall{.build_change = build_change},
                     [this](const ClientEvent&) { is_writing_ = false; });
}

nlohmann::json ProtocolActivation::DescribeVersions() const {
  nlohmann::json nodes;
  for (const auto& [node, offer] : ListOffers())
    nodes[node] = {{"release", offer.release}, {"max_version", offer.max_version}};
  return {{"active_version", BuildProtocolOffer(ReadActivatedProtocolVersion(core_)).min_version},
          {"nodes", std::move(nodes)}};
}

std::map<NodeId, ProtocolOffer> ProtocolActivation::ListOffers() const {
  const ClusterView& view = core_.GetMembership().GetView();
  std::map<NodeId, ProtocolOffer> offers = transport_.ListProtocolOffers();
  std::erase_if(offers, [&](const auto& entry) {
    return !view.nodes.contains(entry.first) && !IsWorkerId(entry.first);
  });
  offers[view.self] = BuildProtocolOffer(ReadActivatedProtocolVersion(core_));
  return offers;
}

uint32_t ProtocolActivation::FindCommonVersion() const {
  const ClusterView& view = core_.GetMembership().GetView();
  if (!core_.HasLease() || !view.nodes.at(view.self).stores_records) return 0;
  std::map<NodeId, ProtocolOffer> offers = ListOffers();
  uint32_t version = offers[view.self].max_version;
  for (const auto& [node, member] : view.nodes) {
    if (member.stores_records)
      version = std::min(version, member.is_reachable ? offers[node].max_version : 0);
  }
  return version;
}

}  // namespace seqsplit
