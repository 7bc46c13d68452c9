# A heading in the contract replaced the user's question

**Found by** the documents' tester. With a line "Questions" or "Q:" in a contract's last 4,000 bytes, sources and repeated passages were those of the contract's last page. A right answer became wrong.

**Cause.** The first line that resembled a label started the question. The citation check had a second rule of its own.

**Fix.** Only a `Question:` line that no `Answer:` follows is a label, and the last one decides. An earlier one counts if it is close, and otherwise makes the question uncertain, so that the prompt
is read whole. Taking simply the last label would have searched for only the second of two questions. Both callers use `SplitMessage`.

**Test.** `HeadingOrListOfQuestionsInDocumentIsNotTheQuestion` in `src/selection/selector_test.cc`.
