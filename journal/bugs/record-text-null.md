# A record was returned with status 200 and no text

**Found by** the operator's tester, on a node that had just joined after a model change.

**Cause.** The record route ignored a missing vocabulary, and left out the text and the tool calls.

**Fix.** It returns that error, as the other routes do.

**Cost.** The token IDs of such a record cannot be read there until the node has the vocabulary.

**Test.** `test_record_is_refused_without_its_vocabulary`. `test_answers_of_an_earlier_model_outlast_the_nodes_that_served_it` had polled through the replies without text, and so failed
when its first read preceded the copy. It now waits while the status is 409, and then requires the text.
