# Repeated passages read as a part of another document

**Found by** the clients' tester. With shop.txt and warehouse.txt, the prompt repeated the shop's parking fee at the end of the warehouse's text, under that name. The page and `ask` repeat passages by default.
The tester's models confused the two files with and without the repeats, so the effect on answers is not measured.

**Cause.** Passages were inserted after the last document, or before a follow-up, with nothing that names their own document.

**Fix.** With several documents, the inserted passages of each follow a copy of its first line, which is its `Document: NAME` or its title. A prompt with one document is unchanged.

**Cost.** That line counts against the passages' tokens. The cached turns of a conversation on several documents are computed again once after the upgrade.

**Test.** `SelectorTest.InsertedPassageFollowsTheNameOfItsOwnDocument`.
