#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

// Protects a sequence of chunks, so that a changed, dropped, repeated or reordered one is detected.
// One object either encodes or decodes.
class ArchiveChunkCodec {
 public:
  virtual ~ArchiveChunkCodec() = default;

  // Returns the number of bytes that EncodeChunk adds.
  virtual size_t GetOverhead() const = 0;

  // `associated_data` is covered by the checksum, and is not a part of the result.
  virtual std::string EncodeChunk(std::string_view payload, std::string_view associated_data) = 0;

  // Returns nothing unless `chunk` is the next of the sequence.
  virtual std::optional<std::string> DecodeChunk(std::string_view chunk,
                                                 std::string_view associated_data) = 0;
};

// Appends to each chunk a SHA-256 hash that also covers the previous chunk's.
std::unique_ptr<ArchiveChunkCodec> CreateChecksumCodec();

struct EncryptingCodec {
  std::unique_ptr<ArchiveChunkCodec> codec;
  std::string parameters;  // Not secret. It has kEncryptionParametersSize bytes.
};

inline constexpr size_t kEncryptionParametersSize = 57;

// Uses libsodium's secretstream (XChaCha20-Poly1305), with a key from Argon2id and a random salt.
Result<EncryptingCodec> CreateEncryptingCodec(const std::string& passphrase);

// Fails with kUnauthenticated if `parameters` are from another passphrase.
Result<std::unique_ptr<ArchiveChunkCodec>> CreateDecryptingCodec(const std::string& passphrase,
                                                                 std::string_view parameters);

}  // namespace seqsplit
