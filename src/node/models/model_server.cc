#include "node/models/model_server.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <fstream>

namespace seqsplit {
namespace {

constexpr int kMaxPendingReadCount = 256;

// Returns null if the file cannot be read.
SharedBytes ReadBlock(const ModelFile& file, uint64_t offset) {
  std::string bytes(std::min<uint64_t>(kModelBlockBytes, file.byte_count - offset), '\0');
  std::ifstream input(file.path, std::ios::binary);
  return input.seekg(offset).read(bytes.data(), bytes.size()) ? ShareBytes(std::move(bytes))
                                                              : nullptr;
}

void DescribeFiles(std::span<const ModelFile> files,
                   google::protobuf::RepeatedPtrField<wire::ModelFileDescription>& descriptions) {
  for (const ModelFile& file : files) {
    wire::ModelFileDescription& description = *descriptions.Add();
    description.set_name(file.path.filename());
    description.set_byte_count(file.byte_count);
    description.set_sha256(file.sha256);
  }
}

}  // namespace

ModelServer::ModelServer(boost::asio::io_context& event_loop, PeerNetwork& network,
                         std::vector<ModelFile> files,
                         std::function<wire::ModelOffer()> describe_model)
    : event_loop_(event_loop),
      network_(network),
      files_(std::move(files)),
      describe_model_(std::move(describe_model)) {
  network.SubscribeToMessages(
      [this](const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (message.has_model_offer_request()) SendOffer(sender);
        if (message.has_encoder_offer_request()) SendEncoderOffer(sender);
        if (message.has_draft_model_offer_request())
          SendDraftModelOffer(sender, message.draft_model_offer_request());
        if (message.has_model_block_request()) SendBlock(sender, message.model_block_request());
      });
}

void ModelServer::SendOffer(const NodeId& peer) {
  wire::PeerMessage reply;
  *reply.mutable_model_offer() = describe_model_();
  DescribeFiles(files_, *reply.mutable_model_offer()->mutable_files());
  network_.Send(peer, Channel::kControl, reply);
}

void ModelServer::SendEncoderOffer(const NodeId& peer) {
  wire::PeerMessage reply;
  DescribeFiles(encoder_files_, *reply.mutable_encoder_offer()->mutable_files());
  network_.Send(peer, Channel::kControl, reply);
}

void ModelServer::SendDraftModelOffer(const NodeId& peer, const std::string& name) {
  if (name != draft_model_name_) return;
  wire::PeerMessage reply;
  DescribeFiles(draft_model_files_, *reply.mutable_draft_model_offer()->mutable_files());
  network_.Send(peer, Channel::kControl, reply);
}

const ModelFile* ModelServer::FindFile(const std::string& sha256) const {
  for (const std::vector<ModelFile>* files : {&files_, &encoder_files_, &draft_model_files_}) {
    const auto file = std::ranges::find(*files, sha256, &ModelFile::sha256);
    if (file != files->end()) return &*file;
  }
  return nullptr;
}

void ModelServer::SendBlock(const NodeId& peer, const wire::ModelBlock& block) {
  wire::PeerMessage reply;
  *reply.mutable_model_block() = block;
  const ModelFile* file = FindFile(block.sha256());
  if (file == nullptr || block.offset() >= file->byte_count ||
      pending_read_count_ == kMaxPendingReadCount) {
    network_.Send(peer, Channel::kBackground, reply);
    return;
  }
  ++pending_read_count_;
  boost::asio::post(reader_, [this, peer, reply, file = *file] {
    const SharedBytes bytes = ReadBlock(file, reply.model_block().offset());
    boost::asio::post(event_loop_, [this, peer, reply, bytes] {
      --pending_read_count_;
      network_.Send(peer, Channel::kBackground, reply, bytes);
    });
  });
}

}  // namespace seqsplit
