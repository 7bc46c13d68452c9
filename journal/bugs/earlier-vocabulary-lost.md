# Answers of an earlier model became unreadable

**Found by** the operator's tester, from a limit in the manual. After `set-model`, a node that joined later gave 409 for older answers. Once the
older machines were replaced, nobody could read them.

**Cause.** A record holds token IDs. Each node archived only the vocabularies that it had served itself.

**Fix.** `VocabularyExchange`: each node lists its intact files to its peers, on a new connection and every 5 s, and requests what it lacks. A file's name is its
hash, so a corrupt one is copied again. Putting vocabularies into the catalog would have given a majority's guarantee, but one has up to several
megabytes, and the catalog shares the heartbeats' connection.

**Cost.** One small message to each peer every 5 s. A removal does not wait for this copy, which starts when the new node connects.

**Test.** `test_answers_of_an_earlier_model_outlast_the_nodes_that_served_it` in `tests/models/test_model_files.py`.
