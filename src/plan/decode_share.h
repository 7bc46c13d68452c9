#pragma once

// The share of a node's threads that decode gets beside a prefill. The executor enforces it and
// the planner predicts with it. See journal/decode-beside-prefill.md.

namespace seqsplit {

// Decode gets what one step in this time takes, up to GetMaxDecodeShare.
inline constexpr double kTargetStepSeconds = 0.09;

// It also gets what one step in this time takes, up to kMaxSlowDecodeShare.
inline constexpr double kMaxStepIntervalSeconds = 0.4;
inline constexpr double kMaxSlowDecodeShare = 0.8;

// A prefill task of fewer rows ends soon, so it always counts as urgent.
inline constexpr int kLongPrefillRowCount = 576;

// A step that is interleaved with the prefill's products takes this part of the thread time, and
// gets this part of GetMaxDecodeShare. See journal/interleaved-decode.md.
inline constexpr double kInterleavedShareFactor = 2.0 / 3;
// More sessions no longer wait for memory, so interleaving gains little.
inline constexpr int kMaxInterleavedSessionCount = 3;

constexpr double GetMaxDecodeShare(bool has_urgent_prefill) {
  return has_urgent_prefill ? 1.0 / 8 : 1.0 / 3;
}

}  // namespace seqsplit
