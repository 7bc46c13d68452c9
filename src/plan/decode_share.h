#pragma once

// The share of a node's CPU that decode gets beside a prefill. The executor and the simulator
// enforce it, and the planner predicts with it. See journal/due-times.md.

#include <chrono>
#include <cstdint>

namespace seqsplit {

// A stream is due when a reader who takes this long for each token would run out of text.
inline constexpr double kReaderSecondsPerToken = 0.2;
// However far it is ahead, it is also due this long after its latest token.
inline constexpr double kMaxStreamGapSeconds = 1.6;
// Beside a prefill that someone awaits, steps are at least this far apart.
inline constexpr double kTargetStepSeconds = 0.09;

// Streams fall behind their readers for urgent prefills for about this long at a time.
inline constexpr std::chrono::seconds kMaxStreamYieldTime(20);

// A step that is interleaved with the prefill's products takes this part of the thread time. See
// journal/interleaved-decode.md.
inline constexpr double kInterleavedShareFactor = 2.0 / 3;
// More sessions no longer wait for memory, so interleaving gains little.
inline constexpr int kMaxInterleavedSessionCount = 3;

enum class PrefillUrgency : uint8_t {
  kBackground,  // Nobody awaits it. It gets only enough of the CPU not to stall its other nodes.
  kOrdinary,    // Streams keep up with their readers, as far as half of the CPU allows.
  kUrgent,      // Streams keep only kMaxStreamGapSeconds.
};

// `has_urgent_prefill`: the node has one, which may be waiting for this prefill or for chunks.
constexpr PrefillUrgency ClassifyPrefill(bool is_background, bool has_urgent_prefill) {
  if (is_background) return PrefillUrgency::kBackground;
  return has_urgent_prefill ? PrefillUrgency::kUrgent : PrefillUrgency::kOrdinary;
}

// The next step of a decode batch. The defaults describe streams that are not ahead.
struct StepDemand {
  double step_seconds = 0;  // Its thread time beside a prefill, divided by the thread count.
  double progress = 0;      // Its completed fraction.
  // The time until the first reader runs out of text, and until the first gap reaches its limit.
  double reader_seconds = kReaderSecondsPerToken;
  double gap_seconds = kMaxStreamGapSeconds;
  bool is_interleaved = false;
};

// Returns the share with which the step ends when it is due. The nodes of a prefill wait for each
// other in every layer, so a step is spread over that time instead of running at its end.
double ComputeDecodeShare(const StepDemand& demand, PrefillUrgency urgency);

// Returns StepDemand::step_seconds of a step that takes `step_seconds` on all threads, of which
// `weight_read_seconds` wait for memory.
double EstimateSharedStepSeconds(double step_seconds, double weight_read_seconds);

}  // namespace seqsplit
