#pragma once

#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "cluster/client_call.h"
#include "plan/record.h"

namespace seqsplit {

// The outcome of OpenRecord. `tokens` is the longest sequence that a reachable replica holds. None
// of it may be delivered before a RecordCommitted covers it.
struct RecordOpened {
  std::string response_id;
  SharedHeader header;
  std::vector<wire::Token> tokens;
  bool is_cancelled = false;
  bool is_failure = false;  // As in RecordRead.
  // An earlier cluster or epoch created the record, so a merge can still bring a longer copy.
  bool is_restored = false;
};

// The header and the first `token_count` tokens are now synced on two machines. Emitted once the
// header is, and whenever the count grows. A new record also has to win its idempotency key first.
struct RecordCommitted {
  std::string response_id;
  int token_count = 0;
};

// A client cancelled the open record. `tokens` is its final content, which can be longer or shorter
// than what was appended here, and is never shorter than what was committed. All of it is
// committed.
struct RecordCancelled {
  std::string response_id;
  std::vector<wire::Token> tokens;
  bool is_failure = false;  // As in RecordRead.
};

// The record is no longer open here. kNotFound: it does not exist or was deleted. kUnavailable: too
// few nodes answered OpenRecord. kConflict: a replica holds a different token at an appended index.
struct RecordFailed {
  std::string response_id;
  Error error;
};

// The idempotency key of a record that was created here has another response. The record was never
// reported as committed, is no longer open, and is deleted.
struct RecordSuperseded {
  std::string response_id;
  std::string decided_response_id;
};

// This node learned of a deletion, whether or not it holds a copy or has the record open.
struct RecordDeleted {
  std::string response_id;
};

// A client has read an unfinished background response, or its copy on this node has stopped
// growing. Its gateway may have died.
struct BackgroundRecordPolled {
  std::string response_id;
};

// The outcome of FindIdempotentResponse.
struct IdempotentResponseFound {
  CallId call_id = 0;
  std::optional<std::string> response_id;
  std::optional<Error> error;  // kUnavailable: a node that can have the record did not reply.
};

using RecordEvent =
    std::variant<RecordOpened, RecordCommitted, RecordCancelled, RecordFailed, RecordSuperseded,
                 RecordDeleted, BackgroundRecordPolled, IdempotentResponseFound>;

// Replicated records as a gateway sees them. The gateway writes the tokens that the owner sends it.
// Several gateways can have one record open, because they all append the same tokens. Writes are
// retried, on other replicas if necessary, until the record is closed.
class RecordService {
 public:
  virtual ~RecordService() = default;

  // True if this node has caught up and may answer clients.
  virtual bool HasLease() const = 0;

  // True if this node holds its lease and reaches storage on two machines.
  virtual bool CanCommit() const = 0;

  // Returns the reachable storage nodes whose disks are full or have failed. It is empty while the
  // stores of two machines accept writes.
  virtual std::vector<NodeId> ListBlockingFailedStores() const = 0;

  // Must precede CreateRecord, at the request's arrival. `header` is as in GenerateCall.
  virtual void PrepareRecord(const wire::ResponseHeader& header) = 0;

  // Opens a new record. `compute_nodes` (owner and standby) are avoided as replicas where possible.
  // A token that is appended during the same input shares the header's write.
  virtual void CreateRecord(SharedHeader header, std::vector<NodeId> compute_nodes) = 0;

  // Opens a stored record. The outcome is RecordOpened or RecordFailed.
  virtual void OpenRecord(const std::string& response_id) = 0;

  // Appends to an open record, in one write. The indices continue those opened or appended so far.
  virtual void AppendTokens(const std::string& response_id,
                            std::span<const wire::Token> tokens) = 0;

  // Marks an open record as cancelled, so that no gateway continues it.
  virtual void CancelRecord(const std::string& response_id) = 0;

  // Ends the record's events. Its stored tokens are kept and are restored to three replicas.
  virtual void CloseRecord(const std::string& response_id) = 0;

  // Looks for records with this idempotency key, as RecordListing describes, and returns the one
  // that a majority has decided on.
  virtual void FindIdempotentResponse(CallId call_id, const std::string& principal,
                                      const std::string& idempotency_key) = 0;

  // Returns and clears the pending events.
  virtual std::vector<RecordEvent> TakeEvents() = 0;
};

}  // namespace seqsplit
