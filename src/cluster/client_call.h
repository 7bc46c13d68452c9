#pragma once

// The calls that a node's HTTP API makes to its cluster core, and the events that answer them.

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "cluster/registry_reader.h"
#include "cluster/stored_context.h"
#include "cluster/types.h"
#include "plan/record.h"

namespace seqsplit {

namespace wire {
class ExportPage;
}  // namespace wire

// Unique within a process.
using CallId = uint64_t;

// One way to read a prompt; see Plan::kept_ranges.
struct PromptVariant {
  std::vector<TokenRange> kept_ranges;  // Empty for the prompt as it is.
  std::vector<TokenId> gap_tokens;
  std::string selection_step;  // Of the calibration table. Empty if nothing is dropped.
  TokenInsertion excerpt_note;
  double max_selection_score = 1;  // The step's score under the request's RequestCondition.
};

// Generates a response. Events: any number of PrefillAdvanced if reports_progress is set,
// StreamOpened, any number of TokensCommitted, StreamEnded.
// CallFailed can replace any of them and is then the last. StreamOpened comes together with the
// first token, except for a background call.
struct GenerateCall {
  // Has prompt_tokens, sampling, principal, idempotency_key, created_unix_ms, api_metadata, nonce.
  wire::ResponseHeader header;
  std::optional<Duration> deadline;  // From now to the first token. Default: the cluster's.
  Duration elapsed{0};               // Since the request's last byte; counts against the deadline.
  bool is_background = false;        // Generation continues after the call is closed.
  // The scheduler chooses among these, in order of preference. Without any, the prompt is read as
  // it is.
  std::vector<PromptVariant> prompt_variants;
  double accuracy_floor = 0;  // Applies if it is above the cluster's.
  bool reports_progress = false;
  bool is_flex = false;                  // It has no deadline, and runs behind all other work.
  bool has_default_token_limit = false;  // max_tokens may shrink to what the nodes' memory holds.
  bool is_later_choice = false;  // Its request has started, so a draining gateway accepts it.
  // `deadline` is its key's, which the caller did not choose. So it is late after the cluster's.
  bool has_key_deadline = false;
  // The positions of documents in header.prompt_tokens; see NewRequest::document_ranges.
  std::vector<TokenRange> document_ranges;
  // If this response is deleted before the new one has a record, the call fails with kNotFound.
  std::string previous_response_id;
  // Its caller leaves only on purpose, so a started prefill is not completed for a retry.
  bool ends_with_caller = false;
  bool is_review_step = false;  // Like a flex request, it is neither on time nor late.
};

// Streams a stored response from token 0, and continues its generation if it is unfinished. Events:
// as for GenerateCall. StreamOpened comes as soon as the record is found.
struct ResumeCall {
  std::string response_id;
  std::string principal;
};

// Computes and caches the context of a prompt prefix, behind all other work. Events: any number
// of PrefillAdvanced, PrefillCompleted.
struct PrefillCall {
  std::vector<TokenId> prompt_tokens;
  std::string principal;
  std::string cache_scope;                  // As in ResponseHeader.
  std::vector<TokenRange> document_ranges;  // As in GenerateCall.
  std::vector<std::string> context_tags;    // As in ResponseHeader.
  bool ends_with_caller = false;            // As in GenerateCall.
};

// Creates a record without tokens, for a part of a file. Event: ChangeApplied, once
// StorageSet::GetBlobCommitMachineCount machines have synced it.
struct StoreBlobCall {
  SharedHeader header;  // Its principal is a result of GetBlobPrincipal.
};

// Event: RecordRead.
struct ReadRecordCall {
  std::string response_id;
  std::string principal;
  std::string idempotency_key;  // If set, its response is read in place of `response_id`.
  // The event then has only the header. That never changes, so any one copy suffices.
  bool is_header_only = false;
  // The event then waits for as many copies as that of a StoreBlobCall.
  bool requires_blob_commit = false;
};

// Stops generation and keeps every stored token. Event: RecordRead.
struct CancelCall {
  std::string response_id;
  std::string principal;
  std::string authorizing_key;  // As in ChangeRegistryCall.
  bool is_failure = false;      // The response ends because no node runs its model.
  AccessCheck check_access;     // Optional.
};

// Deletes the record and the context cached for it. Event: ChangeApplied.
struct DeleteCall {
  std::string response_id;
  std::string principal;
  std::string authorizing_key;  // As in ChangeRegistryCall.
  // If set, `response_id` is ignored. Every record of `principal` with this value of
  // `metadata.conversation` is deleted, also one that is unreachable or not stored yet. An
  // empty value selects the records without a conversation that exist now.
  std::optional<std::string> conversation;
  // With an empty `conversation`, also selects those that have one but no `metadata.turn_index`.
  bool includes_program_conversations = false;
  AccessCheck check_access;  // Optional.
  // Set if `conversation` is a blob that this one replaces; see ParseSuccessorKey.
  std::string successor_conversation;
  std::string copy_key;  // Optional, if `conversation` is a deleted blob; see AppendCopyKey.
};

// One RecordsListed has at most this many records.
inline constexpr int kMaxListedRecordCount = 500;

// Event: RecordsListed.
struct ListRecordsCall {
  std::string principal;
  // If set, only records older than the one with these values are listed. Without its time, the
  // call fails with kNotFound unless `principal` has that record, or had it until recently.
  std::string cursor_response_id;
  std::optional<int64_t> cursor_created_unix_ms;
  int limit = kMaxListedRecordCount;
  std::string prompt_key;  // If set, only records with this PromptTime::prompt_key are listed.
  std::string first_message_key;  // Likewise for EarlierTurns::first_message_key.
};

// The registry is a small map that every node holds: API keys, removed nodes, cluster settings. The
// latest write to a key wins, except that a deleted key can never be written again.
// As a call, it is a ChangeRegistryCall with this one write and no check. Event: ChangeApplied.
struct WriteRegistryCall {
  std::string key;
  std::optional<std::string> value;  // Nothing deletes the key.
};

// Each deleted key is listed under this prefix, with an empty value.
inline constexpr std::string_view kDeletedKeyPrefix = "deleted/";

struct RegistryChange {
  std::vector<WriteRegistryCall> writes;
  // Every record of these principals is deleted, and they can never own another.
  std::vector<std::string> purged_principals;
  bool is_expiry = false;  // The purge's markers get kExpiryPurgeValue.
  // Ordered changes are atomic and have one order in the cluster, and each is built from a registry
  // that has all earlier ones. Required for admin keys and roles, and for any other rule that two
  // concurrent changes could break together. A write under kRemovalKeyPrefix is always ordered.
  bool is_ordered = false;
  // Removes a storage node at once, even if it can hold the last copy of a record.
  bool accepts_record_loss = false;
  // False ends the change once a majority has it. Only later changes are then certain to see it.
  bool awaits_leases = true;
  std::vector<DeleteCall> conversation_deletions;  // Each has a `conversation`.
  // Every node erases the cached contexts with one of these ResponseHeader::context_tags.
  std::vector<std::string> erased_context_tags;
  // The change fails with kConflict if the catalog has the deletion marker with one of these keys.
  std::vector<std::string> absent_marker_keys;
};

// One of these ends the kUnavailable message of a change.
inline constexpr std::string_view kUnchangedSuffix = " Nothing was changed.";
inline constexpr std::string_view kUnconfirmedSuffix =
    " The change is not confirmed, but can still take effect; repeat it.";

// Begins the kUnavailable message of a removal that succeeds if it is repeated for long enough.
inline constexpr std::string_view kRemovalPendingMessage = "The removal waits for record copies";

// Syncs the catalog with a majority, checks `authorizing_key`, and applies the result of
// `build_change`. Event: ChangeApplied, once every node that holds a lease has the change. After
// kUnavailable the change may still take effect.
struct ChangeRegistryCall {
  // The registry key of the caller's API key. If it is not empty and the registry lacks it, the
  // call fails with kUnauthenticated.
  std::string authorizing_key;
  // Checks the preconditions and returns the change, or the error with which the call fails. It
  // runs on the core's thread, and again whenever another ordered change came first, so it must
  // have no side effect and own what it captures.
  std::function<Result<RegistryChange>(const RegistryReader& read_registry)> build_change;
  AccessCheck check_access;  // Optional. It precedes each run of `build_change`.
};

// Fails with kUnavailable, naming the missing nodes, unless this node holds its lease. Event:
// RegistryRead.
struct ReadRegistryCall {
  std::string key_prefix;
  bool requires_lease = true;  // If false, the entries are those that this node last learned.
  // Also waits for a round trip to a majority. This node then has every change that was confirmed
  // before the call, even if its clock has stopped, and later calls see those changes too.
  bool requires_confirmation = false;
  // These two apply only without `requires_lease`. The call fails with the error of `check_access`,
  // if that is set, or with kNotFound if `context_tags` name a deleted blob.
  AccessCheck check_access;
  std::vector<std::string> context_tags;
  // Likewise. RegistryRead::marker_keys gets those that have a deletion marker.
  std::vector<std::string> marker_keys;
};

// Event: StatusRead.
struct ReadStatusCall {
  bool includes_requests = true;  // Formatting them takes milliseconds of the core's thread.
  // StatusRead::context_token_limit counts workers only if a request with these may use them.
  std::string principal;
  std::string cache_scope;
};

// Pauses this node's flex tasks until the call is closed, so that the caller gets the CPU. It has
// no events.
struct PauseFlexCall {};

// Keeps a record with `store: false` from expiring until the call is closed. It has no events.
struct RetainRecordCall {
  std::string response_id;
};

// Makes this node stop reporting the records that it has found to be lost. Event: ChangeApplied.
struct AcceptRecordLossCall {};

// Reads one page of a backup. Any node can serve the next one. A page of the catalog is complete
// only after a ReadRegistryCall with `requires_confirmation`. Event: PageExported.
struct ExportCall {
  std::string cursor;  // Empty, or the previous page's next_cursor.
};

// The registry entry that describes the latest backup, in JSON.
inline constexpr std::string_view kLastBackupKey = "cluster/last_backup";

struct MergeRequest;

// Applies one batch of an archive or a stopped store; see merge/merge_calls.h. Event: BatchMerged.
struct MergeCall {
  std::shared_ptr<const MergeRequest> request;
};

// Writes AUDIT entries of the catalog; see audit_keys.h. This node's catalog has them at once, so
// they are as durable as any change that it confirms later. Event: ChangeApplied, once a majority
// has synced them.
struct WriteAuditCall {
  std::vector<WriteRegistryCall> writes;
};

// Reads AUDIT entries. Fails with kUnavailable unless this node holds its lease. Event: AuditRead.
struct ReadAuditCall {
  std::string key_prefix;
};

// A WriteAuditCall with the usage totals that this gateway has not saved yet.
struct SaveUsageCall {};

using ClientCall =
    std::variant<GenerateCall, ResumeCall, PrefillCall, ReadRecordCall, CancelCall, DeleteCall,
                 ListRecordsCall, WriteRegistryCall, ChangeRegistryCall, ReadRegistryCall,
                 ReadStatusCall, PauseFlexCall, RetainRecordCall, AcceptRecordLossCall, MergeCall,
                 ExportCall, StoreBlobCall, SelectStoredContextsCall, WriteAuditCall, ReadAuditCall,
                 SaveUsageCall>;

enum class RecordState : uint8_t { kInProgress, kCompleted, kCancelled };

struct StreamOpened {
  SharedHeader header;
  Duration predicted_first_token_time{0};  // 0 on a resume.
  int stored_token_count = 0;              // The tokens that existed when the stream opened.
  bool has_ended = false;                  // No token follows the stored ones.
};

// The next tokens, in order from index 0. Each is synced on two machines.
struct TokensCommitted {
  std::vector<wire::Token> tokens;
};

struct StreamEnded {
  RecordState state = RecordState::kCompleted;
};

struct PrefillAdvanced {
  double completed_share = 0;  // Of all tasks' layers. It decreases if the prefill is re-split.
  Duration predicted_time{0};  // From the request to its first token.
};

struct PrefillCompleted {
  int cached_token_count = 0;
};

// `tokens` are those synced on two machines.
struct RecordRead {
  SharedHeader header;
  std::vector<wire::Token> tokens;
  RecordState state = RecordState::kInProgress;
  bool is_failure = false;  // The state is kCancelled, by a CancelCall with is_failure.
};

inline constexpr char kReplacedModelMessage[] =
    "This response was started with a model that has been replaced, so it cannot be continued. "
    "Send the request again.";

struct RecordListEntry {
  std::string response_id;
  int64_t created_unix_ms = 0;
  // A JSON object with the keys of the header's api_metadata that ParseListedMetadata selects.
  std::string listed_metadata = "{}";
  std::optional<int64_t> expires_unix_ms;  // The end of its retention period, if that is limited.
  int64_t created_setting_version = 0;     // As in RecordMetadata.
};

struct RecordsListed {
  std::vector<RecordListEntry> records;  // Newest first.
  bool is_truncated = false;             // A call with the last record as its cursor can list more.
  // Not empty if records can be absent, because all their copies can be on these nodes.
  std::vector<NodeId> missing_nodes;
};

struct ChangeApplied {
  std::vector<NodeId> unreached_nodes;    // They answer no client until they have the change.
  std::vector<WriteRegistryCall> writes;  // Those that a ChangeRegistryCall applied.
};

// Counts records of the batch. The cluster already had the others.
struct BatchMerged {
  int written_count = 0;
  int erased_count = 0;    // They are deleted or expired.
  int conflict_count = 0;  // The cluster keeps its own copy, which has different tokens.
};

struct RegistryRead {
  RegistryEntries entries;
  int64_t cluster_time_ms = 0;  // Set for a call with requires_lease and no requires_confirmation.
  int64_t latest_peer_unix_s = 0;        // Likewise; see ClusterView::GetLatestPeerUnixS.
  std::vector<std::string> marker_keys;  // See ReadRegistryCall.
};

struct AuditRead {
  RegistryEntries entries;
  std::map<std::string, int64_t> cluster_times_ms;  // When each of `entries` was written, by key.
  std::vector<NodeId> member_nodes;
  bool is_first_storage_node = false;  // This node has the lowest ID of those that it reaches.
};

struct StatusRead {
  bool is_ready = false;        // A GenerateCall could be admitted if the cluster were idle.
  std::string json;             // The body of `GET /v1/cluster`.
  int context_token_limit = 0;  // From Planner::FindContextLimit; 0 if no node can compute.
};

struct PageExported {
  std::shared_ptr<const wire::ExportPage> page;
};

// The `retry_after` of a failure that has no better estimate.
inline constexpr Duration kRetryAfter = std::chrono::seconds(1);

// The error for a record that is unknown, deleted or another principal's. Clients must not be able
// to tell these apart.
inline Error MakeNotFoundError(const std::string& response_id) {
  return {ErrorCode::kNotFound, fmt::format("Response {} does not exist.", response_id)};
}

struct CallFailed {
  Error error;
  Duration retry_after{0};         // Set with kBusy and kUnavailable.
  Duration suggested_deadline{0};  // Set with kDeadlineUnreachable.
  bool is_repeat_unsafe = false;   // The call can still run, and a repeat would run too.
};

using ClientEvent =
    std::variant<StreamOpened, TokensCommitted, StreamEnded, PrefillAdvanced, PrefillCompleted,
                 RecordRead, RecordsListed, ChangeApplied, RegistryRead, StatusRead, BatchMerged,
                 PageExported, StoredContextsListed, AuditRead, CallFailed>;

// Returns whether `event` is the last one of its call.
inline bool IsFinalEvent(const ClientEvent& event) {
  return !std::holds_alternative<StreamOpened>(event) &&
         !std::holds_alternative<TokensCommitted>(event) &&
         !std::holds_alternative<PrefillAdvanced>(event);
}

}  // namespace seqsplit
