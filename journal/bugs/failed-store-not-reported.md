# A deletion did not name the answering node's failed store

**Found by** the history tester. A deletion through a node whose store had failed returned `unreached_nodes: []`, and that disk kept the record.

**Cause.** `QuorumRound::ListUnreachedNodes` always left out the node itself.

**Fix.** It lists the node if its own reply says that the change is not stored, or if it has none and its store has failed.

**Test.** `DeletionNamesTheAnsweringNodeIfItsStoreHasFailed` in `LocalStoreTest`.
