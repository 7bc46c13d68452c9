# Selection dropped parts of the request

**Found by** the documents' tester. With status 200, selection dropped a long question's start, a follow-up's facts, "Your answer must be in French.", a system message under Gemma 3's template, and
a second file's opening. It searched for a tool's result, and selected for "Reply with a table of all its obligations".

**Cause.** Messages were found by the template's markers in the rendered prompt, where tool results and some system messages are user turns. Files were not marked. The classifier saw the request only
after its instructions had been removed.

**Fix.** The API passes each message's role, range and files, and records store the files' ranges. Plain text still needs a guess where a document ends, so both ends are kept generously, and a prompt whose
question is uncertain is read whole. The phrases that name a task for the whole document are looked for in all of the request, the system message and those ends.

**Cost.** `passage_benchmark` on 55 CUAD contracts: the same questions are selectable, and the sources are unchanged. The evidence of lookups at 12% seemed to fall from 95.7% to 85.8%, but nearly all of that is 4 contracts
for which the step is now declined, because what must be kept takes over half of it. On the other contracts, kept evidence fell from 76.6% to 76.1%. The steps' answer scores were not measured again.

**Left.** Facts in the third person, more than one paragraph and 150 bytes before the question, still look like the end of a pasted document. File parts avoid that.

**Tests.** The six tests from `KeepsInstructionsAndFactsAtEitherEndOfDocument` on, in `src/selection/selector_test.cc`, and `test_files_without_names_are_separate_documents` in `tests/answers/test_passages.py`.
