#pragma once

#include "node/node_settings.h"
#include "node/peers/peer_network.h"
#include "selection/selection_service.h"

namespace seqsplit {

// Returns a loader of the encoder that `settings` names. If it names none, the loader finds the
// default one with OpenAuxiliaryModel. The arguments must outlive every call of the result.
SelectionService::Loader BuildSelectorLoader(boost::asio::io_context& event_loop,
                                             PeerNetwork& network, const NodeSettings& settings,
                                             EmbeddingDistributor distribute_job);

}  // namespace seqsplit
