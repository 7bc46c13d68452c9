#include "link_relay/frame_loss.h"

#include <cstdint>

namespace seqsplit {
namespace {

// Offsets in struct virtio_net_hdr, whose fields are little-endian.
constexpr size_t kGsoTypeOffset = 1;
constexpr size_t kGsoSizeOffset = 4;
constexpr uint8_t kGsoTcpV4 = 1;

constexpr size_t kIpOffset = kVirtioHeaderSize + 14;
constexpr uint8_t kTcpFinAndPushFlags = 0x09;

uint32_t ReadBigEndian(const std::string& frame, size_t offset, size_t size) {
  uint32_t value = 0;
  for (size_t index = 0; index < size; ++index) {
    value = value << 8 | static_cast<uint8_t>(frame[offset + index]);
  }
  return value;
}

void WriteBigEndian(std::string& frame, size_t offset, size_t size, uint32_t value) {
  for (size_t index = size; index-- > 0; value >>= 8)
    frame[offset + index] = static_cast<char>(value);
}

// Returns the one's complement sum of `sum` and the 16-bit words in [begin, end).
uint32_t SumWords(const std::string& frame, size_t begin, size_t end, uint32_t sum = 0) {
  for (size_t offset = begin; offset < end; offset += 2) sum += ReadBigEndian(frame, offset, 2);
  while (sum > 0xFFFF) sum = (sum & 0xFFFF) + (sum >> 16);
  return sum;
}

// Returns an offload frame with the headers of `frame` and its payload bytes in [begin, end).
std::string SliceFrame(const std::string& frame, size_t tcp_offset, size_t payload_offset,
                       size_t begin, size_t end) {
  std::string slice = frame.substr(0, payload_offset) + frame.substr(begin, end - begin);
  WriteBigEndian(slice, kIpOffset + 2, 2, slice.size() - kIpOffset);  // Total length.
  WriteBigEndian(slice, kIpOffset + 10, 2, 0);                        // Header checksum.
  WriteBigEndian(slice, kIpOffset + 10, 2, ~SumWords(slice, kIpOffset, tcp_offset));
  const uint32_t sequence_number = ReadBigEndian(frame, tcp_offset + 4, 4);
  WriteBigEndian(slice, tcp_offset + 4, 4, sequence_number + (begin - payload_offset));
  if (end < frame.size()) slice[tcp_offset + 13] &= ~kTcpFinAndPushFlags;
  // With checksum offload, the TCP checksum field holds the sum of the pseudo-header only.
  const uint32_t protocol_and_length = 6 + (slice.size() - tcp_offset);
  WriteBigEndian(slice, tcp_offset + 16, 2,
                 SumWords(slice, kIpOffset + 12, kIpOffset + 20, protocol_and_length));
  return slice;
}

}  // namespace

std::vector<std::string> ApplyLoss(std::string frame, const std::function<bool()>& is_lost) {
  std::vector<std::string> frames;
  if (frame[kGsoTypeOffset] != kGsoTcpV4) {
    if (!is_lost()) frames.push_back(std::move(frame));
    return frames;
  }
  const size_t segment_size =
      ReadBigEndian(frame, kGsoSizeOffset, 1) | ReadBigEndian(frame, kGsoSizeOffset + 1, 1) << 8;
  const size_t tcp_offset = kIpOffset + 4 * (ReadBigEndian(frame, kIpOffset, 1) & 15);
  const size_t payload_offset = tcp_offset + 4 * (ReadBigEndian(frame, tcp_offset + 12, 1) >> 4);
  size_t begin = payload_offset;
  for (size_t offset = payload_offset; offset < frame.size(); offset += segment_size) {
    if (!is_lost()) continue;
    if (offset > begin)
      frames.push_back(SliceFrame(frame, tcp_offset, payload_offset, begin, offset));
    begin = offset + segment_size;
  }
  if (begin == payload_offset) {
    frames.push_back(std::move(frame));
  } else if (begin < frame.size()) {
    frames.push_back(SliceFrame(frame, tcp_offset, payload_offset, begin, frame.size()));
  }
  return frames;
}

}  // namespace seqsplit
