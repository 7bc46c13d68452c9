#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "cluster/session_context.h"

namespace seqsplit {

// The response for which a span is cached.
struct SpanOrigin {
  std::string response_id;
  std::string document_key;
  wire::Plan plan;
};

struct CachedSpan {
  std::string name;
  wire::SpanIdentity identity;
  SpanOrigin origin;                   // Of the latest pin.
  std::set<std::string> response_ids;  // Of every pin.
  std::vector<SharedBytes> chunks;     // The first layers.
  std::vector<uint64_t> checksums;     // Of each chunk, when it was stored.
  int64_t complete_byte_count = 0;     // Of all layers.
  Instant last_use_time;
  bool is_erased = false;  // Its document was deleted, so it is dropped with its last pin.
};

uint64_t ComputeChecksum(const std::string& bytes);

// Keeps a span in its cache. The cache is not notified of a release; see SpanCache::EvictSpans.
using SpanPin = std::shared_ptr<const CachedSpan>;

// The spans that this node holds, in memory only. It keeps the scheduler's directory up to date.
class SpanCache {
 public:
  explicit SpanCache(SessionContext& context) : context_(context) {}

  // Returns the span, and adds it without chunks if it is absent.
  SpanPin PinSpan(const wire::SpanIdentity& identity, const SpanOrigin& origin);

  // Returns null if the span is absent.
  SpanPin FindSpan(const std::string& name) const;

  bool IsComplete(const CachedSpan& span) const;

  // Stores the chunk and returns true if the span is present and `layer` is its next layer.
  bool AppendChunk(const std::string& name, int layer, SharedBytes bytes, uint64_t checksum);

  // Returns the complete spans of which some part is usable for these tokens under `plan`.
  std::vector<wire::SpanIdentity> ListUsableSpans(const Plan& plan,
                                                  const std::string& block_keys) const;

  // Returns the keys of the documents that have spans cached for `response_id`.
  std::set<std::string> FindDocumentKeys(const std::string& response_id) const;

  void EraseDocument(const std::string& document_key);

  // Drops the unpinned spans that are incomplete, erased or expired, and then the least recently
  // used ones until the unpinned spans take at most `limit_bytes`.
  void EvictSpans(int64_t limit_bytes);

  // Sends the changes since the last call to the scheduler, or all spans if it has changed.
  void PublishChanges();

  void HandleConnectionReset(const NodeId& peer);

  // Returns the size of `layer_count` of the span's chunks, from their mean size.
  int64_t EstimateBytes(const CachedSpan& span, int64_t layer_count) const;
  int64_t CountBytes() const;

 private:
  void RemoveSpan(const std::string& name);

  SessionContext& context_;
  std::map<std::string, std::shared_ptr<CachedSpan>> spans_;
  std::set<std::string> changed_names_;
  std::pair<NodeId, uint64_t> informed_scheduler_;  // Its ID and incarnation.
};

}  // namespace seqsplit
