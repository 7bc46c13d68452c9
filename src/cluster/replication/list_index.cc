#include "cluster/replication/list_index.h"

#include <xxhash.h>

#include <array>
#include <limits>
#include <tuple>

namespace seqsplit {
namespace {

uint64_t HashQuery(std::string_view principal, std::string_view idempotency_key,
                   uint64_t prompt_key_hash) {
  const uint64_t seed = XXH3_64bits_withSeed(principal.data(), principal.size(), prompt_key_hash);
  return XXH3_64bits_withSeed(idempotency_key.data(), idempotency_key.size(), seed);
}

// The hashes of absent keys equal the first one.
std::array<uint64_t, 5> ListHashes(const wire::RecordMetadata& metadata) {
  return {HashQuery(metadata.principal(), "", 0),
          HashQuery(metadata.principal(), metadata.idempotency_key(), 0),
          HashQuery(metadata.principal(), "", metadata.prompt_key_hash()),
          HashQuery(metadata.principal(), "", metadata.conversation_hash()),
          HashQuery(metadata.principal(), "", metadata.first_message_hash())};
}

}  // namespace

bool ListIndex::Entry::operator<(const Entry& other) const {
  return std::tie(hash, created_unix_ms, *response_id) <
         std::tie(other.hash, other.created_unix_ms, *other.response_id);
}

void ListIndex::Add(const std::string& response_id, const wire::RecordMetadata& metadata) {
  for (const uint64_t hash : ListHashes(metadata)) {
    entries_.insert({hash, metadata.created_unix_ms(), &response_id});
  }
}

void ListIndex::Remove(const std::string& response_id, const wire::RecordMetadata& metadata) {
  for (const uint64_t hash : ListHashes(metadata)) {
    entries_.erase({hash, metadata.created_unix_ms(), &response_id});
  }
}

void ListIndex::VisitCandidates(const wire::ListRequest& request,
                                const std::function<bool(const std::string&)>& visit) const {
  const uint64_t hash =
      HashQuery(request.principal(), request.idempotency_key(), request.prompt_key_hash());
  const int64_t end_time = request.has_cursor() ? request.cursor().created_unix_ms()
                                                : std::numeric_limits<int64_t>::max();
  auto entry = std::make_reverse_iterator(
      entries_.lower_bound({hash, end_time, &request.cursor().response_id()}));
  while (entry != entries_.rend() && entry->hash == hash && visit(*entry->response_id)) ++entry;
}

void ListIndex::VisitConversation(const std::string& principal, uint64_t conversation_hash,
                                  const std::function<bool(const std::string&)>& visit) const {
  // Both kinds of hash are indexed alike.
  wire::ListRequest request;
  request.set_principal(principal);
  request.set_prompt_key_hash(conversation_hash);
  VisitCandidates(request, visit);
}

bool ListIndex::IsMatch(const wire::ListRequest& request, const wire::RecordMetadata& metadata) {
  return metadata.principal() == request.principal() &&
         (request.idempotency_key().empty() ||
          metadata.idempotency_key() == request.idempotency_key()) &&
         (request.prompt_key_hash() == 0 ||
          metadata.prompt_key_hash() == request.prompt_key_hash() ||
          metadata.first_message_hash() == request.prompt_key_hash());
}

}  // namespace seqsplit
