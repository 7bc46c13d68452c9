#include "cluster/replication/key_resolver.h"

namespace seqsplit {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(2);

}  // namespace

void KeyResolver::HandleTick() {
  // Without a lease, the catalog can lack the deletion of the key's earlier response.
  if (!lease_.IsHeld()) return lookup_.reset();
  if (!lookup_) return StartNextLookup();
  const std::optional<Result<std::string>> decided_id = lookup_->Poll();
  if (!decided_id) return;
  lookup_.reset();
  if (*decided_id && !(*decided_id)->empty()) {
    replica_.ApplyKeyDecision(response_id_, **decided_id);
  } else {
    next_lookup_time_ = context_.core.now + kRetryDelay;
  }
}

void KeyResolver::StartNextLookup() {
  const std::set<std::string>& response_ids = replica_.GetUndecidedIds();
  if (response_ids.empty() || context_.core.now < next_lookup_time_ ||
      !context_.store.GetStatus().accepts_writes()) {
    return;
  }
  const auto next_id = response_ids.upper_bound(response_id_);
  response_id_ = next_id == response_ids.end() ? *response_ids.begin() : *next_id;
  const wire::RecordMetadata record = replica_.GetRecords().at(response_id_).Unpack().metadata();
  // Until then the gateway can be deciding, and it has to redirect its client if the record loses.
  const std::chrono::milliseconds age(context_.clock.GetTimeMs() -
                                      record.created_cluster_time_ms());
  if (age > KeyDecision::kTimeout)
    lookup_.emplace(context_, record.principal(), record.idempotency_key(), response_id_);
}

}  // namespace seqsplit
