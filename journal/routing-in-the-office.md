# Routing on six machines

## Question

With [routing](request-routing.md), what share of all requests of an office's mix gets a first token within 4 s, on unseen
contracts of 12,000 tokens, at 300 requests an hour? The target is 60%. Release 0.2.4 reached at most 37%.

The office has six machines of 8 cores, with memory budgets of 16 GB. One 32-core host cannot give six nodes 8 cores each,
and its nodes share memory bandwidth, so the question needs separate machines.

## Method

- Six machines of 8 cores run one node each, behind the office's wired and Wi-Fi links. Their processors are recorded first.
- The nodes use random weights of the 8B's shape. Random weights cannot classify a request, so `scripts/loadgen` sends the
  real 8B's recorded decisions as `scope`. The probe and the 1B's [expansion](request-expansion.md) are to run on random
  weights, so that their time counts.
- Arrivals are Poisson. A unique first line makes every contract a cache miss. A refusal counts as a miss.
- The idle first-token time of a clause request is recorded with its phases.
- If the processors have only AVX2, a narrower stand-in shape approximates the office's first-token times in a second run.
