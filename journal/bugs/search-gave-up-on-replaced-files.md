# A search called itself complete after four reads of replaced files

**Found by** the load tester, by reading. A unit test then showed it: a complete result without a hit, although a version of the file existed throughout. It was not shown on a cluster.

**Cause.** A hit's text is read after the ranking. If its file is erased by then, the search starts again. The fourth attempt dropped such hits, and returned the rest as complete.

**Fix.** From the fourth attempt on, the search continues while the list of files has changed, until its `index_timeout`. The result is then incomplete, which is 503 `index_incomplete` without `allow_incomplete`.

**Rejected.** An incomplete result after every fourth attempt. A merge writes a marker before it announces that, so a list can still have an erased file, and a result without that file is right.

**The same kind.** The other bounded retry loops all end with an error or a flag: the reads of a definition and of results, an upload, a review's step, a deletion's search for follow-ups, and the removal of a sync source.

**Cost.** Such a search can take 5 s.

**Tests.** `FindsAFileThatIsReplacedDuringManyReads` and `IsIncompleteIfAFileIsReplacedDuringEveryRead`. `SkipsAnErasedFileThatIsStillListed` guards the rejected case, and passes without the fix.
