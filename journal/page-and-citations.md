# The page, `ask` and citations

The page replaced a first file silently, answered without a refused one, and lost warnings on a reload.
The 8B model invents quotations and section numbers, and no client showed that.

## Where a conversation is stored

| Option | Result |
|---|---|
| Warnings in the browser | Lost on another machine |
| Each record describes only its own files | Lost when the first record expires before the last |
| **Each record's metadata lists all files and warnings** | Chosen. 13 values of 2,048 bytes; beyond that the question is refused |

Documents are located by lines, not by length as in 0.1.0, because a tokenizer's Unicode normalisation changes
lengths. A title is question text, so it left the metadata; the history reads a conversation's messages when its
row becomes visible or a search starts.

## Citations

The server checks them, once for both clients, after the answer has ended. Quotations match whole words, since a
substring would find "30" in "300". The first version needed the word "Section"; the first real comparison table had bare
numbers under a "Section Number" heading, so table columns are read too. The rates of false and missed marks on real
answers are not measured.

## Markdown

The page's Trusted Types policy forbids HTML strings, so only the lexer of `marked` is used, and its tokens become
elements. Standard rendering would renumber "4." and "9." as 4 and 5, and drop a row's excess cells and a line such as
"[1]: note". All three are kept. Links stay text, because a document could make the model put its contents in one.

## Prefill

A wrong guess: the background prefill ended with "Question:", as before. Repeated passages go before that label, and a
test's 2,000-byte document then had no cached token. The prefill now ends with the document.

## Cost of repeated passages

`seqsplit ask` on the cached `samples/supply-agreement.txt` (11,837 tokens), with granite-4.0-350m on two nodes of 8
threads over loopback. A development build, unoptimised outside the engine and selection, on a 32-thread host at a load
of 17. Five questions, alternated; seconds from the request to the first token:

| Prompt | Runs | Median |
|---|---|---|
| Repeated passages | 0.42, 0.37, 0.35, 0.38, 0.45 | 0.38 |
| `--no-repeat-passages` | 0.12, 0.13, 0.17, 0.13, 0.12 | 0.13 |

That misses the target of 0.35 s. With 6 threads a node at a load of 62, the ranges were 1.2 to 8.6 s and 0.4 to 1.2 s.

## Failover clients

| Case | C++ before | Python before | Page before | All now |
|---|---|---|---|---|
| Wrong index | Failed over | Raised | Not checked | Fail over |
| No other node replies | Stayed | Switched | Switched | Stay |
| A proxy's 403; 429; 500 | Ended; ended; failed over | Ended; waited; ended | Failed over | End; wait; fail over |
