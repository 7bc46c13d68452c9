#include "cluster/replication/record_listing.h"

#include <algorithm>
#include <functional>

#include "cluster/replication/replica.h"

namespace seqsplit {
namespace {

// Every record is on two machines, so a single late reply adds nothing.
constexpr Duration kSingleStragglerTimeout = std::chrono::milliseconds(30);
constexpr Duration kListingTimeout = std::chrono::seconds(1);

wire::ReplicationMessage BuildRequest(const ListRecordsCall& call,
                                      const std::string& idempotency_key) {
  wire::ReplicationMessage message;
  message.mutable_list_request()->set_principal(call.principal);
  message.mutable_list_request()->set_cursor_response_id(call.cursor_response_id);
  message.mutable_list_request()->set_cursor_created_unix_ms(call.cursor_created_unix_ms);
  message.mutable_list_request()->set_idempotency_key(idempotency_key);
  return message;
}

}  // namespace

RecordListing::RecordListing(ReplicationContext& context, const ListRecordsCall& call,
                             const std::string& idempotency_key)
    : context_(context),
      broadcast_(context, Broadcast::Audience::kStorageNodes, BuildRequest(call, idempotency_key)) {
}

std::optional<std::vector<wire::RecordSummary>> RecordListing::Poll() {
  if (!broadcast_.Poll()) {
    const auto missing_count =
        std::ranges::count_if(context_.storage_set.GetMembers(), [&](const NodeId& node) {
          return !broadcast_.GetReplies().contains(node) || !context_.directory.IsRestored(node);
        });
    if (broadcast_.GetElapsedTime() <
        (missing_count < kCommitMachineCount ? kSingleStragglerTimeout : kListingTimeout)) {
      return std::nullopt;
    }
  }
  std::map<std::pair<int64_t, std::string>, const wire::RecordSummary*, std::greater<>> newest;
  for (const auto& [node, message] : broadcast_.GetReplies()) {
    for (const wire::RecordSummary& summary : message.list_reply().records()) {
      const wire::RecordMetadata& metadata = summary.metadata();
      if (context_.catalog.IsDeleted(metadata.response_id()) ||
          context_.catalog.IsPurged(metadata.principal()) || context_.clock.IsExpired(metadata)) {
        continue;
      }
      const wire::RecordSummary*& longest =
          newest[{metadata.created_unix_ms(), metadata.response_id()}];
      if (longest == nullptr || summary.token_count() > longest->token_count()) longest = &summary;
    }
  }
  std::vector<wire::RecordSummary> records;
  for (const auto& [key, summary] : newest) {
    if (std::ssize(records) == kMaxListedRecordCount) break;
    records.push_back(*summary);
  }
  return records;
}

}  // namespace seqsplit
