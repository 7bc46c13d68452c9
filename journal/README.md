# Journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and the wrong guesses.
Its figures are those of the code at that time. The [manual](../README.md#documentation) has the current ones.

## Results and checks of releases

- [Where a first token's time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [The runs behind the published figures](published-figures.md)
- [Figures of release 0.1.0](figures-of-0.1.0.md)
- [What a first installation showed](first-installation.md)
- [Checking the promises from outside](fault-checker.md)
- [What the spin models and the simulator found](model-checking-and-simulation.md)
- [Fuzzing, and a review against outside formats](fuzzing-and-format-review.md)
- [Link shaping in the testbed](testbed-link-shaping.md)
- [Tests that pass on other hosts](tests-on-other-hosts.md)
- [Hermetic tests, and a quick CI run](hermetic-tests.md)
- [What the fixes since 0.2.0 cost a request](cost-of-the-fixes.md)
- [Checks of release 0.3.1, and the runs that failed](checks-of-0.3.1.md)
- [Checks of release 0.4.0](checks-of-0.4.0.md)
- [Tests of the earlier bugs whose scripts no longer run](tests-of-earlier-bugs.md)

## Kernels and numerics

- [Linear kernels](linear-kernels.md)
- [Decode steps of 8 to 16 rows](steps-of-several-rows.md)
- [Int8 attention](int8-attention.md)
- [Bounding the total that a query skips](bounded-block-skipping.md)
- [Channel scales for the linear layers](channel-scales.md)
- [5-bit weights](five-bit-weights.md)
- [One forward pass, as a coroutine](forward-pass.md)
- [A slice's distance from the int8 peak](slice-efficiency.md)
- [Linear layers on short slices of an 8B model](short-slices.md)
- [7-bit products for a document's rows](seven-bit-products.md)
- [Where a short prefill loses a third of the peak](loss-of-a-short-prefill.md)
- [Detecting flipped bits](memory-errors.md)

## Decode

- [Decoding at the memory bandwidth](decode-balance.md)
- [Decode beside a prefill](decode-beside-prefill.md)
- [Scheduling by due times](due-times.md)
- [Decode inside a prefill's products](interleaved-decode.md)
- [Speculation by prompt lookup](prompt-lookup.md)
- [Speculation with a draft model](draft-model-speculation.md)
- [Default sampling, loops and thinking](sampling-and-thinking.md)
- [Grammars and tools](grammars-and-tools.md)

## Models and tokenizers

- [Loading models](model-loading.md)
- [Changing the model](model-changes.md)
- [Layers and rows as data](layers-and-rows.md)
- [Mixture of experts](mixture-of-experts.md)
- [Gemma's structure as data](gemma-structure.md)
- [Gemma 4 E4B in the office](gemma-in-the-office.md)
- [Gemma's tokenizer](gemma-tokenizer.md)
- [Tokenizer and chat templates](tokenizer-and-chat-templates.md)
- [One date for a conversation](conversation-dates.md)

## Compression and calibration

- [Compressing summaries](summary-compression.md)
- [Compression for short prompts, and the 8B and 2B tables](short-prompt-compression.md)
- [Clusters of rows](row-clusters.md)
- [Whole contracts on many machines](coarse-summaries.md)
- [Ranking heads](head-ranking.md)
- [The default accuracy floor](accuracy-floor.md)
- [When a measurement counts](confidence-and-facts.md)
- [Calibration by the cluster](self-calibration.md)

## Passages

- [Ranking sentences for a question](passage-ranking.md)
- [Searching the library](library-search.md)
- [An audit log that is as durable as each change](audit-log.md)
- [Ranking whole clauses](ranking-whole-clauses.md)
- [Expanding a request with a draft model](request-expansion.md)
- [Translating a request](request-translation.md)
- [The time of a selection](selection-latency.md)
- [Telling the model that it reads excerpts](telling-the-model-of-excerpts.md)
- [Passages of long documents](passages-of-long-documents.md)
- [Recognising requests about the whole document](whole-document-requests.md)
- [Digests for requests about a whole document](digests.md)
- [Scoring digests](scoring-digests.md)
- [Routing by the model's own state](request-routing.md)
- [Routing on six machines](routing-in-the-office.md)
- [Two releases on the same six machines](two-releases-in-the-office.md)
- [7-bit products for selected passages](seven-bit-passages.md)
- [Scoring selection steps](scoring-selection.md)
- [Choosing how much of a contract to read](choosing-the-share.md)
- [Exact plans where a loss gains little](exact-plans-where-loss-gains-little.md)
- [Selection by default, and stating what was read](selection-by-default.md)
- [Predicting the office mix](predicting-the-office-mix.md)
- [A window for admissions](admission-window.md)
- [Predictions for short prompts](short-prompt-predictions.md)
- [Embedding a document on several machines](distributed-embedding.md)

## Planning and admission

- [Cost model: one unit of work, and one measured rate for each node](cost-model.md)
- [Plan search: closed-form ranking, then simulation, then local search](plan-search.md)
- [Slice boundaries inside a block](partial-blocks.md)
- [Transfers cost compute](transfers-cost-compute.md)
- [The first token's critical path](first-token-path.md)
- [Admission margin under overload](admission-margin.md)
- [Sharing the cluster among people](fair-share.md)
- [Bulk work](bulk-work.md)
- [Measuring a node's spare CPU](spare-cpu.md)
- [Nodes whose prefills are erratic](erratic-nodes.md)
- [Re-splitting a long prefill](re-splitting-long-prefills.md)
- [Gathering short sessions on few machines](gathering-short-sessions.md)
- [Moving attention heads to another node](head-scheduling.md)
- [Streams yield before a request is refused](urgent-prefills.md)

## Network

- [Transport between nodes](transport.md)
- [Measuring each node's link](link-measurement.md)
- [Zones: shared channels and uplinks](zones.md)
- [Links under load](links-under-load.md)
- [Leases and `/health` on a saturated CPU](saturated-cpus.md)
- [Paths that drop full-size packets](small-segments.md)
- [A round trip that rises while a connection is open](rising-round-trip.md)
- [Addresses and certificates](addresses-and-certificates.md)
- [Lent machines as workers](worker-nodes.md)

## Memory and spans

- [Spans as the one transfer mechanism](spans-as-the-one-transfer-mechanism.md)
- [One ledger for a node's memory](memory-ledger.md)
- [Attending from the encoded spans](attending-from-encoded-spans.md)
- [Decoding span blocks for a step](fast-span-decoding.md)
- [One memory bound for requests, embeddings and the draft model](one-memory-bound.md)
- [Resident memory](resident-memory.md)
- [Spans on disk](spans-on-disk.md)
- [Stored contexts of filed documents](stored-contexts.md)
- [Standby copies on disk](standbys-on-disk.md)

## Recovery

- [The gateway supervises, and the record starts at the first token](gateway-supervision.md)
- [One supervisor, and recovery by predictions](job-supervisor.md)
- [Keeping slices in a re-split](keeping-slices-in-a-re-split.md)
- [Recovery and moves under load](recovery-under-load.md)
- [Successive crashes under 26 sessions](successive-crashes.md)
- [Spare standbys](spare-standbys.md)
- [Faults with 25 whole contracts](faults-at-full-load.md)
- [Checking the guarantees under faults of the founder and of workers](faults-of-the-founder-and-workers.md)
- [The event loop's priority, and gaps on a loaded machine](event-loop-priority.md)
- [Failover and handover in the clients](client-failover.md)
- [Stalls without a fault to explain them](stalls.md)

## Storage and membership

- [Replication: any three replicas, found by asking everyone](replication-without-consensus.md)
- [A majority for the catalog](majority-for-the-catalog.md)
- [Keeping two histories apart](keeping-histories-apart.md)
- [A million records: a packed index, and repair in batches](million-records.md)
- [Bounded disk use: short retention, token blocks and surplus copies](bounded-disk-use.md)
- [Removing a node that knows the cluster secret](removing-a-node.md)
- [Files as records](files-as-records.md)
- [Deletions and replacements commit where they are ordered](ordered-deletions.md)
- [A move is not a deletion](moves-in-a-restore.md)
- [The conditions of a selection score](selection-score-conditions.md)
- [A file's erasure is a state](file-erasure-as-a-state.md)
- [A private request shares only its files' blocks](private-keys-in-a-matter-scope.md)
- [One set of matters and files for each request](request-access.md)
- [The identity of a synced file](synced-file-identity.md)
- [Versions of files, tables and checklists](versions-of-library-objects.md)
- [Backing up a running cluster](online-backup.md)
- [Restoring into a new cluster, and merging survivors](restore-and-merge.md)
- [Upgrading without a stop](rolling-upgrades.md)
- [Settings that belong to the cluster](cluster-settings.md)
- [People own records](people-and-keys.md)
- [Sign-in with directory accounts](directory-sign-in.md)

## API, page and documents

- [The HTTP API](http-api.md)
- [Keep-alive comments that line-counting clients accept](keep-alive-comments.md)
- [When a prefill stops without its client](discarded-reads.md)
- [Parsing off the I/O threads](request-parsing.md)
- [The page, `ask` and citations](page-and-citations.md)
- [A source on its original PDF page](original-pages.md)
- [Comparing versions and checking references by code](comparing-versions.md)
- [Writing DOCX and XLSX](office-exports.md)
- [Converting documents](document-conversion.md)
- [Reading a PDF from its drawing](pdf-layout.md)
- [The request for one cell of a review table](review-cells.md)
- [Who runs a review, and where its state is](review-runs.md)
- [OCR and other formats inside the sandbox](ocr-and-office-formats.md)

## Bugs

[Each fixed bug](bugs/README.md) has an entry with its cause and its test.
