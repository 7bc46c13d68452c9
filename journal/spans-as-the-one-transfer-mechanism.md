# Spans as the one transfer mechanism

## Problem

The system needs seven movements of keys and values: summaries during prefill, relaying for
slow senders, shared slices, the standby's copy, a session move, a rebuild, and reuse by a later
question. Each has its own failure cases. Seven protocols would mean seven places to mix up rows of
two plans, which gives a wrong answer with no error.

## Options

These were compared on paper; only the chosen one was built.

| Option | For | Against |
|---|---|---|
| The producer pushes to a list of receivers | No subscription round trip | The producer needs the whole routing table. A late consumer (hedge, standby, rebuild) needs a second protocol |
| Serialise a whole session for moves and standbys | Simple for that one case | Sends expanded 8-bit rows, although the standby already holds most summaries in compressed form |
| Content-addressed spans, pulled by subscription | One protocol; a relay is just a consumer that has subscribers | One extra hop before the first chunk; a cached follow-up decodes the summaries again |

The extra hop is hidden, because no chunk exists until the first layer's keys are projected.

## Decision

Pull by name. Three properties make one mechanism enough:

- Each 64-token block is encoded independently, so a span can be cut at any block and several nodes
  can produce the parts of one slice.
- A span's identity lists a chain hash for each block, so a new question finds the usable part of an
  earlier question's rows by comparing hashes.
- The name excludes the end of the span's own slice, so a follow-up that lengthens the open slice
  keeps the names of its rows.

## Wrong guesses

- The first interface let a task ignore only the blocks past its own start. That is unsafe for a
  partly matching span: when another span covers the positions after the mismatch, the task would
  import the other question's rows first. Each import now carries its usable end.
- Holdings first included spans whose producer was still running, so that a recovery could keep the
  surviving tasks. That needs re-routing the inputs of running tasks, and the halos that only they
  need. It was dropped before it was written: slices before the failed one finish during the 800 ms
  of failure detection and are reused as ordinary cached spans, and slices after it are blocked anyway.
