#include "node/models/selector_loader.h"

#include "node/models/auxiliary_model.h"
#include "node/models/model_copier.h"

namespace seqsplit {
namespace {

Result<std::shared_ptr<Selector>> LoadSelector(PeerClient& client, const NodeSettings& settings,
                                               const EmbeddingDistributor& distribute_job,
                                               const std::stop_token& stop) {
  const LoadOptions options{.thread_count = settings.thread_count,
                            .cache_directory = settings.cache_directory,
                            .allows_download = !settings.encoder.empty()};
  std::shared_ptr<Selector> selector;
  const auto load_encoder = [&](const std::string& name) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(
        selector,
        Selector::Load({.encoder_name = name, .load = options, .distribute_job = distribute_job}));
    return {};
  };
  const std::filesystem::path directory = settings.data_directory / "encoder";
  const AuxiliaryModelSources sources{
      .hub_name = std::string(kDefaultEncoderName),
      .copy_directory = directory,
      .open_model = load_encoder,
      .copy_from_peers = [&] { return CopyEncoderFromPeers(client, directory, stop); },
      .download_model = [&] { return DownloadDefaultEncoder(options, stop); }};
  SEQSPLIT_RETURN_IF_ERROR(settings.encoder.empty() ? OpenAuxiliaryModel(sources)
                                                    : load_encoder(settings.encoder));
  return selector;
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
