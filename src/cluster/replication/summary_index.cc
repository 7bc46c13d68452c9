#include "cluster/replication/summary_index.h"

#include <xxhash.h>

#include <boost/container/static_vector.hpp>
#include <cstring>
#include <limits>

namespace seqsplit {
namespace {

uint32_t HashQuery(std::string_view principal, std::string_view idempotency_key,
                   uint64_t prompt_key_hash) {
  const uint64_t seed = XXH3_64bits_withSeed(principal.data(), principal.size(), prompt_key_hash);
  return XXH3_64bits_withSeed(idempotency_key.data(), idempotency_key.size(), seed);
}

// Returns the distinct hashes of the queries that find `summary`.
boost::container::static_vector<uint32_t, 5> ListHashes(const wire::RecordSummary& summary) {
  const wire::RecordMetadata& metadata = summary.metadata();
  boost::container::static_vector<uint32_t, 5> hashes;
  if (summary.is_released() && metadata.idempotency_key().empty()) return hashes;
  for (const uint32_t hash : {HashQuery(metadata.principal(), "", 0),
                              HashQuery(metadata.principal(), metadata.idempotency_key(), 0),
                              HashQuery(metadata.principal(), "", metadata.prompt_key_hash()),
                              HashQuery(metadata.principal(), "", metadata.conversation_hash()),
                              HashQuery(metadata.principal(), "", metadata.first_message_hash())}) {
    if (std::ranges::count(hashes, hash) == 0) hashes.push_back(hash);
  }
  return hashes;
}

bool IsMatch(const wire::ListRequest& request, const wire::RecordMetadata& metadata) {
  return metadata.principal() == request.principal() &&
         (request.idempotency_key().empty() ||
          metadata.idempotency_key() == request.idempotency_key()) &&
         (request.prompt_key_hash() == 0 ||
          metadata.prompt_key_hash() == request.prompt_key_hash() ||
          metadata.first_message_hash() == request.prompt_key_hash());
}

// Most comparisons need only a copied prefix, which saves two cache misses.
void SortByResponseId(const PackedSummaries& summaries, std::vector<SummarySlot>& slots) {
  std::vector<std::pair<std::array<char, 12>, SummarySlot>> keys(slots.size());
  for (size_t index = 0; index < slots.size(); ++index) {
    auto& [prefix, slot] = keys[index];
    slot = slots[index];
    summaries.GetResponseId(slot).copy(prefix.data(), prefix.size());
  }
  std::ranges::sort(keys, [&](const auto& left, const auto& right) {
    const int order = std::memcmp(left.first.data(), right.first.data(), left.first.size());
    return order != 0
               ? order < 0
               : summaries.GetResponseId(left.second) < summaries.GetResponseId(right.second);
  });
  for (size_t index = 0; index < slots.size(); ++index) slots[index] = keys[index].second;
}

void SortStablyByCreationTime(const PackedSummaries& summaries, std::vector<SummarySlot>& slots) {
  std::vector<int64_t> times(summaries.GetSlotCount());
  for (const SummarySlot slot : slots) times[slot] = summaries.GetCreationTime(slot);
  std::ranges::stable_sort(slots, {}, [&](SummarySlot slot) { return times[slot]; });
}

}  // namespace

auto SummaryIndex::MakeIdPredicate(const std::string& response_id) const {
  return [&](SummarySlot slot) { return summaries_.GetResponseId(slot) < response_id; };
}

auto SummaryIndex::MakeQueryPredicate(uint32_t hash, int64_t unix_ms,
                                      const std::string& response_id) const {
  return [this, hash, unix_ms, &response_id](const QueryEntry& entry) {
    if (entry.hash != hash) return entry.hash < hash;
    const int64_t entry_unix_ms = summaries_.GetCreationTime(entry.slot);
    return entry_unix_ms != unix_ms ? entry_unix_ms < unix_ms
                                    : summaries_.GetResponseId(entry.slot) < response_id;
  };
}

void SummaryIndex::StageSlot(SummarySlot slot, const wire::RecordSummary& summary) {
  staged_slots_.push_back(slot);
  for (const uint32_t hash : ListHashes(summary)) staged_query_entries_.push_back({hash, slot});
}

void SummaryIndex::IndexStagedSlots() {
  std::vector<SummarySlot> slots = std::exchange(staged_slots_, {});
  size_ = slots.size();
  SortByResponseId(summaries_, slots);
  for (const SummarySlot slot : slots) slots_.Append(slot);
  SortStablyByCreationTime(summaries_, slots);
  std::vector<SummarySlot> ranks(summaries_.GetSlotCount());
  for (SummarySlot rank = 0; rank < slots.size(); ++rank) ranks[slots[rank]] = rank;
  std::vector<QueryEntry> entries = std::exchange(staged_query_entries_, {});
  for (QueryEntry& entry : entries) entry.slot = ranks[entry.slot];
  std::ranges::sort(entries);
  for (const auto& [hash, rank] : entries) query_entries_.Append({hash, slots[rank]});
}

void SummaryIndex::Add(const wire::RecordSummary& summary) {
  const std::string& response_id = summary.metadata().response_id();
  const SummarySlot slot = summaries_.Add(summary);
  slots_.Insert(MakeIdPredicate(response_id), slot);
  for (const uint32_t hash : ListHashes(summary)) {
    query_entries_.Insert(
        MakeQueryPredicate(hash, summary.metadata().created_unix_ms(), response_id), {hash, slot});
  }
  ++size_;
}

void SummaryIndex::Replace(const wire::RecordSummary& summary) {
  summaries_.Replace(FindSlot(summary.metadata().response_id()).value(), summary);
}

bool SummaryIndex::Erase(const std::string& response_id) {
  const std::optional<SummarySlot> slot = FindSlot(response_id);
  if (!slot) return false;
  for (const uint32_t hash : ListHashes(summaries_.Unpack(*slot)))
    query_entries_.Erase(MakeQueryPredicate(hash, summaries_.GetCreationTime(*slot), response_id));
  slots_.Erase(MakeIdPredicate(response_id));
  summaries_.Erase(*slot);
  --size_;
  return true;
}

std::optional<SummarySlot> SummaryIndex::FindSlot(const std::string& response_id) const {
  const SummarySlot* slot = slots_.Find(MakeIdPredicate(response_id));
  if (slot == nullptr || summaries_.GetResponseId(*slot) != response_id) return std::nullopt;
  return *slot;
}

std::optional<wire::RecordSummary> SummaryIndex::Find(const std::string& response_id) const {
  return FindSlot(response_id).transform([&](SummarySlot slot) { return summaries_.Unpack(slot); });
}

wire::RecordSummary SummaryIndex::GetSummary(const std::string& response_id) const {
  return Find(response_id).value();
}

std::optional<wire::RecordSummary> SummaryIndex::FindNext(const std::string& response_id) const {
  const SummarySlot* next =
      slots_.Find([&](SummarySlot slot) { return summaries_.GetResponseId(slot) <= response_id; });
  return next == nullptr ? std::nullopt : std::optional(summaries_.Unpack(*next));
}

void SummaryIndex::VisitCandidates(const wire::ListRequest& request, const Visitor& visit) const {
  const uint32_t hash =
      HashQuery(request.principal(), request.idempotency_key(), request.prompt_key_hash());
  const int64_t end_unix_ms = request.has_cursor() ? request.cursor().created_unix_ms()
                                                   : std::numeric_limits<int64_t>::max();
  query_entries_.VisitPreceding(
      MakeQueryPredicate(hash, end_unix_ms, request.cursor().response_id()),
      [&](const QueryEntry& entry) {
        return entry.hash == hash && visit(summaries_.Unpack(entry.slot));
      });
}

void SummaryIndex::VisitMatches(const wire::ListRequest& request, const Visitor& visit) const {
  VisitCandidates(request, [&](const wire::RecordSummary& summary) {
    return !IsMatch(request, summary.metadata()) || visit(summary);
  });
}

void SummaryIndex::VisitConversation(const std::string& principal, uint64_t conversation_hash,
                                     const Visitor& visit) const {
  // Both kinds of hash are indexed alike.
  wire::ListRequest request;
  request.set_principal(principal);
  request.set_prompt_key_hash(conversation_hash);
  VisitCandidates(request, visit);
}

}  // namespace seqsplit
