#include "cluster/replication/key_lookup.h"

#include <algorithm>
#include <tuple>

namespace seqsplit {
namespace {

// Of two records without votes, the earlier was not delivered, or the retry would have found it.
// Cluster time is used because the nodes' wall clocks can differ. After a merge, an earlier
// cluster's response to the key can be decided too, and has the lower setting version.
auto ComputeRank(const wire::ListedRecord& record) {
  const wire::KeyVote& vote = record.metadata().key_vote();
  return std::tuple(vote.is_decided(),
                    vote.is_decided() ? record.metadata().created_setting_version() : 0,
                    vote.accepted_ballot(), record.metadata().created_cluster_time_ms());
}

}  // namespace

std::optional<Result<std::string>> KeyLookup::Poll() {
  if (!decision_) {
    std::optional<Result<RecordPage>> page = listing_.Poll();
    if (!page) return std::nullopt;
    if (!*page) return std::unexpected(page->error());
    std::erase_if((*page)->records, [&](const wire::ListedRecord& record) {
      const wire::RecordMetadata& metadata = record.metadata();
      return IsSuperseded(metadata) || (AwaitsKeyDecision(context_.catalog, metadata) &&
                                        PrecedesKeyDeletion(context_.catalog, metadata));
    });
    if ((*page)->records.empty()) return std::string();
    const wire::RecordMetadata& candidate =
        std::ranges::max_element((*page)->records, {}, ComputeRank)->metadata();
    if (candidate.key_vote().is_decided()) return candidate.response_id();
    decision_.emplace(context_, candidate);
    if (!candidate.key_vote().is_committed())
      session_.emplace(context_, candidate.response_id(), RecordPurpose::kClient,
                       /*resolves_key=*/false);
  }
  // A caller that finds nothing creates a record, which cannot displace a decided one.
  if (context_.catalog.IsErased(decision_->GetCandidate())) return std::string();
  if (!session_) return decision_->Poll(/*writer=*/nullptr);
  session_->Poll();
  if (const std::optional<Error>& failure = session_->GetFailure()) {
    if (failure->code == ErrorCode::kNotFound) return std::string();
    return std::unexpected(*failure);
  }
  return decision_->Poll(session_->GetWriter());
}

}  // namespace seqsplit
