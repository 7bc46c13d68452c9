#include "store/span_store.h"

#include <fcntl.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/crypto.h"
#include "base/file.h"
#include "base/free_space.h"
#include "cluster/spans/span_cache.h"
#include "cluster/spans/span_identity.h"
#include "store/uncached_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// A file of another format is erased. Those of "seqspan1" name no owner.
constexpr uint64_t kFormatId = 0x326e'6170'7371'6573;  // "seqspan2"
constexpr size_t kBurstByteCount = size_t{1} << 20;

// The last bytes of a file. A serialized wire::SpanFileTrailer precedes it.
struct Footer {
  uint64_t trailer_byte_count = 0;
  uint64_t trailer_checksum = 0;
  uint64_t format_id = kFormatId;
};

struct LocatedTrailer {
  wire::SpanFileTrailer trailer;
  int64_t offset = 0;
};

std::unexpected<Error> MakeCorruptionError(const UncachedFile& file) {
  return MakeError(ErrorCode::kDataCorrupt, "{} has a wrong checksum", file.GetPath().string());
}

Result<LocatedTrailer> ReadTrailer(const UncachedFile& file) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t file_byte_count, file.GetSize());
  const int64_t footer_offset = file_byte_count - int64_t{sizeof(Footer)};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string footer_bytes,
                            file.ReadBytes(footer_offset, sizeof(Footer)));
  Footer footer;
  std::memcpy(&footer, footer_bytes.data(), sizeof(Footer));
  if (footer.format_id != kFormatId || std::cmp_greater(footer.trailer_byte_count, footer_offset))
    return MakeCorruptionError(file);
  LocatedTrailer located{.offset = footer_offset - static_cast<int64_t>(footer.trailer_byte_count)};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes,
                            file.ReadBytes(located.offset, footer.trailer_byte_count));
  if (ComputeChecksum(bytes) != footer.trailer_checksum || !located.trailer.ParseFromString(bytes))
    return MakeCorruptionError(file);
  return located;
}

Status WriteTrailer(const UncachedFile& file, const LocatedTrailer& located) {
  std::string bytes = located.trailer.SerializeAsString();
  const Footer footer{bytes.size(), ComputeChecksum(bytes)};
  bytes += ViewAsBytes(std::span(&footer, 1));
  SEQSPLIT_RETURN_IF_ERROR(file.WriteBytes(located.offset, bytes));
  return file.Truncate(located.offset + std::ssize(bytes));
}

// The disk then stays free for as long as the burst took.
Status WriteBurst(const UncachedFile& file, int64_t offset, const std::string& bytes) {
  const auto start_time = std::chrono::steady_clock::now();
  SEQSPLIT_RETURN_IF_ERROR(file.WriteBytes(offset, bytes));
  std::this_thread::sleep_for(std::chrono::steady_clock::now() - start_time);
  return {};
}

Status WriteContents(const UncachedFile& file, const WriteSpanFile& command) {
  LocatedTrailer located;
  *located.trailer.mutable_metadata() = command.metadata;
  located.trailer.set_cipher_key(GenerateRandomBytes(StreamCipher::kKeySize));
  StreamCipher cipher(located.trailer.cipher_key());
  std::string burst;
  const auto flush_burst = [&] {
    cipher.ApplyKeystream(burst);
    Status status = WriteBurst(file, located.offset, burst);
    located.offset += std::ssize(burst);
    burst.clear();
    return status;
  };
  for (const WriteSpanFile::Chunk& chunk : command.chunks) {
    const std::string_view kept = std::string_view(*chunk.bytes).substr(0, chunk.kept_byte_count);
    located.trailer.add_chunk_byte_counts(std::ssize(kept));
    located.trailer.add_chunk_checksums(ComputeChecksum(kept));
    if (ComputeChecksum(*chunk.bytes) != chunk.checksum)
      return MakeError(ErrorCode::kDataCorrupt, "a cached chunk has changed in memory");
    for (std::string_view rest = kept; !rest.empty();) {
      const std::string_view part = rest.substr(0, kBurstByteCount - burst.size());
      burst += part;
      rest.remove_prefix(part.size());
      if (burst.size() == kBurstByteCount) SEQSPLIT_RETURN_IF_ERROR(flush_burst());
    }
  }
  SEQSPLIT_RETURN_IF_ERROR(flush_burst());
  SEQSPLIT_RETURN_IF_ERROR(WriteTrailer(file, located));
  return file.Sync();
}

