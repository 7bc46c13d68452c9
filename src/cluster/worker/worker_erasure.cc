// The members of Worker that apply the catalog's deletions, purges and context erasures.

#include "cluster/spans/erasure_index.h"
#include "cluster/worker/worker.h"

namespace seqsplit {
void Worker::ApplyErasures(std::span<const wire::ContextErasure> new_erasures) {
  RemoveJobs(&WorkerJob::IsDeleted);
  standby_copies_.RemoveDeletedResponses();
  head_service_.RemoveDeletedResponse();

  const ErasureIndex index(new_erasures);
  const auto is_erased = [&](const auto& owner) {
    return context_.is_deleted(owner.response_id(), owner.principal()) ||
           index.FindLatestTime(owner).has_value();
  };
  cache_.EraseOwners(is_erased);
  files_.EraseUses(is_erased);
}

void Worker::EraseAllContexts() {
  const auto is_erased = [](const auto&) { return true; };
  cache_.EraseOwners(is_erased);
  files_.EraseUses(is_erased);
}

void Worker::ExpireUnstoredContexts(const std::function<bool(const std::string&)>& is_active) {
  cache_.ExpireUnstoredOwners([&](const std::string& response_id) {
    return is_active(response_id) || std::ranges::any_of(jobs_, [&](const auto& entry) {
             return entry.second.GetResponseId() == response_id;
           });
  });
}

void Worker::EraseStaleFiles(std::span<const wire::ContextErasure> stored_erasures) {
  const ErasureIndex index(stored_erasures);
  files_.EraseUses([&](const wire::SpanFileUse& use) {
    return context_.is_deleted(use.response_id(), use.principal()) ||
           context_.HasDeletedBlob(use.prefix_keys()) || index.FindLatestTime(use) >= use.unix_ms();
  });
}

}  // namespace seqsplit
