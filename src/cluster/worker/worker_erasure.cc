// The members of Worker that apply the catalog's deletions, purges and context erasures.

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "cluster/worker/worker.h"

namespace seqsplit {

void Worker::ApplyErasures(std::span<const wire::ContextErasure> new_erasures) {
  RemoveJobs(&WorkerJob::IsDeleted);
  standby_copies_.RemoveDeletedResponses();
  head_service_.RemoveDeletedResponse();

  std::set<std::string> response_ids;
  std::set<std::string> document_keys;
  std::set<std::pair<std::string, std::string>> stored_documents;  // Principal and document key.
  for (const wire::ContextErasure& erasure : new_erasures) {
    response_ids.insert(erasure.response_id());
    document_keys.insert(erasure.document_keys().begin(), erasure.document_keys().end());
    stored_documents.emplace(erasure.principal(), erasure.stored_document_key());
  }
  const auto is_erased = [&](const auto& owner) {
    return context_.is_deleted(owner.response_id(), owner.principal()) ||
           response_ids.contains(owner.response_id()) ||
           document_keys.contains(owner.document_key());
  };
  cache_.EraseOwners([&](const wire::SpanOwner& owner) {
    return is_erased(owner) ||
           std::ranges::any_of(owner.prefix_keys(), [&](const std::string& key) {
             return stored_documents.contains({owner.principal(), key});
           });
  });
  files_.EraseUses(is_erased);
  ReclaimMemory();
}

void Worker::EraseStaleFiles(std::span<const wire::ContextErasure> stored_erasures) {
  std::map<std::string, int64_t> erasure_unix_ms;  // The latest of each document key.
  for (const wire::ContextErasure& erasure : stored_erasures) {
    for (const std::string& key : erasure.document_keys())
      erasure_unix_ms[key] = std::max(erasure_unix_ms[key], erasure.unix_ms());
  }
  files_.EraseUses([&](const wire::SpanFileUse& use) {
    const auto erasure = erasure_unix_ms.find(use.document_key());
    return context_.is_deleted(use.response_id(), use.principal()) ||
           (erasure != erasure_unix_ms.end() && use.unix_ms() <= erasure->second);
  });
}

}  // namespace seqsplit
