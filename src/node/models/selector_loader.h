#pragma once

#include "node/node_settings.h"
#include "node/peers/peer_network.h"
#include "selection/selection_service.h"

namespace seqsplit {

// Returns a loader of the encoder that `settings` names. If it names none, the loader takes the
// first that passes its hash check: this node's copy of a peer's encoder, the default encoder in
// the cache, a new copy from a peer, or a download. The arguments must outlive every call of the
// result.
SelectionService::Loader BuildSelectorLoader(boost::asio::io_context& event_loop,
                                             PeerNetwork& network, const NodeSettings& settings,
                                             EmbeddingDistributor distribute_job);

}  // namespace seqsplit
