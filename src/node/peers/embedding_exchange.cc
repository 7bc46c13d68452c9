#include "node/peers/embedding_exchange.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/crypto.h"

namespace seqsplit {
namespace {

// A node embeds one byte of results in the time of this many prefill operations.
constexpr double kOperationsPerEmbeddingByte = 140'000;
// A transfer of a few round trips reaches this share of its link's rate.
constexpr double kUsableLinkShare = 0.7;
// Fewer texts take less time than a round trip.
constexpr size_t kMinTextCountPerNode = 32;
// A job's ID is random, so that no late reply matches a job after a restart.
constexpr size_t kJobIdByteCount = 16;

double ComputeLinkByteRate(double bits_per_second) {
  return kUsableLinkShare * bits_per_second / 8;
}

std::string IdentifyEncoder(const Selector& selector) {
  std::set<std::string> hashes;
  for (const ModelFile& file : selector.GetEncoderFiles()) hashes.insert(file.sha256);
  Sha256 digest;
  for (const std::string& hash : hashes) digest.Update(hash);
  return digest.Finish();
}

}  // namespace

std::vector<EmbeddingShare> DivideEmbeddingWork(const ClusterView& view, size_t text_count) {
  std::vector<std::pair<double, NodeId>> byte_rates;
  for (const auto& [id, node] : view.nodes) {
    if (id == view.self || !node.AcceptsTasks() || node.is_suspected) continue;
    byte_rates.emplace_back(std::min(node.operations_per_second / kOperationsPerEmbeddingByte,
                                     ComputeLinkByteRate(node.send_bits_per_second)),
                            id);
  }
  std::ranges::sort(byte_rates, std::greater());
  byte_rates.resize(
      std::clamp<size_t>(text_count / kMinTextCountPerNode, 1, byte_rates.size() + 1) - 1);
  double peer_rate_sum = 0;
  for (const auto& [rate, id] : byte_rates) peer_rate_sum += rate;
  const NodeView& self = view.nodes.at(view.self);
  const double arrival_rate =
      std::min(peer_rate_sum, ComputeLinkByteRate(self.receive_bits_per_second));
  if (arrival_rate <= 0) return {};
  const double remote_text_count =
      static_cast<double>(text_count) * arrival_rate /
      (arrival_rate + self.operations_per_second / kOperationsPerEmbeddingByte);
  std::vector<EmbeddingShare> shares;
  for (const auto& [rate, id] : byte_rates) {
    const auto count = static_cast<size_t>(remote_text_count * rate / peer_rate_sum);
    if (count > 0) shares.push_back({id, count});
  }
  return shares;
}

EmbeddingExchange::EmbeddingExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                                     const ClusterView& view, SelectionService& selection)
    : event_loop_(event_loop), network_(network), view_(view), selection_(selection) {
  network.SubscribeToMessages(
      [this](const NodeId& sender, wire::PeerMessage& message, const SharedBytes& attachment) {
        if (message.has_embedding_request())
          HandleRequest(sender, std::move(*message.mutable_embedding_request()));
        if (message.has_embedding_reply() && attachment)
          HandleReply(message.embedding_reply(), *attachment);
      });
}

void EmbeddingExchange::DistributeJob(const std::shared_ptr<EmbeddingJob>& job) {
  boost::asio::post(event_loop_, [this, job] { SendRequests(job); });
}

// This node starts with the first text, so the peers get the last ones, in reverse order.
void EmbeddingExchange::SendRequests(const std::shared_ptr<EmbeddingJob>& job) {
  const std::shared_ptr<Selector> selector = selection_.GetLoadedSelector();
  if (selector == nullptr) return;
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.expired(); });
  wire::PeerMessage message;
  wire::EmbeddingRequest& request = *message.mutable_embedding_request();
  request.set_job_id(GenerateRandomBytes(kJobIdByteCount));
  request.set_encoder_id(IdentifyEncoder(*selector));
  jobs_[request.job_id()] = job;
  size_t index = job->GetTexts().size();
  for (const EmbeddingShare& share : DivideEmbeddingWork(view_, index)) {
    request.set_first_text_index(index - 1);
    request.clear_texts();
    for (size_t count = 0; count < share.text_count; ++count)
      request.add_texts(job->GetTexts()[--index]);
    network_.Send(share.peer, Channel::kBulk, message);
  }
}

void EmbeddingExchange::HandleRequest(const NodeId& peer, wire::EmbeddingRequest request) {
  std::shared_ptr<Selector> selector = selection_.GetLoadedSelector();
  if (selector == nullptr || request.encoder_id() != IdentifyEncoder(*selector) ||
      is_embedding_.exchange(true)) {
    return;
  }
  boost::asio::post(embedding_thread_, [this, peer, selector, request = std::move(request)] {
    selector->ContributeEmbeddings(
        std::vector(request.texts().begin(), request.texts().end()),
        [&](int index, std::string bytes) {
          wire::PeerMessage message;
          message.mutable_embedding_reply()->set_job_id(request.job_id());
          message.mutable_embedding_reply()->set_text_index(request.first_text_index() - index);
          boost::asio::post(event_loop_,
                            [this, peer, message, attachment = ShareBytes(std::move(bytes))] {
                              network_.Send(peer, Channel::kBulk, message, attachment);
                            });
        });
    is_embedding_ = false;
  });
}

void EmbeddingExchange::HandleReply(const wire::EmbeddingReply& reply, const std::string& bytes) {
  const auto found = jobs_.find(reply.job_id());
  if (found == jobs_.end()) return;
  if (const auto job = found->second.lock()) job->AddEmbedding(reply.text_index(), bytes);
}

}  // namespace seqsplit
