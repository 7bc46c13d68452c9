# Span files of a request without a record outlasted a purge

**Found by** an hour of faults, which left three files. The history tester repeated it by killing a gateway during a prefill. That tester and
the engine tester found that `/v1/prefill` wrote such files without any fault, once half of a memory budget was reserved.

**Cause.** A file named only the response that last used it, and a purge worked through the deletion markers of the person's records.
A prefill, an abandoned request and the first plan of a re-split have an ID that no record has. A prefill was also not marked as temporary.

**Fix.** Every span and file names its [owners](../../docs/internals/span-files.md#owners), with their person. Each node applies the catalog's purges
when it learns them, and to the files that it finds at its start, and refuses later work for that person. A prefill is temporary. The file format has
a new ID, so the files of 0.2.0 are overwritten and removed at the first start.

A request can fetch a whole span of which it uses one block. The first chunk therefore carries an owner, or that copy would outlast its owner's purge.

**Cost.** After the upgrade, each unfinished answer is rebuilt once.

**Tests.** `WorkerErasureTest`, `WorkerMemoryTest.WritesNoFileForADocumentWithoutAQuestionWhileMemoryIsShort`,
`SpanStoreTest.ErasesAFileOfTheFormatWithoutOwners` and `tests/records/test_context_erasure.py`.
