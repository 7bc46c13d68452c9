# Deletions and replacements commit where they are ordered

**Problem.** A node paused for 2 s during `DELETE X?replaced_by=Y`, and the opposite request went to another node. Both files were erased, at the first attempt in each run.
The second request took the locks over, and the first then wrote its manifest. It noticed the loss of its locks only at their release.

**First fix, and its wrong guess.** [It listed the successor before and after the manifest](bugs/paused-replacement-erased-the-last-version.md), and undid the manifest if over 2 s of cluster time had passed.
It assumed that a takeover needs a longer pause. But a lock is taken over once its node is unreachable, and the same script still lost both files at its first attempt.
Any check beside an unordered write leaves a window, and an undo races with the erasure by another node.

## Options

| Option | Result |
|---|---|
| Never take a lock over | A dead node would block its files until its removal |
| The next holder aborts the previous one's manifest | It races with the erasure of the replaced blob, and the loser of that race loses both |
| Order a deletion only while a replacement holds the file's lock | Cheaper, but a deletion that pauses between its check and its write reopens the window |
| All manifests in conditional transactions of the catalog | The right end state. It needs a migration and batches in a slot. The chosen change is one such transaction already |
| One ordered change for each deletion and replacement | Chosen |

The change checks, where Paxos orders it, that its locks are still its own, and that the successor has no marker. It writes the marker itself, so outside a backup a replacement needs no manifest.
During a backup's hold it writes the deferred marker, which now hides the blob by itself. `RunExclusively` hands its caller a user whose access check includes the lock, so no step can forget it.

The other holders of a lock commit by a manifest, and needed no slot: the next holder's revision outranks it. A batch of files now keeps one ID through a takeover, as an upload does.

**A trap.** A node's change log was safe because its core applies an unordered change as soon as it is built. An ordered one is applied later, and would overwrite the lines in between. So ordered changes have their own log.

## Results

With three real nodes and a pause of 2 s, each of 16 attempts left a file. Before, the first attempt left none.
`PausedChangeTest` pauses a replacement or a deletion before each of its calls in turn, with and without a backup's hold.

**Cost.** A deletion now takes a Paxos slot, so it shares the capacity of the ordered changes. Twelve people who delete through three nodes got 20, 16 and 16 deletions a second, against 38, 32 and 39 before, in alternating runs on two CPUs of a busy host.
The new program's API code was compiled without optimization, so that overstates the cost. Several changes in one slot would remove it.

**Limit.** A node of release 0.3.1 still commits by a manifest, so a pause of such a node keeps the bug until its upgrade.
