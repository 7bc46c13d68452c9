# Bugs

Each entry records one bug: its cause, the fixes that were tried, and its test.

- [A wrong section had the mark of a confirmed citation](wrong-section-was-confirmed.md)
- [A question about each file read half of them](question-about-each-file-read-half.md)
- [ThreadSanitizer reported a race in `ContextPrefetcher::SetNodeState`](atomic-shared-pointers-raced.md)
- [An answer stated a selection score that was not measured for it](selection-score-was-not-measured.md)
- [Text in a font with blank glyphs was read](blank-glyphs-were-read.md)
- [A merge erased the temporary directory of one that was just starting](merges-erased-each-others-directory.md)
- [An OCR layer disclosed patterned, half-blurred and retyped words](ocr-layer-disclosed-obscured-words.md)
- [A handwritten value in a small picture had no warning](picture-in-a-sentence-had-no-warning.md)
- [A reader who sent `Seqsplit-Matter` could not search or compare](reader-with-the-matter-header.md)
- [Refused batches grew the audit log in every node's memory](refused-batches-grow-the-audit-log.md)
- [The audit log hid every entry of a node whose clock was reset](audit-log-hides-a-late-clock.md)
- [A backup could have half of a matter's deletion](backup-had-half-of-a-matters-deletion.md)
- [The citation check confirmed a loss as a profit](citation-confirmed-an-opposite-value.md)
- [`compare` missed a value in another column, and called new values renumbered](compare-called-values-renumbered.md)
- [Directories that link to each other were read factorially often](cross-linked-directories.md)
- [With two of six nodes off, a reissued key could not delete, and the page could not open a conversation](header-read-needs-five-nodes.md)
- [An interrupted `ask` left its document stored without an expiry](interrupted-ask-kept-its-document.md)
- [The page joined a list item's paragraphs, and exports had wrong notices](list-paragraphs-were-joined.md)
- [Moving the first machine's data directory stopped its backups](moved-directory-stopped-backups.md)
- [A title that starts each page read as a header](page-title-taken-for-header.md)
- [A repeated request left a second file or matter](repeated-creation-in-the-library.md)
- [A restore signed with a replaced CA](restore-revived-a-replaced-authority.md)
- [A resume adopted a worker's audit, and the answer ended after eight tokens](resume-adopted-an-audit.md)
- [A table's row did not say which file it was, or that the file had gone](row-did-not-name-its-file.md)
- [The SDK's loops omitted items, and a deleted cursor gave 400](sdk-loops-omitted-items.md)
- [A search's excerpts shifted columns, and had wrong pages](search-excerpts-differed-from-the-files.md)
- [A search found nothing for "Doe", and called itself complete](search-missed-names-and-marks.md)
- [A second attachment erased a file's attributes, and took it from its batch](second-attachment-erased-attributes.md)
- [Small matters filled the search index](small-matters-filled-the-index.md)
- [A sync deleted files whose source still existed](sync-deleted-files-of-other-sources.md)
- [A sync left outdated and deleted versions searchable](sync-kept-outdated-versions.md)
- [`sync --watch` never retried a file, and uploaded a half-written one](sync-watcher-did-not-catch-up.md)
- [Uploads to a low disk stalled other people's questions](uploads-on-a-low-disk-stalled-questions.md)
- [A PDF's values read under the previous row's label](values-preceded-their-label.md)
- [A paused node ran changes whose clients had gone](abandoned-change-on-a-paused-node.md)
- [The audit log omitted reads, and named the wrong matter or no file](audit-log-misses-reads.md)
- [The nightly backup succeeded into an unmounted directory](backup-into-an-unmounted-directory.md)
- [A backup lacked what was edited while it ran](backup-lost-edited-objects.md)
- [A bulk deletion missed a record after hung disks, and erased later ones in a merge](bulk-deletion-after-hung-disks-and-fast-clocks.md)
- [Confirmed edits and deletions were undone after an outage](changes-undone-after-an-outage.md)
- [An outdated edit removed a colleague's work, and verdicts had no order](concurrent-edits-of-a-table.md)
- [Contexts of a faulty worker outlasted its exclusion](contexts-outlasted-an-exclusion.md)
- [Damage to the end of the write-ahead log went unnoticed after a power loss](damaged-end-of-the-log.md)
- [A deleted file stayed cached, and whole in the records of a table](deleted-file-stays-cached.md)
- [A deleted file survived in a concurrent attachment](deleted-file-survived-in-a-copy.md)
- [A restore or merge listed files without their content](files-without-content.md)
- [A matter expired while people asked about it](matter-expires-while-in-use.md)
- [Members shared idempotency keys, and a matter's deletion signed a colleague out](members-share-idempotency-keys.md)
- [One question after a restore made a merge drop a matter's new expiry](merge-dropped-a-matters-settings.md)
- [A merge undid verdicts, deletions and a member's removal](merge-undid-library-changes.md)
- [No file could be read with two of six machines off](no-file-with-two-nodes-off.md)
- [A private question and attachment entered the matter's cache](private-text-in-a-matter-cache.md)
- [A planned removal stopped files and backups until an absent node returned](removal-awaited-an-absent-node.md)
- [`remove` dropped the last copy of records, and `doctor` passed](remove-dropped-the-last-copy.md)
- [A removed member went on copying and reading files](removed-member-goes-on-reading.md)
- [Records kept two copies for five minutes although a store was lost](repair-waited-after-a-lost-store.md)
- [A replaced cluster's nodes accepted a revoked key before they stopped](replaced-nodes-served-before-they-stopped.md)
- [A restore that was killed at its end could not be repeated](restore-killed-at-its-end.md)
- [A restore from a directory skipped an empty or damaged archive](restore-skipped-a-damaged-archive.md)
- [A confirmed deletion of a review or checklist deleted nothing](review-deletion-deleted-nothing.md)
- [A request waited for passage selection far past its deadline](selection-outlasted-the-deadline.md)
- [A survivor or an interrupted merge erased edited tables](survivor-erased-edited-objects.md)
- [A turn's deletion missed follow-ups, and called itself complete](turn-deletion-misses-follow-ups.md)
- [An upload with an internal purpose crashed nodes or forged a verdict](uploads-with-internal-purposes.md)
- [`verify` accepted a token with another plan ID or a log probability of 0](verify-accepted-altered-tokens.md)
- [Uploads, background responses and replies outlived their credential](work-outlives-its-credential.md)
- [A faulty worker escaped its audits](workers-escaped-their-audits.md)
- [Clients lost a notice, a deletion's reply and a conversation, and a resume repeated events](clients-lost-notices-and-replies.md)
- [A private comment became contract text](comment-became-contract-text.md)
- [The grammar turned a right 4.125 into 4125.36](grammar-replaced-right-numbers.md)
- [`extract` cleared right values, confirmed other dates, and rounded long integers](extract-cleared-and-confirmed-wrongly.md)
- [A right value read "Not found"](rejected-value-read-not-found.md)
- [A restricted person's contexts reached workers after they left a matter](former-restricted-members-contexts.md)
- [`seqsplit audit` printed a name's terminal controls](names-acted-on-the-terminal.md)
- [A stop string dropped a second tool call, and moved thinking into the answer](stop-string-hid-a-cut-call.md)
- [A program key made its own successor, and a restore revived revoked ones](credentials-outlived-their-revocation.md)
- [One failed check of the directory stopped every revocation](failed-directory-check-stopped-revocations.md)
- [Hidden accounts lost their program keys for good](hidden-accounts-lost-program-keys.md)
- [Disabled accounts kept their keys, and members could not sign in](misread-account-status.md)
- [The sync locked the service account](sync-locked-the-service-account.md)
- [A paused virtual machine answered on an expired lease](stopped-clock.md)
- [Restores skipped inputs, and merges revived or opened records](restore-and-merge-gaps.md)
- [A survivor undid changes that restored nodes had confirmed](survivor-undid-confirmed-changes.md)
- [An absent node undid the joins and removals that followed a restore](absent-node-undid-membership.md)
- [`recover` refused a lost node that had joined after the backups](recover-refused-later-member.md)
- [A search for 12400 missed 12,400](search-missed-grouped-numbers.md)
- [A memory error stopped the draft model silently](draft-model-kept-a-memory-error.md)
- [A subsection that ran into its parent's title was not found](run-in-heading.md)
- [A lost node that had joined after the backups could not be removed](remove-refused-later-member.md)
- [A laptop expelled restored nodes, and their records with them](laptop-expelled-restored-nodes.md)
- [A later member expelled restored nodes, and their records with them](later-member-expels-restored-nodes.md)
- [A cancellation during a late handover truncated a response](cancellation-during-late-handover.md)
- [Two restores started no late handover](late-handover-did-not-start.md)
- [An emptied third store started no late handover](emptied-third-store-started-no-handover.md)
- [A removed third store started no late handover](removed-third-store-started-no-handover.md)
- [`set-model` missed a node that joined meanwhile](set-model-missed-a-new-node.md)
- ["Delete all" missed a record of a late handover](delete-all-missed-handed-over-record.md)
- [`doctor` passed after a partial restore had lost records](doctor-missed-loss-after-partial-restore.md)
- [`doctor` took an unfinished removal for a restore](doctor-misread-unfinished-removal.md)
- [`doctor` passed after a recovery had lost records](doctor-missed-loss-after-recovery.md)
- [`create-ca` dropped the public names of the previous CA](new-authority-dropped-names.md)
- [`doctor` did not notice that no node has `ca.key`](doctor-missed-lost-authority-key.md)
- [A laptop's return stopped a restored majority](laptop-stopped-restored-majority.md)
- [A founder that was restored on new hardware replaced the membership](restored-founder-replaced-membership.md)
- [`recover` accepted a removed node that had only just joined](recover-on-a-new-removed-node.md)
- [`join-command` printed a replaced secret on a full disk](join-command-printed-old-secret.md)
- [A paused virtual machine counted an expired vote](paused-virtual-machine.md)
- [Two memberships served side by side after a restore](two-memberships-after-restore.md)
- [An excluded node gave a lease to its restarted peer](excluded-node-granted-leases.md)
- [A laptop kept refusing a restored node](laptop-refused-restored-node.md)
- [`recover` let a removed machine start an epoch](recover-on-removed-machine.md)
- [`remove` said nothing about ca.key](removal-of-the-ca-key.md)
- [A node without a lease kept streaming to a revoked key](revoked-stream-without-lease.md)
- [A node without a majority accepted a revoked metrics key](revoked-metrics-key.md)
- [A bulk deletion missed records because it compared clocks](bulk-deletion-without-clocks.md)
- [A delivered record was deleted, and a deleted prompt returned](attempts-of-an-idempotency-key.md)
- [A key's votes expired before its resumed record](votes-expired-before-record.md)
- [OpenAI's SDK repeated a request that could still run](sdk-repeated-final-errors.md)
- [A replay and a delayed rotation outlived a revocation](replay-outlived-revocation.md)
- [A deleted turn stayed in later turns, and the reply did not say so](deleted-turn-in-later-turns.md)
- [An admin read a person's records by rotating their key](rotation-opened-records.md)
- [A key opened the records of another restore of the same backup](two-restores-shared-a-scope.md)
- [An abandoned rotation undid a revocation](rotation-after-revocation.md)
- [An admin could choose a guessable key](guessable-own-key.md)
- [`sudo seqsplit restore` left a store that the service could not open](restore-as-root.md)
- [A laptop stopped a restored cluster](laptop-stopped-restored-cluster.md)
- [A restored node lost its vote at the next change of membership or admin keys](restored-node-lost-its-vote.md)
- [A store that failed to open was not tried again](failed-open-not-retried.md)
- [Mail lost characters, messages and bodies](mail-misreads.md)
- [HTML joined numbers, renumbered clauses and shifted columns](html-misreads.md)
- [The upgrade from 0.1.0 chose another founder](upgrade-changed-the-founder.md)
- [A removed node answered lists without records](removed-node-listed-nothing.md)
- [An absent node undid changes that followed a restore](absent-node-undid-changes.md)
- [A backup copied over a crashed node was corrupted](backup-over-old-log.md)
- [A deletion left the context of later turns](erasure-missed-later-turns.md)
- [An abandoned `store: false` request kept its context](abandoned-unstored-context.md)
- [A node that became lend-only kept its span files](lend-only-kept-files.md)
- [A sleeping laptop delayed each deletion, and one with a closed port never joined](deletion-waited-for-a-laptop.md)
- [The page's "Delete all" missed records on absent machines](delete-all-missed-absent-nodes.md)
- [One wrong clock made "Delete all" delete too much or too little](delete-all-with-wrong-clock.md)
- [A "Delete all" from before a restore undid a later one](delete-all-before-restore.md)
- [The page discarded an edited question](discarded-edited-question.md)
- [A refused background request still ran](refused-background-request-ran.md)
- [A background response stalled while its holders were drained](background-on-drained-holders.md)
- [A request got "no scheduler answered" long before its deadline](early-scheduler-timeout.md)
- [A resumed flex response ran ahead of other work](resumed-flex-class.md)
- [A flex request got `busy` at a node's quotas](flex-refused-at-quotas.md)
- [Waiting flex files exceeded the memory bound](flex-files-exceeded-memory.md)
- [Deletions stalled nodes with a full cache](deletions-stalled-full-caches.md)
- [Concurrent uploads exceeded the memory bound](request-bodies-exceeded-memory.md)
- [A request waited behind stalled uploads](request-behind-stalled-uploads.md)
- [Calibration's encoder was outside the memory budget](scoring-encoder-outside-budget.md)
- [A takeover's inputs were outside the memory ledger](takeover-inputs-outside-ledger.md)
- [A takeover failed with "input is no longer cached"](orphan-behind-record.md)
- [Lists moved every record's whole metadata](record-list-metadata.md)
- [A missing reply counted as an empty one](missing-list-replies.md)
- [One Idempotency-Key got two responses in a partition](key-in-partition.md)
- [One key got two responses while a link was broken](key-with-two-schedulers.md)
- [A returning gateway started a second response for a key](returning-gateway-repeats-key.md)
- [Deleted text stayed in records.db](deleted-text-in-database.md)
- [A new data directory could vanish at a power loss](unsynced-data-directory.md)
- [One Idempotency-Key still got two responses, or waited for slow links](key-decided-by-a-majority.md)
- [A record that lost its Idempotency-Key stayed](losing-record-stays.md)
- [A delivered record was deleted after a join](delivered-record-deleted-after-join.md)
- [A delivered record was deleted after its votes were lost](delivered-record-deleted-after-lost-votes.md)
- [A key got a second response just after a join](second-response-after-join.md)
- [A delivered record was deleted after a second restore](delivered-record-deleted-after-second-restore.md)
- [A background request ran after the 503 of a cut-off node](background-request-runs-after-503.md)
- ["Delete all" missed a record on absent machines if clocks differed](delete-all-with-differing-clocks.md)
- [Refused requests extended a record's retention](refused-requests-extended-retention.md)
- [The page's "Delete all" missed a program's conversation on absent machines](delete-all-missed-program-conversations.md)
- [An Idempotency-Key got a second response after a disk was emptied](key-after-emptied-disk.md)
- [A list did not continue after a deleted record](list-after-deleted-record.md)
- [A repeated request got 404 once its previous response was gone](repeat-without-previous-response.md)
- [A retry of a request of release 0.2.0 got 422 for its lowered token limit](retry-with-lowered-token-limit.md)
- [A request with an Idempotency-Key got 404](key-of-an-erased-record.md)
- [Cancelled background responses loaded the event loop](cancelled-background-load.md)
- [A burst of reads stalled the node](burst-of-reads.md)
- [Large headers and catalog pages delayed tokens](large-control-messages.md)
- [`doctor` missed a loss, and could not forget one](doctor-and-lost-records.md)
- [Reading a large record failed on a slow link, or stalled the node](large-record-reads.md)
- [A hung disk was never detected, and one read error was permanent](hung-disk.md)
- [A deletion did not name the answering node's failed store](failed-store-not-reported.md)
- [A removed machine rejoined through a stale member](removed-machine-rejoined.md)
- [Removals locked members out](members-locked-out.md)
- [A restored node served on its old membership](backup-with-old-membership.md)
- [`recover` expelled survivors and dropped their keys](recover-expelled-survivors.md)
- [An unannounced backup, and a lost majority that returned, undid revocations](unannounced-backup.md)
- [A removal excludes a node that is still joining](removal-excludes-joining-node.md) (open)
- [A join while one node was off blocked lookups](join-while-a-node-is-off.md)
- [`join` after a mistaken `init` joined nothing](join-after-init.md)
- [A store that failed to load was still written](failed-store-was-written.md)
- [A stopping node erased its copies, so backups lacked them](stopping-node-erases-copies.md)
- [A drained node stored no new records, and could stop repair](drained-node-stores-nothing.md)
- [A graceful stop failed later choices and cut long replies](graceful-stop-cut-requests.md)
- [Removing healthy nodes in a row lost records](removals-lose-records.md)
- [`doctor` passed while every question was refused](doctor-passes-without-answers.md)
- [A cancelled record grew, and became `completed`](cancelled-record-grows.md)
- [A replica lost a cancellation marker, and delivered tokens were cut off](cancellation-marker-lost.md)
- [Requests with `store: false` filled the catalog](unstored-markers-fill-catalog.md)
- [An unstored response was deleted before its client had it](unstored-stream-deleted.md)
- [A stream ended with `not_found` after its node was cut off](open-record-expires.md)
- [The node that was upgraded last lost its retention period, and its records](late-node-loses-retention.md)
- [A longer retention period revived expired records](longer-retention-revives-records.md)
- [A change of the retention period after a restore advanced cluster time by decades](retention-change-after-restore.md)
- [A deleted record returned from a node with a stopped wall clock](marker-expires-before-record.md)
- [The tests failed on a new machine](unpinned-test-dependencies.md)
- [A client without a key exhausted a node's memory](unbounded-read-buffer.md)
- [An Idempotency-Key returned the answer to another request](idempotency-fingerprint.md)
- [Two requests with one key waited for each other](two-claims-of-one-key.md)
- [`previous_response_id` changed earlier messages](restored-messages.md)
- [A restarted scheduler planned below a confirmed floor](stale-scheduler-floor.md)
- [A follow-up extended a compressed plan past its measured lengths](follow-up-past-measured-lengths.md)
- [`set-model` deleted the operator's models](model-change-deleted-operator-files.md)
- [Answers of an earlier model became unreadable](earlier-vocabulary-lost.md)
- [A laptop kept another model than the restored cluster](laptop-kept-model-after-restore.md)
- [Restoring one node undid `set-model`](restore-undid-model-change.md)
- [A withdrawn model change left the nodes on different models](withdrawal-left-mixed-models.md)
- [A model that did not fit filled every disk](model-copy-filled-disks.md)
- [A node with a full disk restarted without end](failed-state-write-restart-loop.md)
- [A corrupt copy of the sampling defaults changed one node's answers](unchecked-sampling-defaults.md)
- [A GGUF file without its suffix could not be copied](gguf-without-suffix.md)
- [A stop waited for a download, and cut off a conversion](stop-during-download-or-conversion.md)
- [`up` did not start after `drain`, `remove` or `set-model`](up-after-administration.md)
- [A relative model path was sent to the hub](relative-model-path.md)
- [A relative model path stopped a node after `set-model`](resolved-path-overrode-set-model.md)
- [A failed model change deleted the copy in use](failed-change-deleted-the-copy.md)
- [Two CAs both kept signing](two-authorities-stayed.md)
- [A failed `init` left a CA of its own](failed-init-left-an-authority.md)
- [A repeated `join` switched TLS off](join-inverted-false-flags.md)
- [A replaced CA kept signing](replaced-authority-kept-signing.md)
- [Span files of a request without a record outlasted a purge](span-files-outlast-purge.md)
- [Cached contexts and embeddings outlasted a deletion or a purge](contexts-outlast-deletion.md)
- [A deletion erased every document with the same system prompt](deletion-erases-other-documents.md)
- [A prefill kept the context of a deleted document](prefill-kept-deleted-document.md)
- [`ask` answered without a file that it was given](ask-dropped-files.md)
- [A command exited with 0 although its output was lost](unwritten-output-exit-status.md)
- [`extract` replaced a reviewed table, skipped files and kept stale values](extract-lost-or-kept-wrong-rows.md)
- [The clients waited without limit, and gave up in a queue](client-timeouts.md)
- [Answered turns vanished from a conversation](page-hid-turns.md)
- [A deleted conversation returned](deleted-conversation-returned.md)
- [The page changed numbers and hid signs](markdown-hid-signs.md)
- [The page lost notices, and discarded a question](page-lost-notices.md)
- ["New key" locked the admin out](own-key-locked-admin-out.md)
- [The page showed a key that was already revoked](page-repeated-key-change.md)
- [An abandoned rotation revoked a later key](abandoned-rotation.md)
- [A new key was erased before it was seen](new-key-erased-unseen.md)
- [A conversation ID was not percent-decoded](conversation-id-not-decoded.md)
- [A stale tab cached a deleted document](stale-tab-cached-deleted-document.md)
- [The page of a removed node reported that no machine can be reached](page-of-removed-node.md)
- [A search during an outage found nothing](search-hid-failed-reads.md)
- [The Python client dropped choices and tool calls](python-client-dropped-output.md)
- [An answer near the memory limit could never be rebuilt](rebuild-never-placed.md)
- [One schema aborted nodes, or stalled everybody's tokens](schema-resource-bounds.md)
- [A bound on a number changed its value, or left it out](number-ranges.md)
- [A constrained string was cut at a quotation mark, or lost its accents](escapes-in-constrained-strings.md)
- [Accented letters in a pattern's class gave invalid answers](pattern-classes.md)
- [A redraw ignored the model's best tokens](redraw-search-limit.md)
- [A node without room for a compiled schema ended a stream](schema-limit-ended-stream.md)
- [With thinking on, `</response>` was cut out of answers](end-marker-in-answers.md)
- [PDF files gave changed numbers, false deletions and wrong cells](pdf-misreads.md)
- [Word, RTF and ODT files gave changed numbers and hidden text](office-misreads.md)
- [A tracked edit split a number](tracked-edit-split-a-number.md)
- [OCR read the cropped-away part of a picture](cropped-picture-read-whole.md)
- [A footnote was on the last page](footnote-on-the-last-page.md)
- [Text under an opaque box reads as current](text-under-a-box.md)
- [Adjacent form fields read as a table](form-fields-read-as-a-table.md)
- [New conversion rules removed visible text](conversion-removed-visible-text.md)
- [A PDF's column of numbers was taken for line numbers](table-numbers-taken-for-line-numbers.md)
- [A chart's line or a pen stroke marked text as deleted](drawing-deleted-text.md)
- [Merged cells were divided or abbreviated](merged-cells-divided-or-abbreviated.md)
- [White text on a dark background was left out](white-text-on-dark-backgrounds.md)
- [HTML lost scaled text, and ignored positions without a warning](html-size-and-position.md)
- [Mail lost its yen sign, and a wrong label or a cut-off end had no warning](mail-signs-labels-and-ends.md)
- [A deletion that only its colour shows read as current](deletion-by-colour.md)
- [A PDF's first body line was taken for a running header](first-body-line-taken-for-header.md)
- [Invoices, spaced letters, redactions, flat XML and quoted mail were misread](invoices-spacing-and-quotes.md)
- [Digits of adjacent table cells were joined](adjacent-digits-joined.md)
- [HTML that only `:has()` or `@layer` displays was left out](html-rules-not-applied.md)
- [A fixed box inside a clipped one was left out](fixed-box-in-clipped-box.md)
- [Narrow PDF cells were read as one cell or one number](narrow-pdf-cells.md)
- [A merged PDF cell with a gap was divided without a warning](merged-cell-with-a-gap.md)
- [Numbers beside full lines were left out as line numbers](numbers-beside-full-lines.md)
- [A wavy or long strike left deleted text current](wavy-and-long-strikes.md)
- [A tracked square bracket moved the end of its change](brackets-in-tracked-changes.md)
- [A changed letter inside a moved clause was not listed](label-inside-a-move.md)
- [A reference that wrapped before its number was read as a heading](wrapped-reference-was-a-heading.md)
- [An unrelated paint exposed white text](unrelated-paint-exposed-white-text.md)
- [A mail that was cut at a line end had no warning](mail-cut-at-a-line-end.md)
- [Text under the label of another Latin code page had no warning](latin-label-mix-up.md)
- [Character spacing joined cells and lost digits](character-spacing-joined-cells.md)
- [A PDF's values stood under the wrong heading](values-under-wrong-heading.md)
- [A banded row's mark was in every column](banded-row-merged.md)
- [Drawn ticks and crosses were left out](drawn-icons-left-out.md)
- [A drop cap left its word](drop-cap-left-its-word.md)
- [A browser's header and footer were read as body text](browser-footer-in-body.md)
- [An HTML table of flex or grid boxes lost its columns](flex-and-grid-tables.md)
- [A row at the edge of a single page lost a value](row-at-page-edge-lost-a-value.md)
- [A PDF's watermark was left out without a warning](watermark-left-out-silently.md)
- [A step number joined the number beside it](step-number-joined-a-number.md)
- [A drop cap left a name](drop-cap-left-a-name.md)
- [A court caption was divided between two signature blocks](caption-above-signature-blocks.md)
- [A wavy signature deleted a name](wavy-signature-deleted-a-name.md)
- [A PDF's amounts left their labels, and wrapped cells their rows](pdf-amounts-left-their-labels.md)
- [A PDF's text was dropped or changed where the page had two readings](ambiguous-pdf-text-was-dropped.md)
- [Logos and colours gave most files a warning](logos-and-colours-gave-warnings.md)
- [Covered PDF text was read as current](covered-pdf-text-was-read.md)
- [Losses and leaks after PDF rendering and table tags](losses-after-pdf-rendering.md)
- [A tick between two lines was left out without a warning](tick-between-lines-lost-silently.md)
- [A complete mail with a signature seemed cut](signed-mail-seemed-cut.md)
- [Rows beside another table were joined](rows-beside-a-table-joined.md)
- [A chart's markers were read as ticks and crosses](chart-markers-read-as-crosses.md)
- [A large letter was joined to the word beside it](large-label-joined-its-text.md)
- [A grid's rows were read as its cells](grid-rows-read-as-cells.md)
- [An `.mht` file's style sheets were not applied](mht-style-sheets-not-applied.md)
- [A table's "1/1" was dropped as a page number](fraction-dropped-as-page-number.md)
- [A style sheet exceeded the limits of a conversion](style-sheet-exceeded-limits.md)
- [Current red amounts were marked as deleted](red-amount-marked-deleted.md)
- [Rows with partial rules lost their columns, and long cells multiplied](partly-ruled-rows-merged.md)
- [Neutral effects exposed white text](neutral-effects-exposed-white-text.md)
- [HTML that returns to the screen was left out](html-returned-to-screen.md)
- [Footnotes, line numbers, footers and code pages were misread by rules for other files](rules-for-other-files.md)
- [Without Landlock, the converter could read the record store](converter-without-landlock.md)
- [Admitted requests were late instead of refused](late-instead-of-refused.md)
- [Idle nodes kept the attention buffers of their largest decode step](idle-attention-buffers.md)
- [A heading in the contract replaced the user's question](heading-replaced-the-question.md)
- [Selection dropped parts of the request](selection-guessed-the-request.md)
- [Citations were found that the document lacks](false-citation-matches.md)
- [An amount was confirmed by a part of another](amounts-cut-short.md)
- [A document's answered question replaced the user's](answered-question-replaced-the-request.md)
- [One document or download blocked a node's requests](encoder-blocked-other-requests.md)
- [`ask` with one URL never failed over](ask-never-listed-nodes-again.md)
- [A member did not start without its initial calibration file](missing-calibration-file.md)
- [One machine without a key could take every connection](keyless-machine-took-all-connections.md)
- [Tool results were matched to calls by position](tool-result-order.md)
- [A resume after a Responses `error` event skipped a token](error-event-number.md)
- [Behind nginx, a crash ended a stream without an error](truncated-stream-behind-proxy.md)
- [A started stream fell silent before a later choice](keep-alive-between-choices.md)
- [A text completion lacked the start token](raw-prompt-start-token.md)
- [`/v1/tokenize` differed from the prompt, and a log probability came twice](tokenize-and-first-logprob.md)
- [A large `top_k` was accepted and never answered](large-top-k.md)
- [Small requests took over 1 GB for file parts or log probabilities](large-replies-and-file-parts.md)
- [A background response stopped when nobody read it](stalled-background-responses.md)
- [A background response outlived its key's revocation](background-outlived-revocation.md)
- [A retry's choices had two unrelated seeds](seeds-of-retried-choices.md)
- [Table points passed at their second test](table-points-tested-twice.md)
- [A node exited without a log line](hangup-ended-a-node.md)
- [A closing terminal ended file conversions](hangup-ended-conversions.md)
- [The expiry of calibration documents overwrote a confirmed setting](expiry-overwrote-a-setting.md)
- [A stopping node began a copy that it could not finish](stop-over-slow-link.md)
- [Other requests delayed `/v1/prefill` without limit](starved-prefill.md)
- [Checks that had become weaker](weakened-tests.md)
- [Why the known issues are open](open-bugs.md)
- [Calibration documents outlasted the retention period](calibration-documents-never-expired.md)
- [A passage's line was wrong in a message that the template trims](line-index-after-trimming.md)
- [An unlimited retention period was refused](unlimited-retention-refused.md)
- [A node that missed a model change answered with the old model](returning-node-serves-old-model.md)
- [`init` accepted a directory that the service cannot write](service-cannot-write-data-directory.md)
- [The memory budget ignored `memory.high`](memory-high-ignored.md)
- [The default token limit made a fitting prompt too large](default-token-limit-exceeds-memory.md)
- [The default token limit still refused a fitting prompt above `max_model_len`](default-token-limit-above-context-limit.md)
- [Nodes on an unconfirmed model refused requests during the next change](unconfirmed-model-counts-as-replaced.md)
- [A node that missed new sampling defaults answered with the old ones](missed-sampling-defaults.md)
- [Nodes that named their own model had different sampling defaults](local-sampling-defaults.md)
- [Long documents occupied every thread that waits for the encoder](long-documents-occupy-encoder-threads.md)
- [A retention limit from before a restore erased later records](lost-retention-limit-erases-later-records.md)
- [`restore` accepted a backup with a damaged record](restore-accepts-damaged-record.md)
- [The backup of one node lacked the records of its outage](backup-after-outage.md)
- [A hung disk blocked the event loop](hung-disk-blocks-event-loop.md)
- [A flipped bit in `state` kept a wrong cluster secret](state-without-checksum.md)
- [Records that were purged on a full disk were reported as lost](purge-on-full-disk.md)
- [Two CAs that were created at once both kept signing](concurrent-authorities.md)
- [A backup's `ca.crt` made a node delete the current `ca.key`](backup-deletes-authority-key.md)
- [`restore` accepted an empty `records.db`](restore-accepts-empty-database.md)
- [A missing or damaged write-ahead log went unnoticed](lost-write-ahead-log.md)
- [After a start on a full disk, the write-ahead log had the backup's ID](log-id-after-full-disk.md)
- [The converter could read a data directory under `/usr`](converter-reads-usr-local.md)
- [A copy of `ca.key` made the CA replace itself](authority-replaces-itself.md)
- [A failed `join` made root the owner of `state`](state-owned-by-root.md)
- [`recover` with a corrupt `state` said that the node is no survivor](recover-with-corrupt-state.md)
- [`restore` refused a backup from directly after `init`](restore-refuses-unstarted-node.md)
- [`init` and `join` accepted a data directory that `serve` refuses](setup-accepts-readable-directory.md)
- [A hung disk blocked the HTTP threads](hung-disk-blocks-http-threads.md)
- [One read error while a store loaded was never retried](read-error-while-loading-is-final.md)
- [A node with a stale retention period erased the copies that it was sent](stale-period-erases-repaired-copies.md)
- [An ambiguous number or name confirmed a citation](ambiguous-citations.md)
- [Requests about a whole document were answered from passages](selection-needs-evidence.md)
- [A count was answered from passages, and a request lost its facts](count-from-passages.md)
- [A pasted clause was cut](pasted-clause-was-cut.md)
- [A stop string gave invalid JSON with a normal end](stop-string-inside-json.md)
- [`text_offset` ran past the text](text-offset.md)
- [Token IDs differed for recent characters](unicode-versions.md)
- [`ask` gave two files one name](ask-equal-file-names.md)
- [One node's invalid certificate failed the Python client's calls](client-invalid-certificate.md)
- [A response of a replaced model stayed in progress](response-of-replaced-model.md)
- [Two limits of 0.2.1 refused requests that 0.2.0 served](needless-refusals.md)
- [Choices that did not fit together were refused on every retry](choices-always-busy.md)
- [Reads of log probabilities exceeded the memory bound](logprob-reads.md)
- [The quota for reads of log probabilities refused failovers and missed retries](logprob-read-quota-errors.md)
- [Log probabilities crossed their memory limit now and then](logprob-heap-fragmentation.md)
- [The status `failed` was retracted](failed-status-retracted.md)
- [A section of another document was confirmed](citations-of-other-documents.md)
- [Repeated passages read as a part of another document](passages-under-another-name.md)
- [A prompt offered tools that the grammar forbade](excluded-tools-in-the-prompt.md)
- [The citation check confirmed deleted text](citations-of-deleted-text.md)
- [A part of a deleted sentence was repeated as current text](passage-inside-a-deletion.md)
- [Signing out interrupted the page's "Delete all"](delete-all-interrupted.md)
- [A citation was found outside the document that the answer names](citation-source-ignored.md)
- [A term that an amendment replaces was reported as missing](replaced-term-reported-missing.md)
- [An amendment's current term was found in its contract](current-term-found-in-contract.md)
- [The citation check cut a partly redlined amount](redlined-amount-was-cut.md)
- [A Word comment confirmed a citation](comment-confirmed-a-citation.md)
- [Another party's contract confirmed a quotation](citations-state-their-location.md)
- [The model invented page numbers](invented-page-numbers.md)
- [A file's own `Document:` line starts another document](document-line-inside-a-file.md)
- [`extract` dropped a half's value without a warning](extraction-in-halves.md)
- [`extract` wrote "null", and gave an invented value a page](extract-null-and-invented-pages.md)
- [A call is written as text with `tool_choice: "none"`](call-written-as-text.md)
- [The dashboard counted a retry as a second question](retry-counted-as-a-question.md)
- [An integer property turned $975.50 into 97550](digits-joined-across-a-separator.md)
- [The Python client repeated a request whose choice was erased](erased-choice-was-retried.md)
- [A long `Seqsplit-Warning` made nginx answer 502](warning-header-size.md)
- [Paging `input_items` repeated items](input-item-ids.md)
- [A named encoding garbled UTF-8 files](named-encoding-garbles-utf8.md)
- [A waiting request embedded a deleted record](queued-request-embeds-deleted-record.md)
- [A stream resumed after its conversation was deleted](stream-resumed-after-conversation-deletion.md)
- [A starting node ignored SIGINT](sigint-ignored-during-start.md)
- [A first token was delivered on a commit from before its key was decided](commit-predates-key-decision.md)
- [A response of the new model failed during a model change](new-model-response-fails.md)
- [After a second restore, an earlier deletion covered later records](second-restore-keeps-setting-version.md)
- [A vocabulary read that ended during the exit crashed the process](vocabulary-read-crashes-exit.md)
- [`up` printed "Ready" and then restarted its nodes](up-ready-before-model.md)
- [A node with a hung disk did not exit on SIGTERM](stop-with-hung-disk.md)
- [A record was returned with status 200 and no text](record-text-null.md)
- [An old rejection made every `set-model` fail](stale-rejection.md)
- [`set-model` never returned before the second machine had joined](set-model-on-one-machine.md)
- [The service could not write to its `--cache-dir`](cache-directory-owner.md)
- [The steps to join a removed machine again failed](rejoin-instructions.md)
- [`up` could not add a node after a removal](up-after-removal.md)
- [`doctor`'s advice made a key file unreadable](doctor-advice-stopped-service.md)
- [After a restore, a shorter retention period missed some records](shorter-retention-after-restore.md)
- [Deleting 30,000 records stopped the cluster](mass-deletion-stops-cluster.md)
- [A mass deletion sent the calibration documents in every exchange](mass-deletion-resends-registry.md)
- [A prompt got 413 after a restart without one machine](absent-machine-after-restart.md)
- [A request was refused as busy because its input was no longer cached](stale-cache-refuses-request.md)
- [Long prompts and large settings delayed tokens](prompts-and-settings-delay-tokens.md)
- [Tests for three issues that only real machines showed](real-machine-issues.md)
- [A fault run ended with 404 at its last step](fault-run-repeated-purge.md)
- [The index of spans was outside the memory budget](span-index-outside-budget.md)
- [A `store: false` response never expired](unstored-response-never-expired.md)
- [The page raised a script error after a sign-out](script-error-after-sign-out.md)
- [Two tests assumed an order or a placement that load changes](load-dependent-tests.md)
- [The rolling upgrade test failed on a fast host](upgrade-test-on-a-fast-host.md)
- [A test restarted a node before it had exited](restart-before-exit.md)
- [A section break took a clause number](section-break-took-a-number.md)
- [A mail after a banner stayed in Base64](mail-after-a-banner.md)
- [A killed parser reported a damaged file](killed-parser-blamed-the-file.md)
- [A mail with lone carriage returns stayed encoded after a banner](mail-with-lone-carriage-returns.md)
- [No message named faint PDF text](faint-text-was-not-named.md)
- [A picture over a scan did not hide its OCR layer](picture-over-a-scan.md)
- [A substitute font moved text under a box](substitute-font-moved-text-under-a-box.md)
- [Blurred words of a fax were disclosed, or cost the page its OCR layer](blurred-words-of-a-fax.md)
- [An OCR layer disclosed a blurred word](blurred-word-in-an-ocr-layer.md)
- [A poor scan lost correct words of its OCR layer](poor-scan-lost-words.md)
- [A skewed OCR layer had split amounts and mixed lines](skewed-ocr-layer.md)
- [A deleted space gave the redline warning](deleted-space-was-a-redline.md)
- [A node could dump core, and a converter could stop it](process-settings.md)
- [Two faults that the scenarios' seed had hidden](scenarios-depend-on-the-seed.md)
- [The PDF reader's threads raced at their start](pdf-reader-threads-raced.md)
- [Copies that no peer can date hid a loss and undid revocations](copies-that-no-peer-can-date.md)
- [On saturated CPUs, healthy nodes declared each other unreachable](event-loop-waited-for-other-threads.md)
- [A standby waited forever for a span that its source had only in part](partial-span-at-the-source.md)
- [A restricted person's context reached a worker through their group](restricted-context-reached-a-worker.md)
- [A worker with a memory error failed every task](worker-kept-a-memory-error.md)
- [Decode outran the event loop](decode-outran-the-event-loop.md)
- [The audit log stored a key, and a restore revived a session](audit-entries-and-restored-sessions.md)
- [A sync deleted the files of another drive with the same path](sync-of-another-volume.md)
- [A holder of an enrolment token could pose as a storage node](token-holder-posed-as-storage-node.md)
- [A restriction did not cover earlier contexts](restriction-missed-earlier-contexts.md)
- [A prompt got 413 while its worker was asleep](absent-worker-gave-413.md)
- [Held uploads made a small cluster refuse every request](held-uploads-took-the-budget.md)
- [Independent links were measured as a zone](false-zones.md)
- [Three bugs from an independent test of the library](independent-library-test.md)
- [One centred label gave other labels the wrong amounts](centered-label-shifted-other-rows.md)
- [A clock jump revoked program keys for good](clock-jump-revoked-program-keys.md)
- [A merge dropped a replacement program key, and an update of a key](merge-dropped-later-key-changes.md)
- [The rename of a file of two directories replaced its text by a wrong conversion](rename-changed-a-shared-files-encoding.md)
- [A restarted node gave an `Idempotency-Key` two responses during an upgrade](restarted-node-forgot-a-release.md)
- [`sync` deleted files for a clone without a serial number, or another FUSE mount](sync-of-a-clone-or-fuse-mount.md)
- [`ask` by sections had no failover and no deadline](ask-by-sections-had-no-failover-or-deadline.md)
- [Bullets hid a selected option](bullets-hid-a-selection.md)
- [`check` missed ordinary references and terms](check-missed-references-and-terms.md)
- [A comparison listed a page's layout, and a wrong page](comparison-listed-page-layout.md)
- [A date after a number had no page](date-after-a-number-had-no-page.md)
- [A cell stayed unread after its file was back](missing-file-failed-a-cell-for-good.md)
- [A quotation matched the opposite sign or option](quotation-matched-the-opposite-value.md)
- [A second restart stopped an open table](restart-stopped-an-open-table.md)
- [A statute's reference was still called renumbered](statute-reference-was-renumbered-again.md)
- [The page called a stored conversation deleted](stored-conversation-was-called-deleted.md)
- [The table editor discarded its input](table-editor-discarded-its-input.md)
- [`compare` missed a value that tabs moved](tabs-moved-a-value-unlisted.md)
- [Explain sent an old sentence that never existed](explain-invented-the-old-sentence.md)
- [`extract` confirmed 1.2 for "$1.2 million"](extract-ignored-a-magnitude.md)
- [A source's mark was on the first of two equal passages](mark-on-the-first-equal-passage.md)
- [A passage ended between a label and its value](passage-ended-inside-a-row.md)
- [A search gave deleted text as current](search-split-a-deletion-at-a-page-break.md)
- [The Word export moved a list's number below its text](word-export-moved-a-list-number.md)
- [An answer stayed on a worker whose user took its processors](answer-stayed-on-a-busy-worker.md)
- [A calibration table of 0.3.0 covered less than it was scored on](earlier-table-covered-too-little.md)
- [A greeting or a signature prevented passage selection](greeting-prevented-selection.md)
- [The lookup of a key delayed the refusal past the deadline](key-lookup-delayed-the-refusal.md)
- [A large request waited for a thread past its deadline](large-body-waited-for-a-thread.md)
- [A worker whose jobs exceeded its parent's memory was never audited](large-jobs-escaped-their-audits.md)
- [The test of a 0.3.0 parent's worker was rarely split](mixed-release-test-was-rarely-split.md)
- [A node advertised selection steps that it could not use](node-advertised-unusable-steps.md)
- [One crash took a worker's session and its standby](standby-on-the-workers-parent.md)
- [A stored context was neither used nor replaced after a new table](stored-context-outlived-its-table.md)
- [A worker never converted wrong weights again](worker-kept-wrong-weights.md)
- [Workers made good requests fail with 413](worker-limits-refused-good-requests.md)
- [Each update of a file's attributes left a record](attribute-updates-left-records.md)
- [A join stopped every member after a merge of the cluster's own archive](join-after-a-merge-stopped-the-cluster.md)
- [A keyed repeat got 404 after its file's deletion](keyed-repeat-after-a-deleted-file.md)
- [A merge kept a copy of a deleted file, and left an erased one damaged](merge-kept-copies-and-damaged-files.md)
- [A merged expiry erased a matter that was in use](merged-expiry-erased-a-matter-in-use.md)
- [Two nodes ordered a matter's files differently](nodes-ordered-files-differently.md)
- [A survivor of release 0.3.0 erased the tables and checklists that it had edited](released-survivor-erased-edited-objects.md)
- [A removal without a handover stopped file edits while another node was off](removal-stopped-file-edits.md)
- [A repeated upload or attachment reverted a file's attributes](repeats-reverted-attributes.md)
- [A replaced file was hidden only by its successor](replaced-file-depended-on-its-successor.md)
- [A restore printed an admin key without admin rights](restore-printed-a-key-without-rights.md)
- [An upload on the page replaced a stored file's encoding](page-upload-replaced-an-encoding.md)
- [A short file of a later turn was never a source](short-later-file-was-no-source.md)
- [Deletions and retention did not reach a set-aside store](deletions-missed-set-aside-stores.md)
- [A set-aside store kept names, and the key of a record with a corrupt summary](set-aside-store-kept-names.md)
- [A turn's deletion missed edited and unstored follow-ups, and called itself complete](edited-follow-ups-were-not-named.md)
- [The steps of a private review outlasted the matter whose files they had read](private-steps-outlasted-their-matter.md)
- [The credential names of a person whom 0.3.0 purged stayed in the stores](purged-credential-names-stayed.md)
- [`sync` stored Word's previous version, and two first syncs created two matters](sync-stored-old-versions-and-two-matters.md)
- [Compare and Ask showed two files under one name](page-omitted-a-files-path.md)
- [The personal copy of `upload_and_poll` could only be deleted with the matter's](own-copy-could-not-be-deleted.md)
- [A session from a clock that was ahead outlasted its lifetime](session-of-a-clock-that-was-ahead.md)
- [`sync --watch` exited if it started during an outage](watcher-exited-at-its-start.md)
- [Jobs with workers were planned again without a fault](jobs-replanned-without-a-fault.md)
- [The planner predicted a gain from a kernel that has none](plain-kernel-was-predicted-to-gain.md)
- [The library's locks delayed or refused changes](locks-delayed-library-edits.md)
- [A longer retention period erased records in a restored cluster](longer-retention-erased-records.md)
- [A read that overlapped a replacement had neither version](reads-missed-replaced-versions.md)
- [A 503 said "Nothing was changed", and the change took effect](refusal-denied-a-stored-change.md)
- [A shaded cell of a Word table read as empty](shaded-word-cell-read-as-empty.md)
- [A clock that was ahead hid missed backups](fast-clock-hid-missed-backups.md)
- [A download was cut after 30 s, although it made progress](slow-download-was-cut.md)
- [Replies, exports, comparisons and tables took a node past its memory bound](working-memory-was-not-reserved.md)
- [Copies of all nodes enabled a revoked initial key](copies-enabled-a-revoked-initial-key.md)
- ["Read as windows-1252" deleted the file before its new upload](second-encoding-deleted-the-file.md)
- [Both sanitizer runs failed on code that they could not see](sanitizers-reported-their-own-blind-spots.md)
- [`sync` deleted files for a clone after the upgrade, or with the same serial number](clones-with-one-identifier.md)
- [A crash lost the audit entries of a node's last reads](crash-lost-audited-reads.md)
- [A merge dropped a program key whose slot both clusters had used](merge-dropped-a-key-in-a-shared-slot.md)
- [`up` started a new cluster without a working key](up-reused-a-revoked-key.md)
- [A PDF's label beside several columns stayed below its first values](labels-beside-several-columns.md)
- [A restarted Word list restarted again at each of its levels](list-restarted-at-each-level.md)
- [The audit log expired by a stale or a merged period](audit-log-expired-by-another-period.md)
- [After joins with a node off, a complete list lacked files](fifth-node-completed-a-list-too-early.md)
- [A merge reported deleted files as left out](merge-reported-deleted-files-as-left-out.md)
- [A private table's earlier version outlasted a backup's hold](private-table-outlasted-the-hold.md)
- [A proposer that missed many slots undid later changes](proposer-applied-its-change-twice.md)
- [An upload that overlapped a deletion undid it, or got 404](uploads-that-overlapped-a-deletion.md)
- [Deletions that waited for a lock blocked reads](waiting-deletions-blocked-reads.md)
- [`check` missed "Sec. 9" and further list items](check-missed-abbreviated-references.md)
- [`extract` kept a result from before OCR was installed](extract-reused-an-incomplete-conversion.md)
- [The prompt's instruction for numbers replaced right values](number-instruction-replaced-right-values.md)
- [A passage lost the ">" of a quoted mail](passage-lost-its-quote-marker.md)
- [The citation check misjudged a quoted redline, and fullwidth parentheses](quoted-notation-was-misjudged.md)
- [A question over a matter omitted words and files silently](search-omitted-words-and-files.md)
- [The quotations of an answer by sections were not checked](section-answer-had-unchecked-quotations.md)
- [An archive of release 0.3.0 lacked an edited table, and nothing said so](released-archive-lacked-a-table-silently.md)
- [During an upgrade, complete lists lacked confirmed files](upgraded-node-missed-uploads.md)
- [The ZIP code 07102 became 0](leading-zero-ended-a-number.md)
- [A minus sign that did not touch its number was ignored](loss-was-confirmed-as-a-profit.md)
- ["Not found" dropped the clause that the model quoted](not-found-dropped-its-quotation.md)
- [A search gave a Word comment as the contract's text](passage-started-inside-a-comment.md)
- [A typed check box counted as an omission](typed-check-box-was-ignored.md)
- [A large setting got 503 on slow links](large-setting-outlasted-its-votes.md)
- [A merge always failed once the registry exceeded 32 MiB](merge-of-a-large-registry-failed.md)
- [`ask` by sections reported a missed deadline 15 s late](ask-reported-its-deadline-late.md)
- [Follow-ups, translated requests and requests with a schema stated another request's score](follow-ups-stated-another-score.md)
- [A faulty worker passed its audit with a job that had ended early](partial-job-passed-an-audit.md)
- [The page ranges that 0.3.0 stored took memory outside the budget](released-page-ranges-took-memory.md)
- [Slow downloads blocked other people's uploads](slow-downloads-blocked-uploads.md)
- [The amounts in a cell's lines left their items](cell-lines-were-joined.md)
- [Copy joined the lines of a table's cell](copy-joined-a-cells-lines.md)
- [Nested bullets lost their level](nested-bullets-lost-their-level.md)
- [The page aborted its own upload on a slow link](page-aborted-its-own-upload.md)
- [The page of a removed node stranded its question and files](removed-node-stranded-a-question.md)
- [Editing a table dropped verdicts, and offered a private table no files](table-edit-dropped-verdicts.md)
- [A Word file's text boxes and drawn lines were read without their positions](word-positions-were-ignored.md)
- [A list of files got 503 after its stores had returned](list-failed-after-its-stores-returned.md)
- [A deletion or a new conversion lost a simultaneous update of its file](deletion-lost-a-simultaneous-update.md)
- [A turn's deletion missed follow-ups that start with a summary, and edited ones of 0.3.0](deletion-missed-summarized-follow-ups.md)
- [A clock that was behind restored an expired account's program keys](late-clock-restored-program-keys.md)
- [`merge` erased an input that was named like its temporary directories](merge-erased-its-input.md)
- [A merge gave one account to two people](merge-gave-an-account-two-people.md)
- [An account lacked the matters of its merged person](account-lacked-merged-matters.md)
- [A merge accepted an unrelated cluster with the same directory](merge-accepted-an-unrelated-cluster.md)
- [An archive lacked a file that was moved during the backup](archive-lacked-a-moved-file.md)
- [An archive lacked a file that was moved twice during the backup](archive-lacked-a-file-that-moved-twice.md)
- [A stalled backup continued under another backup's hold](stalled-backup-used-a-later-hold.md)
- [A merge erased files that nobody had deleted](merge-erased-files-that-nobody-deleted.md)
- [A merge revived a deleted matter, and undid a matter's settings](merge-revived-a-deleted-matter.md)
- [A second merge dropped a program key](second-merge-dropped-a-program-key.md)
- [Three merges that order two histories wrongly](merges-with-a-wrong-order.md)
- [A session from a clock that was ahead outlasted its lifetime, or became valid again](refused-session-became-valid.md)
- [A table's steps kept the whole text of a removed row](removed-row-kept-its-text.md)
- [A row that was added again listed erased steps](added-row-listed-erased-steps.md)
- [Concurrent syncs left two copies at one path](concurrent-syncs-left-two-copies.md)
- [The update of a deleted file got a 404 that named a response](file-update-named-a-response.md)
- [The steps that 0.3.0 stored outlasted their file or row](released-steps-outlasted-their-document.md)
- [The repeat of a `file_search` request got 404 without its matter](search-repeat-needed-its-matter.md)
- [`sync` deleted and replaced nothing with a later key or a program key](sync-needed-the-first-key.md)
- [A review could never pass a step with a wrong token](review-stuck-on-a-wrong-step.md)
- [A deleted table or checklist returned in a version that a backup held](deleted-object-returned-in-a-held-version.md)
- [`directory set` and `doctor` did not test the further servers](directory-replicas-were-not-tested.md)
- [A clock that was ahead postpones a matter's expiry](fast-clock-postponed-a-matters-expiry.md)
- [`sync` deleted the files of a replaced subdirectory or an unplugged drive](sync-deleted-an-absent-subdirectory.md)
- [`init --restore` enabled a revoked initial key](restore-enabled-a-revoked-initial-key.md)
- [A restore unlinked the first admin's account](restore-unlinked-the-first-admin.md)
- [`sync` failed with "no other sync source" beside another sync](sync-failed-on-a-replaced-replacement.md)
- [`sync` could not upload large files over a slow link](sync-timed-out-on-a-slow-link.md)
- [An upload added its file 10 s after its person had lost access](upload-outlasted-lost-access.md)
- [A large table lost its cells and verdicts, and its reads exceeded the memory bound](large-table-lost-its-results.md)
- [Each connection to the directory leaked 8 KB](directory-connections-leaked-memory.md)
- [Two markers of one millisecond kept every new store unrestored](tied-markers-never-converged.md)
- [A long fault run left records unchecked, and its check took quadratic time](fault-run-left-records-unchecked.md)
- [Edit removed, without asking, the verdicts that a colleague gave while its form was open](page-confirmed-removals-from-stale-data.md)
- [Edit removed, without asking, a verdict from the moment of its save](edit-removed-a-simultaneous-verdict.md)
- [`sync` deleted a file that was moved into a subdirectory which it could not list](sync-deleted-a-file-in-an-unlisted-directory.md)
- [A table's edit or verdict got a plain 503, and was stored](table-edit-was-refused-and-stored.md)
- [A file got 404 while another copy of it was deleted](read-failed-with-another-copy.md)
- [`POST /v1/reviews` and `/v1/checklists` ignore an Idempotency-Key (open)](review-creation-ignores-its-key.md)
- [A click in an open table erased a colleague's verdict that the page had not shown](click-erased-an-unseen-verdict.md)
- [`sync` moved a deleted file's text to an unrelated empty file](sync-moved-text-to-an-empty-file.md)
- [Two directories with one encoded path stopped every `sync`](sync-stopped-at-colliding-directories.md)
- [`sync` created a matter at each run if its name had a control character](sync-created-a-matter-at-each-run.md)
- [A file that was replaced after a backup was served again while three of six machines were off](replaced-file-returned-in-an-outage.md)
- [After a rotation, an upload with an earlier Idempotency-Key was confirmed and not stored](keyed-upload-after-a-rotation.md)
- [A review under a deleted review's ID cannot run (open)](review-with-a-reused-id-cannot-run.md)
- [The page's hand-over to another node shared a private question with the matter](page-lost-a-cleared-sharing-choice.md)
- [The page cached a private attachment for all members of a matter](page-cached-a-private-attachment-for-the-matter.md)
- [A right-to-left PDF had reversed brackets and comparison signs](right-to-left-brackets-were-reversed.md)
- [A right-to-left line with mostly Latin letters was read from the left](mixed-line-was-read-from-the-left.md)
- [An RTF file's deleted insertion and the source of a move read as current](rtf-deleted-insertion-read-as-current.md)
- [Search cut a sentence at a page break](search-cut-a-sentence-at-a-page-break.md)
- [A PDF's table with one amount in each row lost its two columns](lone-amounts-lost-their-column.md)
- [Justified prose in narrow columns was read as a table](justified-columns-were-read-as-a-table.md)
- [The citation check confirmed "page 1" in a long file without page breaks](page-one-was-confirmed-without-page-breaks.md)
- [A name with a hyphen at a line's end could not be found](hyphenated-name-was-not-found.md)
- [A search passage ended inside a number](passage-ended-inside-a-number.md)
- [`compare` missed a value's change of column between tabs and a table](column-change-across-table-formats.md)
- [The citation check read a list's label as a magnitude](label-was-read-as-a-magnitude.md)
- [A true quotation was not found in text with a ligature or a soft hyphen](quotation-with-a-ligature-was-not-found.md)
- [A circled option was lost without a warning](circled-option-had-no-warning.md)
- [A `duration` string had wrong units](duration-had-wrong-units.md)
- [Enter in a private checklist's name stored its rules as a shared table](enter-in-a-checklist-name-stored-the-table.md)
- [Changes through a Wi-Fi node never ended beside continuous changes through wired nodes](new-slots-starved-a-slow-node.md)
- [The founder's side of a 3-3 partition could not list, read, create or rename a matter](matters-needed-all-their-files.md)
- [Under the packaged service, copies revived a revoked initial key whose file was in /etc](service-could-not-write-the-revocation-marker.md)
- [With all disks full, a reboot lost the audit entries of reads](full-disks-lose-audited-reads.md)
- [Every merge gets 413 if its input's registry exceeds 48 MiB (open)](merge-of-a-large-registry-gets-413.md)
- [A node with a delayed link omitted tables that were being edited](tables-vanished-on-a-delayed-node.md)
- [A search called itself complete after four reads of replaced files](search-gave-up-on-replaced-files.md)
- [`backup --verify` did not name a file that lacks a part](verification-missed-partial-files.md)
- [A survivor erased an archived file that release 0.3.0 replaced](released-survivor-erases-a-replaced-file.md)
- [`sync` skipped a file silently, and failed for `lost+found`](sync-name-collision-and-lost-and-found.md)
- [The page dropped a checklist's column and an answer's table](page-dropped-a-column-and-a-table.md)
- [While two storage nodes cannot connect, each of their changes takes 4 s (open)](cut-link-delayed-every-change.md)
- [The quotation check of an answer by sections used memory outside the budget](quotation-check-was-not-counted.md)
- [A clock that is far behind lets a jump of cluster time expire records early (open)](slow-clock-and-jump-of-cluster-time.md)
- [A repeated update of a file confirmed a change that one machine had](repeated-update-confirmed-one-copy.md)
- [The audit log hid the entries that release 0.3.0 wrote with a late clock](released-audit-entries-were-hidden.md)
- [A background response with a wrong token never ends, and is recomputed for ever (open)](background-response-with-a-wrong-token-never-ends.md)
- [A test of a late clock failed in about one run of ten](clock-offset-test-was-flaky.md)
- [A read gave up when its one prompt holder was lost](read-gave-up-with-its-prompt-holder.md)
- [A cancellation got 503 beside many changes](cancellation-timed-out-beside-changes.md)
- [A background response of a purged author stayed `in_progress`](response-of-a-purged-author-stayed-in-progress.md)
- [The repeat of an ended background request said `in_progress`](repeated-background-request-hid-its-end.md)
- [A merge cuts a response that the restored cluster has read as `failed` (open)](merge-cuts-a-response-that-was-read-as-failed.md)
- [The warning for an archive of 0.3.0 advised a merge that adds nothing](warning-advised-a-useless-merge.md)
- [A merge after a start from copies reverts the edits since that start](merge-after-copies-reverted-edits.md)
- [One lost result file blocks its table](lost-result-file-blocks-its-table.md)
- [A survivor erases an archived file that was moved after the backup](survivor-erases-a-moved-file.md)
- [A paused node finished a replacement after its successor was gone](paused-replacement-erased-the-last-version.md)
- [A paused node runs the later steps of an abandoned request (open)](paused-node-ran-later-steps.md)
- [A system message with the time made each retry cost a prefill](changing-system-message-defeated-the-tool-cache.md)
- [Defaults ignored a container's limits, and the hub's rules for tokens](defaults-ignored-container-limits.md)
- [An `item_reference` was refused](item-reference-was-refused.md)
- [A stream waited forever for a full disk](stream-waited-forever-for-a-full-disk.md)
