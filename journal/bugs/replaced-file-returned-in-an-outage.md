# A file that was replaced after a backup was served again while three of six machines were off

**Found by** the tester of histories. About a third of the replaced files could be downloaded, asked about and found again. Release 0.3.0 has no hold.

**Cause.** During a backup's hold, only manifests hide a replaced file. An incomplete list can lack the one that names the successor, or the successor's own, and a hit in such a list was trusted.

**Fix.** An incomplete table omits each file whose blob has a deferred marker, which every catalog has. It is not listed as obsolete, so nothing is erased on that evidence. A request for it gets 503, as for any file that an incomplete list lacks.

**Cost.** One lookup in the node's catalog for each file, whenever an incomplete table is built.

**Tests.** `IncompleteTableOmitsAFileWithADeferredMarkerAndDoesNotEraseIt`. The finder's script needs six nodes, and was only rerun.
