#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <vector>

namespace seqsplit {

// Each frame starts with a virtio_net_hdr, as a tap device with IFF_VNET_HDR reads and writes it.
inline constexpr size_t kVirtioHeaderSize = 10;

// Returns what remains of `frame`. `is_lost` is called once for each packet on the wire: once for
// an ordinary frame, and once for each segment of a TCP segmentation offload frame, so that offload
// does not change the loss pattern.
std::vector<std::string> ApplyLoss(std::string frame, const std::function<bool()>& is_lost);

}  // namespace seqsplit
