#pragma once

#include "base/error.h"
#include "cluster/envelope.pb.h"
#include "plan/model_shape.h"

namespace seqsplit {

// Checks that every integer in a peer's message is in a range in which the core's arithmetic cannot
// overflow, and that every range, span and plan is well formed. So an int32 field must never be
// negative. Fails with kInvalidArgument, naming the field. Thread-safe.
Status ValidateEnvelope(const wire::Envelope& envelope, const ModelShape& model);
// The same for any message whose parts are sent to peers.
Status ValidateMessage(const google::protobuf::Message& message, const ModelShape& model);

}  // namespace seqsplit
