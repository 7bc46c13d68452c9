#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/lease.h"
#include "cluster/spans/memory_ledger.h"
#include "cluster/spans/span_reader.h"

namespace seqsplit {

// Moves chunks between the caches of nodes. A source sends the chunks that it has and each further
// one as it gets it, whether it computes or receives it, so every consumer can be a relay.
// This node's span files take precedence over any other source.
class SpanExchange {
 public:
  using Fetch = SpanFetch;
  using FetchHandle = SpanFetchHandle;

  // `build_ledger` returns the ledger of the whole node.
  SpanExchange(SessionContext& context, SpanCache& cache, SpanFiles& files,
               std::function<MemoryLedger()> build_ledger)
      : context_(context),
        cache_(cache),
        files_(files),
        build_ledger_(std::move(build_ledger)),
        reader_(context, files) {}

  // Unless the span is complete, queues a read of its file if it has one, and otherwise subscribes
  // to the rest of it if its source is another node.
  FetchHandle StartFetch(Fetch fetch);

  void HandleFileRead(const SpanFileRead& read);
  // Starts the queued reads, and subscribes in place of those whose file is lost. Returns the spans
  // that have no source left.
  std::set<SpanPin> AdvanceFileReads();
  bool IsReadingFiles() const { return reader_.IsReading(); }

  // Stores a chunk and sends it to subscribers. Returns false if it is not the span's next chunk.
  bool AddChunk(const std::string& name, int layer, SharedBytes bytes);

  // Returns false unless the chunk has the right checksum and is the next one of a span.
  bool HandleChunk(const NodeId& sender, const wire::SpanChunk& chunk, const SharedBytes& bytes);
  void HandleSubscription(const NodeId& sender, const wire::SpanSubscription& subscription);
  // Tells a background subscriber that it needs another source if this node has only a part of the
  // span, as an abandoned copy leaves, and neither fetches nor, by `is_computed`, computes the
  // rest.
  void ReportAbandonedSpan(const NodeId& sender, const wire::SpanSubscription& subscription,
                           const std::function<bool(const SpanPin&)>& is_computed);
  void HandleUnsubscription(const NodeId& sender, const wire::SpanUnsubscription& unsubscription);
  void HandleAbsence(const NodeId& sender, const wire::SpanAbsence& absence);
  // True if the source of a background fetch has replied that it lacks the span.
  bool IsAbsent(const FetchHandle& fetch) const;
  void HandleDelay(const NodeId& sender, const wire::SpanDelay& delay);
  // True if a source has just replied that a fetch with `priority` waits behind other transfers.
  bool IsDelayed(int64_t priority) const;
  void HandleConnectionReset(const NodeId& peer);
  void HandleTick();

  // Returns how long this node's link needs, in its busier direction, for the chunks that tasks
  // here or elsewhere have subscribed to and not yet received. It counts only the tasks
  // whose priority `is_counted` accepts.
  Duration PredictTransferBacklog(const std::function<bool(int64_t)>& is_counted) const;

  // Holds back the chunks, queued ones too, of the tasks with these priorities.
  void SetPausedPriorities(std::set<int64_t> priorities);

  // Adds the spans that are being sent, whose chunks the transport's queues keep in memory.
  void AddToLedger(MemoryLedger& ledger) const;
  // Cancels the outgoing transfers with `role`. Returns false if there is none.
  bool CancelTransfers(MemoryRole role);

 private:
  struct Subscription {
    std::weak_ptr<const Fetch> fetch;
    NodeId source;
    uint64_t id = 0;
    Lease lease;
    bool is_absent = false;
    Instant delay_end_time = Instant::min();
  };
  struct Subscriber {
    std::string name;
    Lane lane = Lane::kBulk;
    SendOrder order;
    int next_layer = 0;
    int received_layer_count = 0;  // As of the latest renewal.
    uint64_t transfer_id = 0;
    Lease lease;
    SpanPin span;            // Null while the cache lacks it.
    FetchHandle file_fetch;  // Set if the span is read from its file for this subscriber.
    // The layers that are being read or sent, if the whole span does not fit in the budget.
    int part_end_layer = 0;
    int64_t part_byte_count = 0;
    Instant progress_time = Instant::min();  // When received_layer_count last grew.

    MemoryRole GetRole() const {
      return lane == Lane::kBulk ? MemoryRole::kPrefill : MemoryRole::kStandby;
    }
  };

  bool StoreChunk(const std::string& name, int layer, SharedBytes bytes, uint64_t checksum);
  bool IsBehindOtherTransfers(const Subscriber& subscriber) const;
  bool IsReadAheadFull() const;
  void StartFileRead(const NodeId& peer, Subscriber& subscriber,
                     const wire::SpanFileMetadata& file);
  void StartPartRead(Subscriber& subscriber, const wire::SpanFileMetadata& file,
                     int64_t limit_bytes);
  void HandlePartRead(const SpanFileRead& read);
  void AddSubscription(const FetchHandle& fetch);
  void SendSubscription(const Subscription& subscription, const Fetch& fetch);
  void SendUnsubscription(const Subscription& subscription);
  void RestartSubscriptions(const NodeId& source);
  bool IsPaused(const Subscriber& subscriber) const {
    return subscriber.lane == Lane::kBulk && paused_priorities_.contains(subscriber.order.priority);
  }
  void SendChunks(const NodeId& peer, Subscriber& subscriber);
  void SendNextChunk(const NodeId& peer, Subscriber& subscriber, SharedBytes bytes,
                     uint64_t checksum);
  template <typename Predicate>
  void RemoveSubscribers(Predicate should_remove);

  SessionContext& context_;
  SpanCache& cache_;
  SpanFiles& files_;
  std::function<MemoryLedger()> build_ledger_;
  SpanReader reader_;
  std::set<int64_t> paused_priorities_;
  std::vector<Subscription> subscriptions_;
  // By peer and subscription ID. An entry outlives its last chunk, so that a renewal that crosses
  // queued chunks does not send them again.
  std::map<std::pair<NodeId, uint64_t>, Subscriber> subscribers_;
};

}  // namespace seqsplit
