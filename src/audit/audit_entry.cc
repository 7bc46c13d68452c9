#include "audit/audit_entry.h"

#include <zlib.h>

#include <algorithm>
#include <chrono>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

constexpr uint32_t kMaxDecodedByteCount = 64 << 20;

Bytef* GetZlibPointer(std::string& bytes) { return reinterpret_cast<Bytef*>(bytes.data()); }

}  // namespace

int64_t ReadAuditClockMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

std::string FormatAuditIdPrefix(int64_t unix_ms) {
  constexpr int64_t kMaxUnixMs = (int64_t{1} << 48) - 1;
  return fmt::format("audit_{:012x}", std::clamp<int64_t>(unix_ms, 0, kMaxUnixMs));
}

AuditEntry CreateAuditEntry(std::string action, std::string node_id) {
  const int64_t unix_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  AuditEntry entry;
  entry.set_unix_ms(unix_us / 1000);
  entry.set_id(fmt::format("{}{:03x}{}", FormatAuditIdPrefix(entry.unix_ms()), unix_us % 1000,
                           EncodeHex(GenerateRandomBytes(5))));
  entry.set_action(std::move(action));
  entry.set_node_id(std::move(node_id));
  return entry;
}

std::string EncodeAuditEntries(std::span<const AuditEntry> entries) {
  wire::AuditEntryList list;
  list.mutable_entries()->Add(entries.begin(), entries.end());
  std::string serialized = list.SerializeAsString();
  wire::CompressedAuditEntries compressed;
  compressed.set_byte_count(serialized.size());
  uLongf stream_size = compressBound(serialized.size());
  std::string& stream = compressed.mutable_zlib_stream()->assign(stream_size, '\0');
  if (compress(GetZlibPointer(stream), &stream_size, GetZlibPointer(serialized),
               serialized.size()) != Z_OK)
    throw std::bad_alloc();
  stream.resize(stream_size);
  return compressed.SerializeAsString();
}

Result<std::vector<AuditEntry>> DecodeAuditEntries(const std::string& bytes) {
  wire::CompressedAuditEntries compressed;
  if (compressed.ParseFromString(bytes) && compressed.byte_count() <= kMaxDecodedByteCount) {
    uLongf byte_count = compressed.byte_count();
    std::string serialized(byte_count, '\0');
    std::string& stream = *compressed.mutable_zlib_stream();
    wire::AuditEntryList list;
    if (uncompress(GetZlibPointer(serialized), &byte_count, GetZlibPointer(stream),
                   stream.size()) == Z_OK &&
        list.ParseFromString(serialized)) {
      return std::vector(std::move_iterator(list.mutable_entries()->begin()),
                         std::move_iterator(list.mutable_entries()->end()));
    }
  }
  return MakeError(ErrorCode::kDataCorrupt, "A part of the audit log cannot be decoded.");
}

}  // namespace seqsplit
