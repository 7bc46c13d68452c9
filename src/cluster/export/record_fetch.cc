#include "cluster/export/record_fetch.h"

#include <algorithm>
#include <tuple>

namespace seqsplit {
namespace {

constexpr Duration kFirstPartTimeout = std::chrono::seconds(3);

}  // namespace

RecordFetch::RecordFetch(ReplicationContext& context, ScannedRecord record,
                         std::set<NodeId>& failed_nodes)
    : context_(context), record_(std::move(record)), failed_nodes_(failed_nodes) {}

bool RecordFetch::Poll() {
  if (request_) PollRequest(*request_);
  if (!request_ && !copy_ && !record_.holders.empty()) RequestFirstPart();
  return !request_;
}

void RecordFetch::RequestFirstPart() {
  const auto holder = std::ranges::min_element(record_.holders, {}, [&](const NodeId& node) {
    const ClusterView& view = context_.view;
    return std::tuple(failed_nodes_.contains(node), node != view.self,
                      view.IsReachable(node) ? -view.nodes.at(node).send_bits_per_second : 1.0);
  });
  PendingRequest& request = request_.emplace(PendingRequest{
      *holder, context_.messenger.GetEpoch(*holder), context_.core.now + kFirstPartTimeout});
  record_.holders.erase(holder);
  request.subscription = context_.messenger.Subscribe(
      [&request](const NodeId&, const wire::ReplicationMessage& message) {
        request.reply = message.lookup_reply();
      });
  wire::ReplicationMessage message;
  message.set_request_id(request.subscription.request_id);
  message.set_is_repair(true);
  message.mutable_lookup_request()->set_response_id(record_.metadata.response_id());
  message.mutable_lookup_request()->mutable_range()->set_max_byte_count(kMaxCopyPartByteCount);
  context_.messenger.Send(request.holder, std::move(message));
}

void RecordFetch::PollRequest(PendingRequest& request) {
  const auto record_failure = [&] {
    failed_nodes_.insert(request.holder);
    request_.reset();
  };
  if (!request.reply) {
    if (context_.core.now >= request.timeout_time || !context_.view.IsReachable(request.holder) ||
        context_.messenger.GetEpoch(request.holder) != request.epoch) {
      record_failure();
    }
    return;
  }
  if (!transfer_) {
    wire::LookupReply& reply = *request.reply;
    if (context_.catalog.IsErased(record_.metadata)) {
      record_.holders.clear();
      return request_.reset();
    }
    if (reply.disk_id() == 0) return record_failure();
    if (!reply.has_copy() || reply.extent().token_count() < record_.token_count)
      return request_.reset();
    transfer_.emplace(context_, std::move(*reply.mutable_copy()), reply.extent(),
                      std::map<NodeId, wire::CopyExtent>{{request.holder, reply.extent()}},
                      /*is_queued=*/false);
  }
  std::optional<Result<wire::RecordCopy>> result = transfer_->Poll();
  if (!result) return;
  transfer_.reset();
  if (!*result) return record_failure();
  request_.reset();
  wire::RecordCopy& copy = copy_.emplace(**std::move(result));
  MergeKeyVote(record_.metadata, *copy.mutable_metadata());
  MergeActivityTime(record_.metadata, *copy.mutable_metadata());
}

}  // namespace seqsplit
