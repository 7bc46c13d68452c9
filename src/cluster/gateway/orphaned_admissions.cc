#include "cluster/gateway/orphaned_admissions.h"

#include "base/crypto.h"

namespace seqsplit {
namespace {

// A gateway repeats the summary of each active request more often than this.
constexpr Duration kEntryLifetime = std::chrono::seconds(15);

}  // namespace

std::string ComputeRetryKey(const wire::ResponseHeader& header) {
  if (header.idempotency_key().empty()) return {};
  return ComputeSha256(fmt::format("{}\n{}\n{}", header.prompt_tokens_size(), header.principal(),
                                   header.idempotency_key()));
}

void OrphanedAdmissions::HandleSummary(const NodeId& gateway, const wire::RequestSummary& summary) {
  if (summary.retry_key().empty()) return;
  if (summary.is_active() && summary.first_token_us() == 0) {
    entries_[summary.retry_key()] = {gateway, context_.GetTime() + kEntryLifetime};
  } else {
    entries_.erase(summary.retry_key());
  }
}

void OrphanedAdmissions::HandleTick() {
  std::erase_if(entries_,
                [&](const auto& entry) { return context_.GetTime() > entry.second.expiry_time; });
}

bool OrphanedAdmissions::TakeAdmission(const std::string& retry_key) {
  const auto found = entries_.find(retry_key);
  if (found == entries_.end() || context_.view.IsResponsive(found->second.gateway)) return false;
  entries_.erase(found);
  return true;
}

}  // namespace seqsplit
