#pragma once

namespace seqsplit {

// An operation on the node's durable store.
struct StoreCommand {};

// The outcome of a StoreCommand.
struct StoreEvent {};

// What the store holds when the node starts.
struct StoreSnapshot {};

}  // namespace seqsplit
