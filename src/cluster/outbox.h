#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/send_order.h"
#include "cluster/client_call.h"
#include "cluster/envelope.pb.h"
#include "cluster/span_file_command.h"
#include "cluster/store_command.h"
#include "cluster/types.h"
#include "engine/task.h"

namespace seqsplit {

// A message to the node itself is delivered like any other, as a later input.
struct OutgoingMessage {
  NodeId destination;
  Lane lane = Lane::kControl;
  wire::Envelope envelope;
  SharedBytes attachment;    // Optional. Sent after the envelope without being copied.
  uint64_t transfer_id = 0;  // Optional. Lets Outbox::cancelled_transfers drop the message.
  SendOrder order;           // Only for Lane::kBulk.
};

// A large message would delay tokens and heartbeats on a slow link. On the repair lane, later
// messages on the control lane can overtake it.
inline Lane SelectLaneBySize(const google::protobuf::MessageLite& message) {
  constexpr size_t kMaxControlByteCount = 64 << 10;  // 26 ms at 20 Mbit/s.
  return message.ByteSizeLong() > kMaxControlByteCount ? Lane::kRepair : Lane::kControl;
}

struct LogEntry {
  enum class Level : uint8_t { kInfo, kWarning, kError };
  Level level = Level::kInfo;
  std::string text;  // Never document text.
};

// As in the ResponseHeader of a record whose context is erased.
struct ErasedScope {
  std::string principal;
  std::string cache_scope;
};

// The actions that the core asks of its shell. Each list is carried out in order.
struct Outbox {
  std::vector<OutgoingMessage> messages;
  std::vector<uint64_t> cancelled_transfers;  // Their messages that are still queued are dropped.
  std::vector<ExecutorCommand> executor_commands;
  std::vector<StoreCommand> store_commands;
  std::vector<SpanFileCommand> span_file_commands;
  std::vector<std::pair<CallId, ClientEvent>> client_events;
  // The shell erases the embeddings of these two.
  std::vector<ErasedScope> erased_scopes;
  std::vector<std::string> purged_principals;
  std::vector<LogEntry> log_entries;
};

// What every component of one node's core shares. NodeCore owns it and sets the times before each
// input. Components keep a reference to it.
struct CoreContext {
  Instant now;
  int64_t unix_ms = 0;  // Can jump. Only retention and display use it.
  Outbox outbox;
  Instant schedule_clock_origin = now;

  // The schedule clock orders due times, and decides nothing else. It runs with the monotonic
  // clock, and jumps forward to that of any peer.
  Duration GetScheduleTime() const { return now - schedule_clock_origin; }
  void NoteScheduleTime(Duration time) {
    constexpr Duration kMaxTime(int64_t{1} << 49);  // ValidateMessage allows twice as much.
    schedule_clock_origin -= std::max(std::min(time, kMaxTime) - GetScheduleTime(), Duration());
  }
};

}  // namespace seqsplit
