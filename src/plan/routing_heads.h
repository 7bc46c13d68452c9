#pragma once

#include <cstddef>

namespace seqsplit {

// Identifies the prompts and features of selection/routing/probe_features.h. A probe of another
// version is ignored, and fitted again.
inline constexpr int kProbeFeatureVersion = 2;

// Indices of RoutingProbe::request_probe.heads. A positive logit means:
inline constexpr size_t kPassagesHead = 0;      // Selected passages suffice.
inline constexpr size_t kContinuationHead = 1;  // It takes its topic from the earlier request.
inline constexpr size_t kScenarioHead = 2;
inline constexpr size_t kDraftingHead = 3;
inline constexpr size_t kLetterHead = 4;
inline constexpr size_t kPastedTextHead = 5;  // It refers to text that the user pasted beside it.
inline constexpr size_t kRequestHeadCount = 6;
// One head follows for each RequestKind from kSummary to kEveryWord. The probes that release 0.3
// fitted lack them, and select no digest.
inline constexpr size_t kWholeDocumentHeadCount = 7;
inline constexpr size_t kEveryWordHead = kRequestHeadCount + kWholeDocumentHeadCount - 1;

// Indices of RoutingProbe::line_probe.heads. A positive logit means:
inline constexpr size_t kDocumentHead = 0;  // The line is the document's, and not its user's.
inline constexpr size_t kRequestHead = 1;   // It asks for an answer.
inline constexpr size_t kLineHeadCount = 2;

}  // namespace seqsplit
