#include "node/peers/embedding_exchange.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/crypto.h"

namespace seqsplit {
namespace {

// A job's ID is random, so that no late reply matches a job after a restart.
constexpr size_t kJobIdByteCount = 16;

}  // namespace

EmbeddingExchange::EmbeddingExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                                     const ClusterView& view, SelectionService& selection,
                                     Executor& executor, const ModelTaskExchange& model_tasks)
    : event_loop_(event_loop),
      network_(network),
      view_(view),
      selection_(selection),
      executor_(executor),
      model_tasks_(model_tasks) {
  network.SubscribeToMessages(
      [this](const NodeId& sender, wire::PeerMessage& message, const SharedBytes& attachment) {
        if (message.has_embedding_request())
          HandleRequest(sender, std::move(*message.mutable_embedding_request()));
        if (message.has_embedding_reply() && attachment)
          HandleReply(message.embedding_reply(), *attachment);
      });
}

std::shared_ptr<void> EmbeddingExchange::DistributeJob(const std::shared_ptr<EmbeddingJob>& job) {
  boost::asio::post(event_loop_, [this, job] { SendRequests(job); });
  return executor_.AcquirePause();
}

// This node starts with the first text, so the peers get the last ones, in reverse order.
void EmbeddingExchange::SendRequests(const std::shared_ptr<EmbeddingJob>& job) {
  const std::shared_ptr<Selector> selector = selection_.GetLoadedSelector();
  if (selector == nullptr) return;
  std::erase_if(jobs_, [](const auto& entry) { return entry.second.expired(); });
  wire::PeerMessage message;
  wire::EmbeddingRequest& request = *message.mutable_embedding_request();
  request.set_job_id(GenerateRandomBytes(kJobIdByteCount));
  request.set_encoder_id(ComputeEncoderHash(selector->GetEncoderFiles()));
  jobs_[request.job_id()] = job;
  size_t index = job->GetTexts().size();
  for (const EmbeddingShare& share :
       DivideEmbeddingWork(view_, index, model_tasks_.GetBusySeconds())) {
    request.set_first_text_index(index - 1);
    request.clear_texts();
    for (size_t count = 0; count < share.text_count; ++count)
      request.add_texts(job->GetTexts()[--index]);
    network_.Send(share.peer, Channel::kBulk, message);
  }
}

void EmbeddingExchange::HandleRequest(const NodeId& peer, wire::EmbeddingRequest request) {
  std::shared_ptr<Selector> selector = selection_.GetLoadedSelector();
  if (selector == nullptr ||
      request.encoder_id() != ComputeEncoderHash(selector->GetEncoderFiles()) ||
      is_embedding_.exchange(true)) {
    return;
  }
  boost::asio::post(embedding_thread_, [this, peer, selector, request = std::move(request)] {
    const std::shared_ptr<void> pause = executor_.AcquirePause();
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
