#include "node/models/model_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "base/crypto.h"
#include "base/free_space.h"
#include "base/posix_file.h"
#include "model/hub_download.h"
#include "model/progress_bar.h"
#include "node/models/model_copies.h"
#include "node/models/model_server.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;
using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kOfferPeriod(100);
constexpr std::chrono::seconds kBlockTimeout(10);
constexpr std::chrono::seconds kWarningInterval(30);
constexpr int kEagerQueryCount = 30;
constexpr uint64_t kLargeFileBytes = 20'000'000;
constexpr uint64_t kWindowBytes = 8 * kModelBlockBytes;

// Discards the replies that arrive meanwhile.
void WaitBeforeRetry(PeerClient& client, std::chrono::seconds delay, const std::stop_token& stop) {
  const auto deadline = steady_clock::now() + delay;
  while (client.WaitForReply(deadline, stop)) {
  }
}

bool IsPlainFileName(const std::string& name) {
  return !name.empty() && name != "." && name != ".." && !name.contains('/') &&
         !name.contains('\0');
}

// Adds the file to `hash`, and returns its size; 0 if it does not exist.
uint64_t HashFile(const fs::path& path, Sha256& hash) {
  std::ifstream input(path, std::ios::binary);
  std::string block(kModelBlockBytes, '\0');
  uint64_t byte_count = 0;
  while (const size_t block_size = input.read(block.data(), block.size()).gcount()) {
    hash.Update({block.data(), block_size});
    byte_count += block_size;
  }
  return byte_count;
}

// Appends the bytes from `offset` to `path` and to `hash`. Fails with kUnavailable if `peer` does.
Status AppendBlocks(PeerClient& client, const NodeId& peer, const wire::ModelFileDescription& file,
                    const fs::path& path, uint64_t offset, Sha256& hash,
                    const std::stop_token& stop) {
  std::ofstream output(path, std::ios::binary | std::ios::app);
  wire::PeerMessage request;
  request.mutable_model_block_request()->set_sha256(file.sha256());
  std::optional<ProgressBar> progress_bar;
  if (file.byte_count() > kLargeFileBytes) progress_bar.emplace(file.name(), file.byte_count());
  auto deadline = steady_clock::now() + kBlockTimeout;
  for (uint64_t requested = offset; offset < file.byte_count() && output;) {
    for (; requested < std::min(file.byte_count(), offset + kWindowBytes);
         requested += kModelBlockBytes) {
      request.mutable_model_block_request()->set_offset(requested);
      client.SendRequest(peer, request);
    }
    const std::optional<PeerClient::Reply> reply = client.WaitForReply(deadline, stop);
    if (!reply) return MakeError(ErrorCode::kUnavailable, "node {} stopped sending", peer);
    const wire::ModelBlock& block = reply->message.model_block();
    if (reply->sender != peer || block.sha256() != file.sha256() || block.offset() != offset)
      continue;
    if (!reply->attachment) {
      return MakeError(ErrorCode::kUnavailable, "node {} cannot read {}", peer, file.name());
    }
    SEQSPLIT_RETURN_IF_ERROR(CheckFreeSpace(path.parent_path(), reply->attachment->size()));
    output << *reply->attachment;
    hash.Update(*reply->attachment);
    offset += reply->attachment->size();
    deadline = steady_clock::now() + kBlockTimeout;
    if (progress_bar) progress_bar->Update(offset);
  }
  if (output.flush()) return {};
  return MakeError(ErrorCode::kIoFailure, "cannot write {}: {}", path.string(),
                   std::generic_category().message(errno));
}

// A partial file has its final name: it is used only after a check of its hash.
Status CopyFile(PeerClient& client, const NodeId& peer, const wire::ModelFileDescription& file,
                const fs::path& path, const std::stop_token& stop) {
  // The second attempt starts from an empty file, in case the bytes on this disk were at fault.
  for (bool is_from_empty_file = false; !is_from_empty_file;) {
    Sha256 hash;
    const uint64_t offset = HashFile(path, hash);
    is_from_empty_file = offset == 0;
    if (offset < file.byte_count() || is_from_empty_file) {
      spdlog::info("copying {} from node {}, from byte {} of {}", file.name(), peer, offset,
                   file.byte_count());
      SEQSPLIT_RETURN_IF_ERROR(AppendBlocks(client, peer, file, path, offset, hash, stop));
    }
    if (EncodeHex(hash.Finish()) == file.sha256()) return {};
    spdlog::warn("{} does not have the SHA-256 hash {} and is deleted", path.string(),
                 file.sha256());
    std::error_code error;
    if (!fs::remove(path, error)) {
      return MakeError(ErrorCode::kIoFailure, "cannot delete {}: {}", path.string(),
                       error.message());
    }
  }
  return MakeError(ErrorCode::kDataCorrupt, "node {} sent a corrupt {}", peer, file.name());
}

