# A client without a key exhausted a node's memory

The API tester sent `GET /health` with a chunk extension that never ended. The node kept every byte: 1 GiB on one
connection in 6 s. A trailer, or a chunk size with endless leading zeros, did the same.

## Cause

A connection's `flat_buffer` had no maximum size. Beast's `header_limit` and `body_limit` cover neither chunk headers nor trailers.

## Fix

The buffer holds at most 64 KiB, and an overflow gets 431. The same review found a smaller amplification: a 16 KiB header can have
4,000 fields, which take about 200 bytes each once parsed, on each of 2,048 connections. A request now has at most 256 fields.
The HTTP client already bounded its replies.

## Tests

`HttpServerTest.RefusesAnUnterminatedChunkHeaderOrTrailer` and `RefusesTooManyHeaderOrTrailerFields`.
