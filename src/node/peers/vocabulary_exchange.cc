#include "node/peers/vocabulary_exchange.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "base/file.h"
#include "node/storage/state_file.h"
#include "tokenizer/vocabulary_id.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kTransferTimeout(30);

}  // namespace

VocabularyExchange::VocabularyExchange(boost::asio::io_context& event_loop, PeerNetwork& network,
                                       fs::path directory)
    : event_loop_(event_loop), network_(network), directory_(std::move(directory)) {
  network.SubscribeToEvents([this](const NodeId& peer, PeerEvent event) {
    if (event == PeerEvent::kActive) return;
    std::erase_if(requests_, [&](const auto& entry) { return entry.second.peer == peer; });
    if (event == PeerEvent::kConnected) SendList(peer);
  });
  network.SubscribeToMessages([this](const NodeId& sender, const wire::PeerMessage& message,
                                     const SharedBytes& attachment) {
    if (message.has_vocabulary_list()) {
      peer_lists_[sender] = message.vocabulary_list();
      RequestMissingFiles();
    }
    if (message.has_vocabulary_request()) SendFile(sender, message.vocabulary_request());
    if (message.has_vocabulary_file() && attachment) StoreFile(attachment);
  });
}

void VocabularyExchange::AnnounceFiles() {
  boost::asio::post(file_thread_, [this] {
    boost::asio::post(event_loop_, [this, ids = ListIntactFiles()] {
      ids_ = ids;
      for (const NodeId& peer : network_.GetTransport().ListConnectedPeers()) SendList(peer);
      RequestMissingFiles();
    });
  });
}

void VocabularyExchange::SendList(const NodeId& peer) {
  if (!ids_) return;
  wire::PeerMessage message;
  message.mutable_vocabulary_list()->mutable_ids()->Assign(ids_->begin(), ids_->end());
  network_.Send(peer, Channel::kControl, message);
}

void VocabularyExchange::RequestMissingFiles() {
  if (!ids_) return;
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(requests_, [&](const auto& entry) {
    if (now < entry.second.deadline) return ids_->contains(entry.first);
    peer_lists_.erase(entry.second.peer);  // Another peer is asked next.
    return true;
  });
  for (const NodeId& peer : network_.GetTransport().ListConnectedPeers()) {
    for (const std::string& id : peer_lists_[peer].ids()) {
      if (ids_->contains(id) || requests_.contains(id)) continue;
      requests_[id] = {peer, now + kTransferTimeout};
      wire::PeerMessage message;
      message.set_vocabulary_request(id);
      network_.Send(peer, Channel::kControl, message);
    }
  }
}

void VocabularyExchange::SendFile(const NodeId& peer, const std::string& id) {
  if (!ids_ || !ids_->contains(id)) return;
  boost::asio::post(file_thread_, [this, peer, id] {
    Result<std::string> contents = ReadFile(GetPath(id));
    if (!contents || ComputeVocabularyId(*contents) != id) {
      verified_times_.erase(id);
      return;
    }
    boost::asio::post(event_loop_, [this, peer, bytes = ShareBytes(*std::move(contents))] {
      wire::PeerMessage message;
      message.set_vocabulary_file(true);
      network_.Send(peer, Channel::kBackground, message, bytes);
    });
  });
}

void VocabularyExchange::StoreFile(const SharedBytes& contents) {
  boost::asio::post(file_thread_, [this, contents] {
    Status status = CreatePrivateDirectory(directory_);
    if (status) status = WriteFileAtomically(GetPath(ComputeVocabularyId(*contents)), *contents);
    if (!status) spdlog::error("{}; the copy is retried", status.error().message);
  });
  AnnounceFiles();
}

fs::path VocabularyExchange::GetPath(const std::string& id) const {
  return directory_ / (id + ".json");
}

std::set<std::string> VocabularyExchange::ListIntactFiles() {
  std::set<std::string> ids;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    const std::string id = entry->path().stem();
    const fs::file_time_type time = entry->last_write_time(error);
    const auto verified = verified_times_.find(id);
    if ((verified != verified_times_.end() && verified->second == time) ||
        ComputeVocabularyId(ReadFile(GetPath(id)).value_or("")) == id) {
      verified_times_[id] = time;
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace seqsplit