using FileDescriptions = google::protobuf::RepeatedPtrField<wire::ModelFileDescription>;

std::vector<ModelFile> ListDescribedFiles(const FileDescriptions& descriptions,
                                          const fs::path& directory) {
  std::vector<ModelFile> files;
  for (const wire::ModelFileDescription& file : descriptions) {
    files.push_back({directory / file.name(), file.byte_count(), file.sha256()});
  }
  return files;
}

// A copy that cannot be written is deleted. One that is interrupted stays, to be continued.
Status CopyFiles(PeerClient& client, const NodeId& peer, const FileDescriptions& descriptions,
                 const fs::path& directory, const std::stop_token& stop) {
  if (descriptions.empty() ||
      !std::ranges::all_of(descriptions, IsPlainFileName, &wire::ModelFileDescription::name)) {
    return MakeError(ErrorCode::kDataCorrupt, "node {} offers an invalid list of files", peer);
  }
  const std::vector<ModelFile> files = ListDescribedFiles(descriptions, directory);
  Status status = PrepareCopyDirectory(files);
  for (int index = 0; index < descriptions.size() && status; ++index) {
    status = CopyFile(client, peer, descriptions[index], files[index].path, stop);
  }
  if (!status && status.error().code == ErrorCode::kIoFailure) DeleteManifestFiles(directory);
  return status;
}

// The model hash omits the sampling defaults, so the files are compared too.
Status CheckOfferedModel(const NodeSettings& settings, const std::string& location,
                         const wire::ModelOffer& offer) {
  LoadOptions options = BuildLoadOptions(settings, offer.identity().weight_bit_count());
  options.allows_download = false;
  SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape, ReadModelShape(location, options));
  if (shape.model_hash != offer.identity().model_hash()) {
    return MakeError(ErrorCode::kDataCorrupt, "{} has the model hash {}, but {} was expected",
                     location, shape.model_hash, offer.identity().model_hash());
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<ModelFile> files, ListModelFiles(location, options));
  if (std::ranges::equal(files, offer.files(), {}, &ModelFile::sha256,
                         &wire::ModelFileDescription::sha256)) {
    return {};
  }
  return MakeError(ErrorCode::kDataCorrupt, "{} has other files than the offered model", location);
}

Result<LocatedModel> CopyOfferedModel(PeerClient& client, const NodeSettings& settings,
                                      const NodeId& peer, const wire::ModelOffer& offer,
                                      bool is_change, const std::stop_token& stop) {
  LocatedModel model{offer.identity(), offer.identity().name()};
  // The path that `set-model` names is the source's, and can vanish with it even if it is shared.
  const bool names_source_path = is_change && PathExists(model.location);
  if (!names_source_path && CheckOfferedModel(settings, model.location, offer)) return model;
  if (!IsModelHash(offer.identity().model_hash())) {
    return MakeError(ErrorCode::kDataCorrupt, "node {} offers an invalid model hash", peer);
  }
  const fs::path directory = SelectCopyDirectory(settings, offer.identity().model_hash(),
                                                 ListDescribedFiles(offer.files(), {}), is_change);
  SEQSPLIT_RETURN_IF_ERROR(CopyFiles(client, peer, offer.files(), directory, stop));
  // A GGUF file can have any name.
  const bool is_gguf =
      std::ranges::count(offer.files(), "config.json", &wire::ModelFileDescription::name) == 0;
  model.location = is_gguf ? directory / offer.files(0).name() : directory;
  SEQSPLIT_RETURN_IF_ERROR(CheckOfferedModel(settings, model.location, offer));
  return model;
}

