#include "backup/chunk_codec.h"

#include <sodium.h>

#include <array>

#include "base/crypto.h"

namespace seqsplit {
namespace {

// Both are a part of format version 1. They are RFC 9106's values for limited memory.
constexpr uint64_t kArgon2PassCount = 3;
constexpr size_t kArgon2MemoryBytes = size_t{64} << 20;

constexpr size_t kChecksumSize = 32;
constexpr size_t kSaltSize = crypto_pwhash_argon2id_SALTBYTES;
constexpr size_t kStreamHeaderSize = crypto_secretstream_xchacha20poly1305_HEADERBYTES;
constexpr size_t kStreamOverhead = crypto_secretstream_xchacha20poly1305_ABYTES;
// The parameters end with an empty chunk, which distinguishes a wrong passphrase from damage.
static_assert(kEncryptionParametersSize == kSaltSize + kStreamHeaderSize + kStreamOverhead);

using StreamKey = std::array<unsigned char, crypto_secretstream_xchacha20poly1305_KEYBYTES>;
using StreamState = crypto_secretstream_xchacha20poly1305_state;

const unsigned char* GetInputPointer(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* GetOutputPointer(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

class ChecksumCodec final : public ArchiveChunkCodec {
 public:
  size_t GetOverhead() const override { return kChecksumSize; }

  std::string EncodeChunk(std::string_view payload, std::string_view associated_data) override {
    UpdateChecksum(payload, associated_data);
    return std::string(payload) + checksum_;
  }

  std::optional<std::string> DecodeChunk(std::string_view chunk,
                                         std::string_view associated_data) override {
    if (chunk.size() < kChecksumSize) return std::nullopt;
    const std::string_view payload = chunk.substr(0, chunk.size() - kChecksumSize);
    UpdateChecksum(payload, associated_data);
    if (!chunk.ends_with(checksum_)) return std::nullopt;
    return std::string(payload);
  }

 private:
  void UpdateChecksum(std::string_view payload, std::string_view associated_data) {
    checksum_ = Sha256().Update(checksum_).Update(associated_data).Update(payload).Finish();
  }

  std::string checksum_;
};

class SecretStreamCodec final : public ArchiveChunkCodec {
 public:
  explicit SecretStreamCodec(const StreamState& state) : state_(state) {}

  size_t GetOverhead() const override { return kStreamOverhead; }

  std::string EncodeChunk(std::string_view payload, std::string_view associated_data) override {
    std::string chunk(payload.size() + kStreamOverhead, '\0');
    crypto_secretstream_xchacha20poly1305_push(
        &state_, GetOutputPointer(chunk), nullptr, GetInputPointer(payload), payload.size(),
        GetInputPointer(associated_data), associated_data.size(),
        crypto_secretstream_xchacha20poly1305_TAG_MESSAGE);
    return chunk;
  }

  std::optional<std::string> DecodeChunk(std::string_view chunk,
                                         std::string_view associated_data) override {
    if (chunk.size() < kStreamOverhead) return std::nullopt;
    std::string payload(chunk.size() - kStreamOverhead, '\0');
    if (crypto_secretstream_xchacha20poly1305_pull(
            &state_, GetOutputPointer(payload), nullptr, nullptr, GetInputPointer(chunk),
            chunk.size(), GetInputPointer(associated_data), associated_data.size()) != 0) {
      return std::nullopt;
    }
    return payload;
  }

 private:
  StreamState state_;
};

Result<StreamKey> DeriveKey(const std::string& passphrase, std::string_view salt) {
  StreamKey key;
  if (sodium_init() < 0 || crypto_pwhash(key.data(), key.size(), passphrase.data(),
                                         passphrase.size(), GetInputPointer(salt), kArgon2PassCount,
                                         kArgon2MemoryBytes, crypto_pwhash_ALG_ARGON2ID13) != 0) {
    return MakeError(ErrorCode::kInternal,
                     "cannot derive a key from the passphrase, which needs {} MiB of memory",
                     kArgon2MemoryBytes >> 20);
  }
  return key;
}

}  // namespace

std::unique_ptr<ArchiveChunkCodec> CreateChecksumCodec() {
  return std::make_unique<ChecksumCodec>();
}

Result<EncryptingCodec> CreateEncryptingCodec(const std::string& passphrase) {
  const std::string salt = GenerateRandomBytes(kSaltSize);
  SEQSPLIT_ASSIGN_OR_RETURN(const StreamKey key, DeriveKey(passphrase, salt));
  StreamState state;
  std::string stream_header(kStreamHeaderSize, '\0');
  crypto_secretstream_xchacha20poly1305_init_push(&state, GetOutputPointer(stream_header),
                                                  key.data());
  auto codec = std::make_unique<SecretStreamCodec>(state);
  std::string parameters = salt + stream_header + codec->EncodeChunk("", "");
  return EncryptingCodec{std::move(codec), std::move(parameters)};
}

Result<std::unique_ptr<ArchiveChunkCodec>> CreateDecryptingCodec(const std::string& passphrase,
                                                                 std::string_view parameters) {
  SEQSPLIT_ASSIGN_OR_RETURN(const StreamKey key,
                            DeriveKey(passphrase, parameters.substr(0, kSaltSize)));
  StreamState state;
  crypto_secretstream_xchacha20poly1305_init_pull(
      &state, GetInputPointer(parameters.substr(kSaltSize)), key.data());
  auto codec = std::make_unique<SecretStreamCodec>(state);
  if (!codec->DecodeChunk(parameters.substr(kSaltSize + kStreamHeaderSize), "")) {
    return MakeError(ErrorCode::kUnauthenticated, "the passphrase is wrong");
  }
  return codec;
}

}  // namespace seqsplit
