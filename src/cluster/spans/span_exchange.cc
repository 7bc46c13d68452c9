#include "cluster/spans/span_exchange.h"

#include <xxhash.h>

#include <algorithm>

#include "base/worker_id.h"

namespace seqsplit {
namespace {

// A measured rate is a peak; a link with several flows, losses and control messages carries less.
constexpr double kUsableLinkShare = 0.8;

}  // namespace

SpanExchange::FetchHandle SpanExchange::StartFetch(Fetch fetch) {
  for (const Subscription& subscription : subscriptions_) {
    FetchHandle active = subscription.fetch.lock();
    if (active && active->span == fetch.span && active->source == fetch.source &&
        active->is_background == fetch.is_background &&
        active->order.priority <= fetch.order.priority && (fetch.can_wait || !active->can_wait)) {
      return active;
    }
  }
  FetchHandle handle = std::make_shared<const Fetch>(std::move(fetch));
  if (cache_.IsComplete(*handle->span)) return handle;
  if (files_.Contains(handle->span->name)) {
    reader_.AddFetch(handle);
  } else if (handle->source != context_.view.self) {
    AddSubscription(handle);
  }
  return handle;
}

void SpanExchange::AddSubscription(const FetchHandle& fetch) {
  subscriptions_.push_back({.fetch = fetch,
                            .source = fetch->source,
                            .id = context_.CreateId(),
                            .lease = Lease(context_)});
  SendSubscription(subscriptions_.back(), *fetch);
}

void SpanExchange::HandleFileRead(const SpanFileRead& read) {
  if (read.transfer_id != 0) return HandlePartRead(read);
  if (const wire::SpanFileMetadata* file = files_.FindFile(read.name))
    cache_.AdoptOwner(read.name, BuildSpanOrigin(*file).BuildOwner());
  if (reader_.HandleRead(read).empty()) return;
  for (int layer = 0; layer < std::ssize(*read.chunks); ++layer)
    AddChunk(read.name, layer, (*read.chunks)[layer]);
}

std::set<SpanPin> SpanExchange::AdvanceFileReads() {
  std::set<SpanPin> lost_spans;
  for (const FetchHandle& fetch : reader_.TakeFailedFetches()) {
    if (cache_.IsComplete(*fetch->span)) continue;
    if (fetch->source != context_.view.self) {
      AddSubscription(fetch);
      continue;
    }
    lost_spans.insert(fetch->span);
    RemoveSubscribers(
        [&](const auto&, const Subscriber& subscriber) { return subscriber.file_fetch == fetch; });
  }
  reader_.StartReads();
  return lost_spans;
}

void SpanExchange::SendSubscription(const Subscription& subscription, const Fetch& fetch) {
  wire::SpanSubscription& message = *context_.AddMessage(fetch.source).mutable_span_subscription();
  message.set_subscription_id(subscription.id);
  message.set_name(fetch.span->name);
  message.set_first_layer(static_cast<int>(fetch.span->chunks.size()));
  message.set_is_background(fetch.is_background);
  message.set_priority(fetch.order.priority);
  message.set_position(fetch.order.position);
}

void SpanExchange::SendUnsubscription(const Subscription& subscription) {
  context_.AddMessage(subscription.source)
      .mutable_span_unsubscription()
      ->set_subscription_id(subscription.id);
}

void SpanExchange::RestartSubscriptions(const NodeId& source) {
  for (Subscription& subscription : subscriptions_) {
    const FetchHandle fetch = subscription.fetch.lock();
    if (!fetch || subscription.source != source) continue;
    SendUnsubscription(subscription);
    subscription.id = context_.CreateId();
    SendSubscription(subscription, *fetch);
  }
}

bool SpanExchange::AddChunk(const std::string& name, int layer, SharedBytes bytes) {
  const uint64_t checksum = ComputeChecksum(*bytes);
  return StoreChunk(name, layer, std::move(bytes), checksum);
}

bool SpanExchange::StoreChunk(const std::string& name, int layer, SharedBytes bytes,
                              uint64_t checksum) {
  if (!cache_.AppendChunk(name, layer, std::move(bytes), checksum)) return false;
  for (auto& [key, subscriber] : subscribers_) {
    if (subscriber.name == name) SendChunks(key.first, subscriber);
  }
  return true;
}

bool SpanExchange::HandleChunk(const NodeId& sender, const wire::SpanChunk& chunk,
                               const SharedBytes& bytes) {
  if (!bytes || ComputeChecksum(*bytes) != chunk.checksum()) {
    context_.AddLogEntry(LogEntry::Level::kWarning,
                         "a chunk of layer {} from node {} has a wrong checksum", chunk.layer(),
                         sender);
    RestartSubscriptions(sender);
    return false;
  }
  const auto is_requested = [&](const Subscription& subscription) {
    const FetchHandle fetch = subscription.fetch.lock();
    return fetch && subscription.source == sender && fetch->span->name == chunk.name();
  };
  if (IsWorkerId(sender) && std::ranges::none_of(subscriptions_, is_requested)) return false;
  if (chunk.has_owner()) cache_.AdoptOwner(chunk.name(), chunk.owner());
  return StoreChunk(chunk.name(), chunk.layer(), bytes, chunk.checksum());
}

void SpanExchange::SendChunks(const NodeId& peer, Subscriber& subscriber) {
  const SpanPin& span = subscriber.span = cache_.FindSpan(subscriber.name);
  if (IsPaused(subscriber)) return;
  while (span && subscriber.next_layer < std::ssize(span->chunks)) {
    const uint64_t checksum = span->checksums[subscriber.next_layer];
    if (ComputeChecksum(*span->chunks[subscriber.next_layer]) != checksum) {
      if (span->is_erased) return;
      context_.AddLogEntry(
          LogEntry::Level::kError,
          "a cached chunk of layer {} has changed in memory; its document's spans are erased",
          subscriber.next_layer);
      return cache_.EraseCorruptSpans(span->origin.first_block_key);
    }
    SendNextChunk(peer, subscriber, span->chunks[subscriber.next_layer], checksum);
  }
}

void SpanExchange::SendNextChunk(const NodeId& peer, Subscriber& subscriber, SharedBytes bytes,
                                 uint64_t checksum) {
  OutgoingMessage message{.destination = peer,
                          .lane = subscriber.lane,
                          .attachment = std::move(bytes),
                          .transfer_id = subscriber.transfer_id,
                          .order = subscriber.order};
  if (subscriber.lane == Lane::kBulk) message.order.layer = subscriber.next_layer;
  wire::SpanChunk& chunk = *message.envelope.mutable_session()->mutable_span_chunk();
  chunk.set_name(subscriber.name);
  chunk.set_layer(subscriber.next_layer++);
  chunk.set_checksum(checksum);
  if (chunk.layer() == 0) {
    if (subscriber.span && !subscriber.span->owners.empty()) {
      *chunk.mutable_owner() = subscriber.span->owners.back();
    } else if (const wire::SpanFileMetadata* file = files_.FindFile(subscriber.name)) {
      *chunk.mutable_owner() = BuildSpanOrigin(*file).BuildOwner();
    }
  }
  context_.core.outbox.messages.push_back(std::move(message));
}

void SpanExchange::HandleSubscription(const NodeId& sender,
                                      const wire::SpanSubscription& subscription) {
  Subscriber& subscriber =
      subscribers_
          .try_emplace(
              {sender, subscription.subscription_id()},
              Subscriber{.name = subscription.name(),
                         .lane = subscription.is_background() ? Lane::kBackground : Lane::kBulk,
                         .order = {.priority = subscription.priority(),
                                   .position = subscription.position()},
                         .transfer_id = context_.CreateId(),
                         .lease = Lease(context_)})
          .first->second;
  subscriber.next_layer = std::max(subscriber.next_layer, subscription.first_layer());
  if (std::exchange(subscriber.received_layer_count, subscription.first_layer()) <
      subscription.first_layer()) {
    subscriber.progress_time = context_.GetTime();
  } else if (IsBehindOtherTransfers(subscriber)) {
    context_.AddMessage(sender).mutable_span_delay()->set_subscription_id(
        subscription.subscription_id());
  }
  subscriber.lease.Renew();
  if (subscriber.received_layer_count >= subscriber.part_end_layer) subscriber.part_byte_count = 0;
  if (subscriber.part_byte_count > 0) return;
  const wire::SpanFileMetadata* file = files_.FindFile(subscriber.name);
  if (file != nullptr && !subscriber.file_fetch) return StartFileRead(sender, subscriber, *file);
  SendChunks(sender, subscriber);
  // A task's subscription can arrive before the assignment of the span's producer.
  if (subscriber.span || !subscription.is_background()) return;
  context_.AddMessage(sender).mutable_span_absence()->set_subscription_id(
      subscription.subscription_id());
}

void SpanExchange::ReportAbandonedSpan(const NodeId& sender,
                                       const wire::SpanSubscription& subscription,
                                       const std::function<bool(const SpanPin&)>& is_computed) {
  if (!subscription.is_background() || files_.Contains(subscription.name())) return;
  const SpanPin span = cache_.FindSpan(subscription.name());
  const auto fetches_span = [&](const Subscription& own_subscription) {
    const FetchHandle fetch = own_subscription.fetch.lock();
    return fetch && fetch->span == span;
  };
  if (!span || cache_.IsComplete(*span) || std::ranges::any_of(subscriptions_, fetches_span) ||
      is_computed(span))
    return;
  context_.AddMessage(sender).mutable_span_absence()->set_subscription_id(
      subscription.subscription_id());
}

// Some of its chunks are queued, and the uplink has recently carried chunks that precede them.
bool SpanExchange::IsBehindOtherTransfers(const Subscriber& subscriber) const {
  if (subscriber.lane != Lane::kBulk || subscriber.next_layer <= subscriber.received_layer_count)
    return false;
  return std::ranges::any_of(subscribers_, [&](const auto& entry) {
    const Subscriber& other = entry.second;
    return other.lane == Lane::kBulk && other.order.priority < subscriber.order.priority &&
           other.progress_time > context_.GetTime() - context_.timing.lease_duration;
  });
}

void SpanExchange::HandleDelay(const NodeId& sender, const wire::SpanDelay& delay) {
  for (Subscription& subscription : subscriptions_) {
    if (subscription.source == sender && subscription.id == delay.subscription_id())
      subscription.delay_end_time = context_.GetTime() + context_.timing.renewal_interval;
  }
}

bool SpanExchange::IsDelayed(int64_t priority) const {
  return std::ranges::any_of(subscriptions_, [&](const Subscription& subscription) {
    if (context_.GetTime() >= subscription.delay_end_time) return false;
    const FetchHandle fetch = subscription.fetch.lock();
    return fetch && fetch->order.priority == priority;
  });
}

void SpanExchange::HandleAbsence(const NodeId& sender, const wire::SpanAbsence& absence) {
  for (Subscription& subscription : subscriptions_) {
    subscription.is_absent |=
        subscription.source == sender && subscription.id == absence.subscription_id();
  }
}

bool SpanExchange::IsAbsent(const FetchHandle& fetch) const {
  return std::ranges::any_of(subscriptions_, [&](const Subscription& subscription) {
    return subscription.is_absent && subscription.fetch.lock() == fetch;
  });
}

template <typename Predicate>
void SpanExchange::RemoveSubscribers(Predicate should_remove) {
  std::erase_if(subscribers_, [&](const auto& entry) {
    if (!should_remove(entry.first, entry.second)) return false;
    context_.core.outbox.cancelled_transfers.push_back(entry.second.transfer_id);
    return true;
  });
}

void SpanExchange::HandleUnsubscription(const NodeId& sender,
                                        const wire::SpanUnsubscription& unsubscription) {
  const std::pair removed_key(sender, unsubscription.subscription_id());
  RemoveSubscribers([&](const auto& key, const Subscriber&) { return key == removed_key; });
}

void SpanExchange::HandleConnectionReset(const NodeId& peer) {
  RemoveSubscribers([&](const auto& key, const Subscriber&) { return key.first == peer; });
  RestartSubscriptions(peer);
}

void SpanExchange::SetPausedPriorities(std::set<int64_t> priorities) {
  const std::set<int64_t> old_priorities = std::exchange(paused_priorities_, std::move(priorities));
  for (auto& [key, subscriber] : subscribers_) {
    if (IsPaused(subscriber) && !old_priorities.contains(subscriber.order.priority)) {
      context_.core.outbox.cancelled_transfers.push_back(
          std::exchange(subscriber.transfer_id, context_.CreateId()));
      // The next renewal adds the chunks that were in transit.
      subscriber.next_layer = subscriber.received_layer_count;
      subscriber.part_byte_count = 0;
    }
    SendChunks(key.first, subscriber);
  }
}

void SpanExchange::AddToLedger(MemoryLedger& ledger) const {
  for (const auto& [key, subscriber] : subscribers_) {
    ledger.AddSpan(subscriber.GetRole(), subscriber.span);
    ledger.AddEngineBytes(subscriber.GetRole(), subscriber.part_byte_count);
  }
}

bool SpanExchange::CancelTransfers(MemoryRole role) {
  const size_t subscriber_count = subscribers_.size();
  RemoveSubscribers(
      [&](const auto&, const Subscriber& subscriber) { return subscriber.GetRole() == role; });
  return subscribers_.size() < subscriber_count;
}

Duration SpanExchange::PredictTransferBacklog(
    const std::function<bool(int64_t)>& is_counted) const {
  const auto count_missing_bits = [&](const CachedSpan& span, int64_t received_layer_count) {
    const int64_t byte_count =
        span.complete_byte_count -
        cache_.EstimateBytes(span, std::min(received_layer_count, std::ssize(span.chunks)));
    return 8.0 * static_cast<double>(byte_count);
  };
  double send_bit_count = 0;
  for (const auto& [key, subscriber] : subscribers_) {
    const SpanPin span = subscriber.lane == Lane::kBulk && is_counted(subscriber.order.priority)
                             ? cache_.FindSpan(subscriber.name)
                             : nullptr;
    if (span) send_bit_count += count_missing_bits(*span, subscriber.received_layer_count);
  }
  double receive_bit_count = 0;
  for (const Subscription& subscription : subscriptions_) {
    const FetchHandle fetch = subscription.fetch.lock();
    if (!fetch || fetch->is_background || !is_counted(fetch->order.priority)) continue;
    receive_bit_count += count_missing_bits(*fetch->span, std::ssize(fetch->span->chunks));
  }
  const NodeView& self = context_.GetSelf();
  const double seconds =
      std::max(send_bit_count / std::max(self.send_bits_per_second, kMinBitsPerSecond),
               receive_bit_count / std::max(self.receive_bits_per_second, kMinBitsPerSecond));
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(seconds / kUsableLinkShare));
}

void SpanExchange::HandleTick() {
  RemoveSubscribers(
      [](const auto&, const Subscriber& subscriber) { return subscriber.lease.HasExpired(); });
  std::erase_if(subscriptions_, [&](const Subscription& subscription) {
    const FetchHandle fetch = subscription.fetch.lock();
    if (fetch && !cache_.IsComplete(*fetch->span)) return false;
    SendUnsubscription(subscription);
    return true;
  });
  for (Subscription& subscription : subscriptions_) {
    const FetchHandle fetch = subscription.fetch.lock();
    if (subscription.lease.RenewIfDue(/*reports_progress=*/!fetch->is_background)) {
      SendSubscription(subscription, *fetch);
    }
  }
}

}  // namespace seqsplit
