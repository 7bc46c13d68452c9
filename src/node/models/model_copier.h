#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>

#include "base/error.h"
#include "model/model.h"
#include "node/node_settings.h"
#include "node/peers/peer_client.h"

namespace seqsplit {

struct LocatedModel {
  wire::ModelIdentity identity;
  std::string location;  // The argument of LoadModel.
};

LoadOptions BuildLoadOptions(const NodeSettings& settings, int weight_bit_count);

// Returns the offers that the connected peers make within a short time, fastest sender first.
// Unconfirmed offers count only if there is no other, as when all nodes start for the first time.
std::vector<PeerClient::Reply> CollectModelOffers(PeerClient& client, const std::stop_token& stop);

// Blocks until this node has the files of a model that a peer offers: that of the ModelChange
// `change_id`, or else any. Files that are already on this machine are used, except at a path that
// a change names. The others are copied into the data directory and checked against their hashes,
// and an interrupted copy is continued. Fails with kCancelled, with kUnauthenticated if the peers
// reject this node, or with kIoFailure if the files cannot be written or would use the disk's
// reserve for records.
Result<LocatedModel> CopyModelFromPeers(PeerClient& client, const NodeSettings& settings,
                                        const std::optional<std::string>& change_id,
                                        const std::stop_token& stop);

// Copies the sentence encoder of any peer into `directory`, continuing an interrupted copy, and
// stores its hashes there. Fails with kNotFound if no peer offers one within two seconds.
Status CopyEncoderFromPeers(PeerClient& client, const std::filesystem::path& directory,
                            const std::stop_token& stop);

// Likewise for the draft model that has `name` in the calibration table.
Status CopyDraftModelFromPeers(PeerClient& client, const std::string& name,
                               const std::filesystem::path& directory, const std::stop_token& stop);

}  // namespace seqsplit
