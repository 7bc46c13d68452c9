# Parsing off the I/O threads

## Problem

Four 4 MB prompts without white space silenced another key's stream for 2.5 s, because the I/O threads
tokenised them. Forty bodies with 4 MB of `{}` took a node to 2.4 GB. Four stalled uploads held all four
conversion permits, which were taken before the body was read.

## Decisions

| Resource | Rejected | Chosen |
|---|---|---|
| CPU | One FIFO pool: streams run, but one key's prompts delay everybody's next request | Four threads, round-robin over people, at most two for one person |
| Order within a person | FIFO by job: a request has several steps, so all 256 open requests would hold a parsed body at once | The oldest request first |
| Parsed JSON | A SAX parser for each route | The scan that bounds the depth also counts values. 32,768 allows 16 for each of 2,048 messages |
| Bodies | A count of uploads: it cannot tell 32 MiB from 200 KiB | Bytes, by `Content-Length`, with a quarter for one person. Bodies up to 128 KiB, which is twice a 12,000-token contract, are exempt |
| Conversions | A permit from before the body | A permit once the body has arrived |

A quota waits 2 s before it refuses. A chunked body is charged at the route's limit until it is read, so
without the wait a burst of small requests through a proxy would be refused.

## Result

Two nodes of `random:tiny` on a busy shared host, one run each. The new code was an unoptimised build. The delay
is that of the slowest small `/v1/tokenize` request of another key.

| One key sends | Before | After |
|---|---|---|
| Forty bodies with 4 MB of `{}` | 4.58 s; peak resident memory 828 MiB | 0.17 s; 285 MiB |
| Then four prompts of 4.1 million letters | 0.42 s | 0.11 s |
