#pragma once

// The commands that a node sends to its executor, and the events that come back. Header-only, so
// that the cluster core and its simulator use it without linking the engine.

#include <cstdint>
#include <limits>
#include <set>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "plan/context.h"
#include "plan/record.h"

namespace seqsplit {

// Unique within a process. Commands for an unknown or ended task are ignored.
using TaskId = uint64_t;

// Runs `range` through every layer. A layer's attention completes once that layer's chunks cover
// ListRequiredContext(plan, range.begin); a task that waits for chunks leaves the CPU to others.
//
// The tokens at the positions are the header's prompt followed by `known_tokens`. A generating task
// has range.end = prompt length + known token count and range.begin < range.end. It checks the
// logits hash of each known token whose logits it computes, then decodes until a token has a
// finish reason. It emits `outputs` after its first token, and then a kRows span for each further
// whole block, after the tokens in it.
struct StartTask {
  TaskId task_id = 0;
  SharedHeader header;
  TokenRange range;
  std::vector<ContextSpan> outputs;  // A subset of ListProducibleContext(plan, range).
  bool generates = false;
  // A generating task emits its outputs layer by layer, instead of after its first token.
  bool emits_rows_in_prefill = false;
  std::vector<wire::Token> known_tokens;
  // The runnable prefill with the lowest (priority, range.begin) runs. Preemption takes a few
  // milliseconds.
  int64_t priority = 0;
  bool is_background = false;  // Nobody awaits its prefill or its tokens; see decode_share.h.
};

// Provides one layer of a span. Chunks arrive in any order. Blocks that the task does not require
// or already has are ignored, so a span may extend past range.begin and may be imported twice.
struct ImportChunk {
  TaskId task_id = 0;
  ContextSpan span;
  int layer = 0;
  SharedBytes bytes;
  // Blocks from this position on come from other tokens, and are ignored too.
  int usable_end = std::numeric_limits<int>::max();
};

// A generating task keeps the chunks of its inputs, and initially decodes them again in each step.
// While `is_kept`, it also keeps their decoded form, which is faster and grows by one layer in each
// step. Otherwise it frees that at once. No output bit changes.
struct KeepDecodedContext {
  TaskId task_id = 0;
  bool is_kept = false;
};

// Ends the task and frees its memory. Events that were already queued can still arrive.
struct StopTask {
  TaskId task_id = 0;
};

// Replaces the set of tasks that get no CPU time. They keep their memory and accept chunks.
struct SetPausedTasks {
  std::set<TaskId> task_ids;
};

// Replaces the set of tasks whose prefills are PrefillUrgency::kUrgent. While one of them has not
// ended its prefill, so are the prefills that run ahead of it or during its waits.
struct SetUrgentTasks {
  std::set<TaskId> task_ids;
};

// Computes the attention of `heads` for a task on another node, the delegating task. It takes the
// chunks of ListRequiredContext(plan, begin) by ImportChunk, ignoring layers that have none of
// `heads`, and answers each of the delegating task's messages with one message. It runs until
// StopTask or an error.
struct StartHeadServer {
  TaskId task_id = 0;
  SharedHeader header;
  std::vector<int> heads;  // Ascending, and indexed as CompressionSettings::heads.
  // A block boundary in the delegating task's slice. Rows from here on arrive in the delegating
  // task's messages. For a prefill it is range.begin; for a decode, any boundary that the decode
  // has passed.
  int begin = 0;
  int64_t priority = 0;  // Ordered with the prefills.
};

// From its next layer on, the task sends the attention of `heads` to a new head server with the
// same `heads` and `begin`. No output bit changes. It replaces the previous delegation; empty
// `heads` only ends it. The task keeps its own rows: if a reply is malformed or takes more than
// `timeout_us`, it computes those heads itself from then on and emits HeadsReturned.
struct DelegateHeads {
  TaskId task_id = 0;
  std::vector<int> heads;
  int begin = 0;
  int64_t timeout_us = 0;
};

// Delivers the bytes of a HeadMessageProduced to the other task of the pair, in order. The bytes
// identify their response, heads, layer and positions, which the receiver checks.
struct ImportHeadMessage {
  TaskId task_id = 0;
  SharedBytes bytes;
};

using ExecutorCommand =
    std::variant<StartTask, ImportChunk, KeepDecodedContext, StopTask, SetPausedTasks,
                 SetUrgentTasks, StartHeadServer, DelegateHeads, ImportHeadMessage>;

// One layer of an output span. Each span's layers are emitted in ascending order.
struct ChunkProduced {
  TaskId task_id = 0;
  ContextSpan span;
  int layer = 0;
  SharedBytes bytes;
};

// The task's range has passed `layer`. The times cover the interval since the previous such event.
struct LayerCompleted {
  TaskId task_id = 0;
  int layer = 0;
  int64_t compute_us = 0;  // Time that the thread pool spent on this task.
  int64_t wait_us = 0;     // Time blocked on chunks or behind other tasks.
};

// A new token. Known tokens are not emitted again.
struct TokenProduced {
  TaskId task_id = 0;
  wire::Token token;
};

// The task's last event; its memory is freed. kDataCorrupt reports a corrupt chunk, a memory error
// or a logits hash that differs from a known token's.
struct TaskEnded {
  TaskId task_id = 0;
  Status status;
};

// One batched decode step, with at least one token for each session.
struct DecodeStepCompleted {
  int session_count = 0;
  int64_t compute_us = 0;  // Estimated for every thread and no proposed token.
};

// A head server has all its context, so it can answer without waiting for chunks.
struct HeadServerReady {
  TaskId task_id = 0;
};

// A delegating task's query, key and value rows of one layer, or a head server's outputs for them.
struct HeadMessageProduced {
  TaskId task_id = 0;
  SharedBytes bytes;
};

// The delegating task has ended its delegation by itself. The head server can be stopped.
struct HeadsReturned {
  TaskId task_id = 0;
};

using ExecutorEvent =
    std::variant<ChunkProduced, LayerCompleted, TokenProduced, TaskEnded, DecodeStepCompleted,
                 HeadServerReady, HeadMessageProduced, HeadsReturned>;

}  // namespace seqsplit