Status EraseFile(const fs::path& path) {
  const Result<UncachedFile> file = UncachedFile::Open(path, O_RDWR | O_NOFOLLOW);
  if (!file)
    return file.error().code == ErrorCode::kNotFound ? Status() : std::unexpected(file.error());
  const int64_t end = file->GetSize().value_or(0);
  const Result<LocatedTrailer> located = ReadTrailer(*file);
  // A damaged trailer can still hold the key. No trailer is larger than a burst.
  const int64_t begin = located ? located->offset : end - std::min<int64_t>(end, kBurstByteCount);
  Status status = file->WriteBytes(begin, std::string(end - begin, '\0'));
  if (std::remove(path.c_str()) != 0) return MakeSystemError("remove", path);
  return status;
}

}  // namespace

std::vector<wire::SpanFileMetadata> SpanStore::ListSpans() const {
  std::vector<wire::SpanFileMetadata> files;
  std::error_code ignored_error;  // The first write creates the directory.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, ignored_error)) {
    const Result<UncachedFile> file = UncachedFile::Open(entry.path(), O_RDONLY);
    const Result<LocatedTrailer> located =
        file ? ReadTrailer(*file) : std::unexpected(file.error());
    if (located && entry == GetPath(ComputeSpanName(located->trailer.metadata().identity()))) {
      files.push_back(located->trailer.metadata());
    } else {
      std::ignore = EraseFile(entry.path());
    }
  }
  return files;
}

Status SpanStore::WriteSpan(const WriteSpanFile& command) const {
  std::error_code ignored_error;  // Creating the file reports the cause.
  fs::create_directory(directory_, ignored_error);
  SEQSPLIT_RETURN_IF_ERROR(CheckFreeSpace(directory_, command.metadata.byte_count()));
  const fs::path path = GetPath(command.name);
  SEQSPLIT_ASSIGN_OR_RETURN(const UncachedFile file,
                            UncachedFile::Open(path, O_WRONLY | O_CREAT | O_EXCL));
  SEQSPLIT_RETURN_IF_ERROR(WriteContents(file, command));
  SEQSPLIT_ASSIGN_OR_RETURN(const UncachedFile directory, UncachedFile::Open(directory_, O_RDONLY));
  return directory.Sync();
}

Result<std::vector<SharedBytes>> SpanStore::ReadSpan(const ReadSpanFile& command) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const UncachedFile file,
                            UncachedFile::Open(GetPath(command.name), O_RDONLY));
  std::shared_lock lock(trailer_mutex_);
  SEQSPLIT_ASSIGN_OR_RETURN(const LocatedTrailer located, ReadTrailer(file));
  lock.unlock();
  const wire::SpanFileTrailer& trailer = located.trailer;
  const int layer_count = trailer.chunk_byte_counts_size();
  if (trailer.chunk_checksums_size() != layer_count) return MakeCorruptionError(file);
  StreamCipher cipher(trailer.cipher_key());
  std::vector<SharedBytes> chunks;
  int64_t offset = 0;
  for (int layer = 0; layer < std::min(layer_count, command.end_layer); ++layer) {
    const int64_t byte_count = trailer.chunk_byte_counts(layer);
    if (layer < command.first_layer) {
      std::string skipped_keystream(byte_count, '\0');
      cipher.ApplyKeystream(skipped_keystream);
    } else {
      SEQSPLIT_ASSIGN_OR_RETURN(std::string chunk, file.ReadBytes(offset, byte_count));
      cipher.ApplyKeystream(chunk);
      if (ComputeChecksum(chunk) != trailer.chunk_checksums(layer))
        return MakeCorruptionError(file);
      chunks.push_back(ShareBytes(std::move(chunk)));
    }
    offset += byte_count;
  }
  return chunks;
}

Status SpanStore::RenewSpan(const RenewSpanFile& command) const {
  SEQSPLIT_ASSIGN_OR_RETURN(const UncachedFile file,
                            UncachedFile::Open(GetPath(command.name), O_RDWR));
  SEQSPLIT_ASSIGN_OR_RETURN(LocatedTrailer located, ReadTrailer(file));
  *located.trailer.mutable_metadata()->mutable_last_use() = command.last_use;
  const std::lock_guard lock(trailer_mutex_);
  return WriteTrailer(file, located);
}

Status SpanStore::EraseSpan(const std::string& name) const { return EraseFile(GetPath(name)); }

}  // namespace seqsplit
