#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "cluster/session_context.h"
#include "cluster/spans/owner_index.h"

namespace seqsplit {

// The response for which a span is cached.
struct SpanOrigin {
  std::string response_id;
  std::string first_block_key;
  wire::Plan plan;
  std::string principal;
  std::string document_key;
  std::vector<std::string> prefix_keys;  // This and the next are as in SpanOwner.
  bool is_unstored = false;

  wire::SpanOwner BuildOwner() const;
};

SpanOrigin BuildSpanOrigin(const wire::ResponseHeader& header, const std::string& block_keys);
// Returns the request that last used `file`.
SpanOrigin BuildSpanOrigin(const wire::SpanFileMetadata& file);

using SpanOwnerPredicate = std::function<bool(const wire::SpanOwner&)>;

struct CachedSpan {
  std::string name;
  wire::SpanIdentity identity;
  SpanOrigin origin;                   // Of the latest pin.
  std::set<std::string> response_ids;  // Of every pin.
  // The latest requests that have all of its tokens. A complete span without any is erased.
  std::vector<wire::SpanOwner> owners;
  std::vector<SharedBytes> chunks;  // The first layers.
  std::vector<uint64_t> checksums;  // Of each chunk, when it was stored.
  int64_t complete_byte_count = 0;  // Of all layers.
  int64_t index_byte_count = 0;     // Of its other fields, as of its latest pin.
  Instant last_use_time;
  // This node has had the whole context with it, from which it answers a follow-up without a
  // transfer.
  bool is_in_whole_context = false;
  bool is_erased = false;       // It is dropped with its last pin.
  bool may_be_corrupt = false;  // Implies `is_erased`.
};

uint64_t ComputeChecksum(std::string_view bytes);

// Keeps a span in its cache. The cache is not notified of a release; see SpanCache::EvictSpans.
using SpanPin = std::shared_ptr<const CachedSpan>;

// The spans that this node holds in memory. It keeps the scheduler's directory up to date.
class SpanCache {
 public:
  explicit SpanCache(SessionContext& context) : context_(context) {}

  // Returns the span, and adds it without chunks if it is absent. `origin` becomes an owner unless
  // the span continues after `usable_end`, with the tokens of another request.
  SpanPin PinSpan(const wire::SpanIdentity& identity, const SpanOrigin& origin,
                  int usable_end = std::numeric_limits<int>::max());
  // Gives the span `owner` if it is present and has none.
  void AdoptOwner(const std::string& name, const wire::SpanOwner& owner);

  void MarkAsWholeContext(const CachedSpan& span) {
    spans_.at(span.name)->is_in_whole_context = true;
  }

  // Returns null if the span is absent.
  SpanPin FindSpan(const std::string& name) const;

  bool IsComplete(const CachedSpan& span) const;

  // Stores the chunk and returns true if the span is present and `layer` is its next layer.
  bool AppendChunk(const std::string& name, int layer, SharedBytes bytes, uint64_t checksum);

  // Returns the complete spans of which some part is usable for these tokens under `plan`. This
  // counts as their use. An erased span is offered only to a response that has used it, so that
  // deleting another record of its document does not turn a takeover into a rebuild.
  std::vector<wire::SpanIdentity> OfferUsableSpans(const std::string& response_id, const Plan& plan,
                                                   const std::string& block_keys);

  // Removes these owners from every span, and erases the spans that lose their last one. It drops
  // those of them that are unpinned.
  void EraseOwners(const SpanOwnerPredicate& is_erased);
  // Removes each owner with `store: false` whose response has not been active for a retry's time.
  // One that ended before its first token has no record, whose expiry would erase its context.
  void ExpireUnstoredOwners(const std::function<bool(const std::string& response_id)>& is_active);
  void EraseCorruptSpans(const std::string& first_block_key);
  // Drops the unpinned spans that are incomplete, erased or expired, and then others until all
  // spans take at most `limit_bytes` when they are complete, with the index entries of spans and
  // files: parts of contexts before whole ones, and the least recently used first.
  void EvictSpans(int64_t limit_bytes);

  // The scheduler's directory has a span with a listed file, whether or not it is in memory.
  void ListFile(const std::string& name, const wire::SpanFileMetadata& file);
  void UnlistFile(const std::string& name);

  // Sends the changes since the last call to the scheduler, or all spans if it has changed.
  void PublishChanges();
  void HandleUpdateAck(const NodeId& scheduler, const wire::CacheUpdateAck& ack);

  void HandleConnectionReset(const NodeId& peer);

  // Returns the size of `layer_count` of the span's chunks, from their mean size.
  int64_t EstimateBytes(const CachedSpan& span, int64_t layer_count) const;
  // With the index entries of spans and listed files.
  int64_t CountBytes() const { return span_byte_count_ + file_index_byte_count_; }
  // Returns the size of the unpinned spans of whole contexts, as of the latest EvictSpans.
  int64_t GetCachedContextBytes() const { return cached_context_bytes_; }

 private:
  struct ListedFile {
    wire::CacheUpdate::Span span;
    int64_t index_byte_count = 0;  // Of this, and of the entry in SpanFiles.
  };

  void AddOwner(CachedSpan& span, wire::SpanOwner owner);
  void RemoveOwners(CachedSpan& span, const SpanOwnerPredicate& is_removed);
  int64_t CountSpanBytes(const CachedSpan& span) const;
  void RemoveSpan(const std::string& name);

  SessionContext& context_;
  std::map<std::string, std::shared_ptr<CachedSpan>> spans_;
  std::map<std::string, ListedFile> listed_files_;
  OwnerIndex<wire::SpanOwner> owner_index_;
  int64_t span_byte_count_ = 0;  // The sum of CountSpanBytes.
  int64_t file_index_byte_count_ = 0;
  std::set<std::string> changed_names_;
  std::map<std::string, Instant> unstored_activity_times_;  // By the response ID of an owner.
  int64_t cached_context_bytes_ = 0;
  std::pair<NodeId, uint64_t> informed_scheduler_;  // Its ID and incarnation.
  // By scheduler, the latest update on the repair lane.
  std::map<NodeId, uint64_t> unacknowledged_update_ids_;
};

}  // namespace seqsplit
