#include "cluster/replication/summary_index.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <charconv>
#include <limits>

namespace seqsplit {
namespace {

uint32_t HashQuery(std::string_view principal, std::string_view idempotency_key,
                   uint64_t prompt_key_hash) {
  const uint64_t seed = XXH3_64bits_withSeed(principal.data(), principal.size(), prompt_key_hash);
  return XXH3_64bits_withSeed(idempotency_key.data(), idempotency_key.size(), seed);
}

// Returns the distinct hashes of the queries that find `summary`.
std::vector<uint32_t> ListHashes(const wire::RecordSummary& summary) {
  const wire::RecordMetadata& metadata = summary.metadata();
  std::vector<uint32_t> hashes;
  if (summary.is_released() && metadata.idempotency_key().empty()) return hashes;
  hashes.reserve(5);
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

// Returns the greatest number whose "resp_" and eight digits do not follow `response_id`, or 0.
uint32_t ComputeIdPrefix(std::string_view response_id) {
  constexpr size_t kDigitOffset = 5;
  std::array<char, kDigitOffset + 8> text{};
  const auto format_prefix = [&](uint32_t prefix) {
    fmt::format_to(text.data(), FMT_COMPILE("resp_{:08x}"), prefix);
    return std::string_view(text.data(), text.size());
  };
  uint32_t prefix = 0;
  if (response_id.size() >= text.size()) {
    std::from_chars(response_id.data() + kDigitOffset, response_id.data() + text.size(), prefix,
                    16);
    if (response_id.starts_with(format_prefix(prefix))) return prefix;
  }
  prefix = 0;
  for (uint32_t bit = 1U << 31; bit != 0; bit >>= 1) {
    if (format_prefix(prefix | bit) <= response_id) prefix |= bit;
  }
  return prefix;
}

void SortStablyByCreationTime(const PackedSummaries& summaries, std::vector<SummarySlot>& slots) {
  std::vector<int64_t> times(summaries.GetSlotCount());
  for (const SummarySlot slot : slots) times[slot] = summaries.GetCreationTime(slot);
  std::ranges::stable_sort(slots, {}, [&](SummarySlot slot) { return times[slot]; });
}

}  // namespace

auto SummaryIndex::MakeIdPredicate(const std::string& response_id) const {
  return [this, &response_id, prefix = ComputeIdPrefix(response_id)](const IdEntry& entry) {
    return entry.prefix != prefix ? entry.prefix < prefix
                                  : summaries_.GetResponseId(entry.slot) < response_id;
  };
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
  staged_id_entries_.push_back({ComputeIdPrefix(summary.metadata().response_id()), slot});
  for (const uint32_t hash : ListHashes(summary)) staged_query_entries_.push_back({hash, slot});
}

void SummaryIndex::IndexStagedSlots() {
  size_ = staged_id_entries_.size();
  std::ranges::sort(staged_id_entries_, [&](const IdEntry& left, const IdEntry& right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    return summaries_.GetResponseId(left.slot) < summaries_.GetResponseId(right.slot);
  });
  std::vector<SummarySlot> slots;
  slots.reserve(size_);
  for (const IdEntry& entry : std::exchange(staged_id_entries_, {})) {
    id_entries_.Append(entry);
    slots.push_back(entry.slot);
  }
  SortStablyByCreationTime(summaries_, slots);
  std::vector<SummarySlot> ranks(summaries_.GetSlotCount());
  for (SummarySlot rank = 0; rank < slots.size(); ++rank) ranks[slots[rank]] = rank;
  std::vector<QueryEntry> entries = std::exchange(staged_query_entries_, {});
  for (QueryEntry& entry : entries) entry.slot = ranks[entry.slot];
  std::ranges::sort(entries);
  for (const auto& [hash, rank] : entries) query_entries_.Append({hash, slots[rank]});
}

void SummaryIndex::Put(const wire::RecordSummary& summary) {
  const std::string& response_id = summary.metadata().response_id();
  if (const std::optional<SummarySlot> slot = FindSlot(response_id)) {
    if (summaries_.GetCreationTime(*slot) == summary.metadata().created_unix_ms() &&
        ListHashes(summaries_.Unpack(*slot)) == ListHashes(summary)) {
      return summaries_.Replace(*slot, summary);
    }
    Erase(response_id);
  }
  const SummarySlot slot = summaries_.Add(summary);
  id_entries_.Insert(MakeIdPredicate(response_id), {ComputeIdPrefix(response_id), slot});
  for (const uint32_t hash : ListHashes(summary)) {
    query_entries_.Insert(
        MakeQueryPredicate(hash, summary.metadata().created_unix_ms(), response_id), {hash, slot});
  }
  ++size_;
}

bool SummaryIndex::Erase(const std::string& response_id) {
  const std::optional<SummarySlot> slot = FindSlot(response_id);
  if (!slot) return false;
  for (const uint32_t hash : ListHashes(summaries_.Unpack(*slot)))
    query_entries_.Erase(MakeQueryPredicate(hash, summaries_.GetCreationTime(*slot), response_id));
  id_entries_.Erase(MakeIdPredicate(response_id));
  summaries_.Erase(*slot);
  --size_;
  return true;
}

std::optional<SummarySlot> SummaryIndex::FindSlot(const std::string& response_id) const {
  const IdEntry* entry = id_entries_.Find(MakeIdPredicate(response_id));
  if (entry == nullptr || summaries_.GetResponseId(entry->slot) != response_id) return std::nullopt;
  return entry->slot;
}

std::optional<wire::RecordSummary> SummaryIndex::Find(const std::string& response_id) const {
  return FindSlot(response_id).transform([&](SummarySlot slot) { return summaries_.Unpack(slot); });
}

wire::RecordSummary SummaryIndex::GetSummary(const std::string& response_id) const {
  return Find(response_id).value();
}

std::optional<wire::RecordSummary> SummaryIndex::FindNext(const std::string& response_id) const {
  const std::vector<SummarySlot> slots = ListNextSlots(response_id, /*max_count=*/1);
  return slots.empty() ? std::nullopt : std::optional(summaries_.Unpack(slots.front()));
}

std::vector<SummarySlot> SummaryIndex::ListNextSlots(const std::string& response_id,
                                                     size_t max_count) const {
  const std::string first_id = response_id + '\0';
  std::vector<SummarySlot> slots;
  id_entries_.VisitFollowing(MakeIdPredicate(first_id), [&](const IdEntry& entry) {
    slots.push_back(entry.slot);
    return slots.size() < max_count;
  });
  return slots;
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
