#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Finds a store's records by principal, and among those by idempotency key, prompt key, first
// message or conversation. Its entries have a fixed size, because they hold hashes of those values.
class ListIndex {
 public:
  // `response_id` is referred to until Remove, which needs the same `metadata`.
  void Add(const std::string& response_id, const wire::RecordMetadata& metadata);
  void Remove(const std::string& response_id, const wire::RecordMetadata& metadata);

  // Visits the IDs from the cursor of `request` on, newest first, while `visit` returns true. After
  // a hash collision some do not match `request`.
  void VisitCandidates(const wire::ListRequest& request,
                       const std::function<bool(const std::string& response_id)>& visit) const;

  // The same for the records of one conversation.
  void VisitConversation(const std::string& principal, uint64_t conversation_hash,
                         const std::function<bool(const std::string& response_id)>& visit) const;

  static bool IsMatch(const wire::ListRequest& request, const wire::RecordMetadata& metadata);

 private:
  struct Entry {
    bool operator<(const Entry& other) const;

    uint64_t hash = 0;
    int64_t created_unix_ms = 0;
    const std::string* response_id = nullptr;
  };

  std::set<Entry> entries_;
};

}  // namespace seqsplit
