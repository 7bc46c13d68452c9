#include "cluster/gateway/holdings_search.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace seqsplit {

HoldingsSearch::HoldingsSearch(SessionContext& context, const wire::ResponseHeader& header,
                               const std::string& block_keys, std::set<NodeId> expected_holders,
                               std::set<NodeId> ignored_nodes)
    : context_(context),
      query_id_(context.CreateId()),
      start_time_(context.GetTime()),
      expected_holders_(std::move(expected_holders)),
      ignored_nodes_(std::move(ignored_nodes)),
      holdings_(DecodePlan(header.plan()), block_keys) {
  wire::SessionMessage message;
  wire::HoldingsQuery& query = *message.mutable_holdings_query();
  query.set_query_id(query_id_);
  query.set_response_id(header.response_id());
  *query.mutable_plan() = header.plan();
  query.set_block_keys(block_keys);
  context_.BroadcastMessage(message);
  for (const auto& [node, state] : context_.view.nodes) {
    const bool is_worker = !state.parent.empty();
    if (state.is_reachable && (!is_worker || expected_holders_.contains(node))) {
      pending_nodes_.insert(node);
      if (is_worker) context_.AddMessage(node) = message;
    }
    if (state.AcceptsTasks()) compute_nodes_.insert(node);
  }
}

void HoldingsSearch::HandleReply(const NodeId& sender, const wire::HoldingsReply& reply) {
  if (reply.query_id() != query_id_ || pending_nodes_.erase(sender) == 0) return;
  if (reply.is_gateway() && sender != context_.view.self) has_other_gateway_ = true;
  if (ignored_nodes_.contains(sender)) return;
  for (const wire::SpanIdentity& span : reply.spans()) holdings_.AddSpan(sender, span);
  if (reply.has_orphaned_job()) orphaned_owner_ = sender;
  if (reply.is_decoding()) decoding_node_ = sender;
  if (reply.has_standby_rank()) ranked_standbys_.emplace(reply.standby_rank(), sender);
  const bool is_expected = !reply.spans().empty() && expected_holders_.erase(sender) > 0;
  if (orphaned_owner_ || (is_expected && expected_holders_.empty())) pending_nodes_.clear();
}

std::vector<NodeId> HoldingsSearch::ListStandbys() const {
  const auto nodes = std::views::values(ranked_standbys_);
  return {nodes.begin(), nodes.end()};
}

std::set<NodeId> HoldingsSearch::ListCoveredNodes() const {
  std::set<NodeId> nodes = compute_nodes_;
  for (const NodeId& node : pending_nodes_) nodes.erase(node);
  return nodes;
}

bool HoldingsSearch::IsComplete() const {
  return context_.GetTime() - start_time_ > context_.timing.GetSearchTimeout() ||
         std::ranges::none_of(pending_nodes_,
                              [&](const NodeId& node) { return context_.view.IsReachable(node); });
}

}  // namespace seqsplit
