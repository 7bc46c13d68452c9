#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <vector>

#include "model/model.h"
#include "node/peers/peer_network.h"

namespace seqsplit {

inline constexpr size_t kModelBlockBytes = 512 << 10;

// Offers this node's model to its peers and sends them its files, on the background channel. Used
// on the event loop's thread only; files are read on a thread of its own.
class ModelServer {
 public:
  // `describe_model` returns the offer without its files.
  ModelServer(boost::asio::io_context& event_loop, PeerNetwork& network,
              std::vector<ModelFile> files, std::function<wire::ModelOffer()> describe_model);
  ~ModelServer() { reader_.stop(); }

  void OfferEncoder(std::span<const ModelFile> files) {
    encoder_files_.assign(files.begin(), files.end());
  }
  // `name` is that in the calibration table.
  void OfferDraftModel(const std::string& name, std::span<const ModelFile> files) {
    draft_model_name_ = name;
    draft_model_files_.assign(files.begin(), files.end());
  }

 private:
  void SendOffer(const NodeId& peer);
  void SendEncoderOffer(const NodeId& peer);
  void SendDraftModelOffer(const NodeId& peer, const std::string& name);
  // Returns null if no offered file has that hash.
  const ModelFile* FindFile(const std::string& sha256) const;
  void SendBlock(const NodeId& peer, const wire::ModelBlock& block);

  boost::asio::io_context& event_loop_;
  PeerNetwork& network_;
  const std::vector<ModelFile> files_;
  std::vector<ModelFile> encoder_files_;
  std::string draft_model_name_;
  std::vector<ModelFile> draft_model_files_;
  const std::function<wire::ModelOffer()> describe_model_;
  int pending_read_count_ = 0;
  boost::asio::thread_pool reader_{1};
};

}  // namespace seqsplit
