#include "store/log_frames.h"

#include <endian.h>

#include <array>
#include <cstring>

namespace seqsplit {
namespace {

constexpr uint32_t kBigEndianMagic = 0x377f0683;  // The last bit is the checksums' byte order.
constexpr size_t kPageSizeOffset = 8;
constexpr size_t kHeaderSaltOffset = 16;
constexpr size_t kHeaderChecksumOffset = 24;
constexpr size_t kFrameSaltOffset = 8;
constexpr size_t kFrameChecksumOffset = 16;
constexpr size_t kFrameHeaderByteCount = 24;

using WordPair = std::array<uint32_t, 2>;

WordPair ReadWordPair(std::string_view bytes, size_t offset, bool is_big_endian = true) {
  WordPair words{};
  std::memcpy(words.data(), &bytes[offset], sizeof(words));
  for (uint32_t& word : words) word = is_big_endian ? be32toh(word) : le32toh(word);
  return words;
}

}  // namespace

uint32_t CountValidLogFrames(std::string_view log) {
  if (log.size() < kLogHeaderByteCount) return 0;
  const uint32_t magic = ReadWordPair(log, 0)[0];
  WordPair checksum{};
  const auto update_checksum = [&](std::string_view bytes) {
    for (size_t offset = 0; offset + sizeof(WordPair) <= bytes.size(); offset += sizeof(WordPair)) {
      const WordPair words = ReadWordPair(bytes, offset, magic == kBigEndianMagic);
      checksum[0] += words[0] + checksum[1];
      checksum[1] += words[1] + checksum[0];
    }
  };
  update_checksum(log.substr(0, kHeaderChecksumOffset));
  if ((magic | 1) != kBigEndianMagic || checksum != ReadWordPair(log, kHeaderChecksumOffset))
    return 0;
  const size_t frame_size = kFrameHeaderByteCount + ReadWordPair(log, kPageSizeOffset)[0];
  uint32_t frame_count = 0;
  for (size_t end = kLogHeaderByteCount + frame_size; end <= log.size(); end += frame_size) {
    const std::string_view frame = log.substr(end - frame_size, frame_size);
    update_checksum(frame.substr(0, kFrameSaltOffset));
    update_checksum(frame.substr(kFrameHeaderByteCount));
    if (ReadWordPair(frame, kFrameSaltOffset) != ReadWordPair(log, kHeaderSaltOffset) ||
        ReadWordPair(frame, kFrameChecksumOffset) != checksum) {
      break;
    }
    ++frame_count;
  }
  return frame_count;
}

}  // namespace seqsplit
