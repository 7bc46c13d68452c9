#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/spans/span_cache.h"
#include "cluster/stored_context.h"

namespace seqsplit {

// The index of the spans on this node's disk. It decides what is written and erased; SpanExchange
// reads the files. They are a cache: a span whose file is lost is recomputed. A file that no handle
// keeps expires as a cached span does, unless it is in a stored context. See
// journal/spans-on-disk.md.
class SpanFiles {
 public:
  struct Request {
    SpanOrigin origin;
    wire::SpanIdentity identity;  // Of the file.
    std::string source_name;      // Of the cached span that starts with the file's blocks.
  };
  // Keeps a span's file, but not its memory.
  using Handle = std::shared_ptr<const Request>;

  SpanFiles(SessionContext& context, SpanCache& cache) : context_(context), cache_(cache) {}

  // The file is written once the span is complete in the cache, if the disk has room for it. It
  // holds CutSpan(identity, usable_end), because later blocks are the text of another request.
  Handle KeepSpan(const wire::SpanIdentity& identity, int usable_end, const SpanOrigin& origin);

  // False on a node that stores nothing, while kept files fill their limit, and for a while after a
  // failed write.
  bool IsWritable() const {
    return has_disk_ && !is_at_limit_ && context_.GetTime() >= next_write_time_;
  }

  // True if the files that handles keep, with `added_bytes` more, leave room for first copies.
  bool HasRoomForSpares(int64_t added_bytes) const;

  // Returns null unless the span has a synced file. The pointer is valid until the next change.
  const wire::SpanFileMetadata* FindFile(const std::string& name) const;
  bool Contains(const std::string& name) const { return FindFile(name) != nullptr; }

  // As SpanCache::OfferUsableSpans.
  std::vector<wire::SpanIdentity> OfferUsableSpans(const std::string& response_id, const Plan& plan,
                                                   const std::string& block_keys);

  // Erases the files whose last use `is_erased` accepts. One that a handle keeps is erased with its
  // last handle. If `is_erased` accepts a use, it must accept it at any earlier `unix_ms`.
  void EraseUses(const std::function<bool(const wire::SpanFileUse&)>& is_erased);
  void EraseCorruptFiles(const std::string& first_block_key);
  void EraseFile(const std::string& name);

  // Makes the files of `handles`, whose spans are complete in the cache, the stored context `key`.
  // It stays incomplete if a span is evicted before its write, or if that fails.
  void StoreContext(const std::string& key, std::vector<Handle> handles);
  // See SelectStoredContextsCall.
  void SelectStoredContexts(const std::set<std::string>& selected_keys);
  StoredContextsListed ListStoredContexts() const;

  void HandleFoundFiles(const SpanFilesFound& found);
  void HandleWriteResult(const SpanFileWritten& written);
  void HandleTick();

  // The first excludes the second.
  int64_t CountBytes() const { return byte_count_; }
  int64_t CountStoredContextBytes() const { return stored_context_byte_count_; }
  int64_t CountWrittenBytes() const { return written_byte_count_; }

 private:
  struct File {
    wire::SpanFileMetadata metadata;
    Instant last_use_time;
    Instant renewal_time;    // Of `metadata.last_use`.
    bool is_erased = false;  // As in CachedSpan.

    bool IsInStoredContext() const { return !metadata.last_use().stored_contexts().empty(); }
  };
  using ContextReferences = std::vector<wire::StoredContextReference>;

  int64_t& GetByteCounter(const File& file) {
    return file.IsInStoredContext() ? stored_context_byte_count_ : byte_count_;
  }
  void ReplaceUse(const std::string& name, wire::SpanFileUse use);
  // The file is erased at once, or with its last handle.
  void MarkAsErased(const std::string& name);
  // Returns the unwritten contexts that have the span `name`.
  ContextReferences ListUnwrittenContexts(const std::string& name) const;
  std::set<std::string> RemoveUnusableContexts(std::set<std::string> keys) const;
  // Adds existing files to the unwritten contexts, and drops those that wait for no write.
  void ReviewUnwrittenContexts();
  void AddFile(const std::string& name, const File& file);
  Handle FindHandle(const std::string& name) const;
  wire::SpanFileUse BuildUse(const SpanOrigin& origin) const;
  void RenewOrExpireFiles();
  // Erases files without a handle, the least recently used first, until all files take at most
  // `limit_bytes`. Returns false if that is not enough.
  bool EvictFiles(int64_t limit_bytes);
  void StartNextWrite();
  WriteSpanFile BuildWrite(const Request& request, const CachedSpan& source) const;

  SessionContext& context_;
  SpanCache& cache_;
  bool has_disk_ = false;
  bool is_at_limit_ = false;
  std::map<std::string, File> files_;
  OwnerIndex<wire::SpanFileUse> use_index_;  // Of each last use, without its `unix_ms`.
  std::multimap<std::string, std::weak_ptr<const Request>> handles_;  // By span name.
  std::optional<std::string> unsynced_name_;  // Of the file that is being written.
  // The write holds its chunks, so the cache must count them even if no session does any more.
  SpanPin write_source_;
  std::map<std::string, std::vector<Handle>> unwritten_contexts_;  // By key.
  int64_t byte_count_ = 0;
  int64_t stored_context_byte_count_ = 0;
  int64_t kept_byte_count_ = 0;  // Of the files with a handle, as of the latest review.
  int64_t written_byte_count_ = 0;
  Instant next_review_time_ = Instant::min();
  Instant next_write_time_ = Instant::min();
};

}  // namespace seqsplit
