# A count was answered from passages, and a request lost its facts

**Symptom.** "How many invoices are there?" was answered from 21 of 200. In plain text, a fact two paragraphs before the question was dropped, and a
document's own last question replaced the user's first. "Explain section 10.4" was refused as a request about the whole document.

**Cause.** Word lists decided. "How many" meant one fact, "explain" a summary, and only a paragraph with "we", "I" or an imperative was the user's.

**Fix.** [Two probes on the model's state](../request-routing.md) replace them. A line is dropped only if it is clearly the document's, and the requests at both ends are searched.

**Tests.** `tests/answers/test_routing.py` and `SelectorTest.KeepsEveryParagraphThatIsNotCertainlyTheDocuments`.
