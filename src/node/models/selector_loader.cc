#include "node/models/selector_loader.h"

#include "node/models/model_copier.h"

namespace seqsplit {
namespace {

Result<std::shared_ptr<Selector>> LoadSelector(PeerClient& client, const NodeSettings& settings,
                                               const EmbeddingDistributor& distribute_job,
                                               const std::stop_token& stop) {
  LoadOptions options{.thread_count = settings.thread_count,
                      .cache_directory = settings.cache_directory};
  const auto load_encoder = [&](std::string_view name) {
    return Selector::Load(
        {.encoder_name = std::string(name), .load = options, .distribute_job = distribute_job});
  };
  if (!settings.encoder.empty()) return load_encoder(settings.encoder);

  options.allows_download = false;
  const std::string copy_directory = settings.data_directory / "encoder";
  for (const std::string_view name : {std::string_view(copy_directory), kDefaultEncoderName}) {
    if (Result<std::shared_ptr<Selector>> selector = load_encoder(name)) return selector;
  }
  const Status copy_status = CopyEncoderFromPeers(client, copy_directory, stop);
  if (copy_status) return load_encoder(copy_directory);
  const Status download_status = DownloadDefaultEncoder(options, stop);
  if (download_status) return load_encoder(kDefaultEncoderName);
  return MakeError(download_status.error().code, "{}, and the download of {} failed: {}",
                   copy_status.error().message, kDefaultEncoderName,
                   download_status.error().message);
}

}  // namespace

SelectionService::Loader BuildSelectorLoader(boost::asio::io_context& event_loop,
                                             PeerNetwork& network, const NodeSettings& settings,
                                             EmbeddingDistributor distribute_job) {
  return [client = std::make_shared<PeerClient>(event_loop, network), &settings,
          distribute_job = std::move(distribute_job)](const std::stop_token& stop) {
    return LoadSelector(*client, settings, distribute_job, stop);
  };
}

}  // namespace seqsplit
