#pragma once

#include <functional>
#include <string>

#include "base/error.h"
#include "engine/runtime.h"
#include "plan/routing_probe.h"

namespace seqsplit {

// Returns the most memory that FitRoutingProbe takes.
int64_t EstimateProbeFittingBytes(const ModelShape& shape);

// Fits a probe to the built-in examples, and checks it by cross-validation. If it fails that check,
// or the model cannot run its prompts, the result has no heads. It takes about as long as the
// prefill of 40,000 tokens, and is the same on every machine. Fails as `runtime` does.
Result<RoutingProbe> FitRoutingProbe(Runtime& runtime);

// Returns a paragraph about the probe's held-out check.
std::string DescribeRoutingProbe(const RoutingProbe& probe, const ModelShape& shape);

}  // namespace seqsplit
