#pragma once

#include <chrono>
#include <cstdint>
#include <map>

#include "plan/decode_share.h"

namespace seqsplit {

// The due times of the streams of one decode batch. It reads no clock. Not thread-safe.
class StreamSchedule {
 public:
  using StreamId = uint64_t;
  using TimePoint = std::chrono::steady_clock::time_point;

  // `now` is the time of its first token. A stream that is never added has no reader.
  void AddStream(StreamId stream_id, TimePoint now);
  void RemoveStream(StreamId stream_id) { streams_.erase(stream_id); }
  bool HasReader(StreamId stream_id) const { return streams_.contains(stream_id); }
  bool HasReaders() const { return !streams_.empty(); }

  void RecordTokens(StreamId stream_id, int token_count, TimePoint now);
  // `includes_background`: the step also had a stream without a reader.
  void RecordStep(double compute_seconds, bool includes_background, TimePoint now);

  // Streams without a reader join only as many steps as cost the others a few percent.
  bool JoinsStep(StreamId stream_id, TimePoint now) const;

  // Returns the urgency that applies beside a prefill of `urgency`. Work that nobody awaits shares
  // the CPU with other such work as awaited work does.
  PrefillUrgency AdjustUrgency(PrefillUrgency urgency) const;

  // Returns `demand` with the due times of the streams.
  StepDemand AddDueTimes(StepDemand demand, TimePoint now) const;

 private:
  struct Stream {
    TimePoint last_token_time;
    TimePoint reader_end_time;  // When its reader has read all tokens so far.
  };

  std::map<StreamId, Stream> streams_;
  double foreground_step_seconds_ = 0;  // Of the latest step whose streams all had readers.
  TimePoint background_join_time_;
};

}  // namespace seqsplit