// `request` asks for the offers of the sentence encoder or of a draft model.
Status CopyAuxiliaryModel(PeerClient& client, const wire::PeerMessage& request,
                          const fs::path& directory, const std::stop_token& stop) {
  const bool is_encoder = request.has_encoder_offer_request();
  Status status = MakeError(ErrorCode::kNotFound, "no peer offers a {}",
                            is_encoder ? "sentence encoder" : "draft model");
  // A node that has just started is still connecting to its peers.
  const auto deadline = steady_clock::now() + std::chrono::seconds(2);
  while (steady_clock::now() < deadline && !stop.stop_requested()) {
    for (const PeerClient::Reply& reply : client.QueryPeers(request, kOfferPeriod, stop)) {
      const auto& offer =
          is_encoder ? reply.message.encoder_offer() : reply.message.draft_model_offer();
      if (offer.files().empty()) continue;
      status = CopyFiles(client, reply.sender, offer.files(), directory, stop);
      if (status || status.error().code == ErrorCode::kIoFailure) return status;
    }
  }
  return status;
}

}  // namespace

LoadOptions BuildLoadOptions(const NodeSettings& settings, int weight_bit_count) {
  return {.weight_bit_count = weight_bit_count,
          .thread_count = settings.thread_count,
          .cache_directory = settings.cache_directory};
}

std::vector<PeerClient::Reply> CollectModelOffers(PeerClient& client, const std::stop_token& stop) {
  wire::PeerMessage request;
  request.set_model_offer_request(true);
  std::vector<PeerClient::Reply> replies = client.QueryPeers(request, kOfferPeriod, stop);
  std::erase_if(replies, [](const auto& reply) { return !reply.message.has_model_offer(); });
  const auto is_confirmed = [](const auto& reply) {
    return reply.message.model_offer().is_confirmed();
  };
  if (std::ranges::any_of(replies, is_confirmed)) std::erase_if(replies, std::not_fn(is_confirmed));
  std::ranges::sort(replies, std::greater(), [](const auto& reply) {
    return reply.message.model_offer().send_bits_per_second();
  });
  return replies;
}

Result<LocatedModel> CopyModelFromPeers(PeerClient& client, const NodeSettings& settings,
                                        const std::optional<std::string>& change_id,
                                        const std::stop_token& stop) {
  std::map<NodeId, int> failure_counts;
  int empty_query_count = 0;
  auto warning_time = steady_clock::now();
  while (!stop.stop_requested()) {
    std::vector<PeerClient::Reply> replies = CollectModelOffers(client, stop);
    // A member's source restarts for the change, so a third node's rejection is no failure.
    if (!change_id) SEQSPLIT_RETURN_IF_ERROR(client.CheckAdmission());
    std::erase_if(replies, [&](const auto& reply) {
      return change_id && reply.message.model_offer().identity().change_id() != *change_id;
    });
    if (replies.empty()) {
      if (steady_clock::now() - warning_time > kWarningInterval) {
        warning_time = steady_clock::now();
        spdlog::warn("waiting for a peer that offers the cluster's model");
      }
      // A peer that downloads a model takes minutes.
      if (++empty_query_count > kEagerQueryCount)
        WaitBeforeRetry(client, std::chrono::seconds(1), stop);
      continue;
    }
    const PeerClient::Reply& source = *std::ranges::min_element(
        replies, {}, [&](const auto& reply) { return failure_counts[reply.sender]; });
    Result<LocatedModel> model = CopyOfferedModel(
        client, settings, source.sender, source.message.model_offer(), change_id.has_value(), stop);
    if (model || model.error().code == ErrorCode::kIoFailure) return model;
    spdlog::warn("the model copy is retried: {}", model.error().message);
    // A source that sends corrupt files must not keep the network busy.
    WaitBeforeRetry(client, std::chrono::seconds(std::min(failure_counts[source.sender]++, 60)),
                    stop);
  }
  return MakeError(ErrorCode::kCancelled, "the model copy was stopped");
}

Status CopyEncoderFromPeers(PeerClient& client, const fs::path& directory,
                            const std::stop_token& stop) {
  wire::PeerMessage request;
  request.set_encoder_offer_request(true);
  return CopyAuxiliaryModel(client, request, directory, stop);
}

Status CopyDraftModelFromPeers(PeerClient& client, const std::string& name,
                               const fs::path& directory, const std::stop_token& stop) {
  wire::PeerMessage request;
  request.set_draft_model_offer_request(name);
  return CopyAuxiliaryModel(client, request, directory, stop);
}

}  // namespace seqsplit
