# Telling the model that it reads excerpts

## Problem

When selection drops a clause, the model reports that the agreement has none. `[...]` at each gap does not stop that.

## Options

The real 8B answered 22 requests from 960 tokens of a contract whose labelled clause had been deleted. In 15, nothing else in the passages answered the request.
The table counts those whose first 56 tokens speak of "excerpts" or "passages".

| After the passages | Of 15 |
|---|---|
| Nothing | 2 |
| **(These are only excerpts. If something is not in them, say "not in these excerpts", never that the document lacks it.)** | 15 |
| (End of the excerpts. The rest of the document is not shown.) | 14 |
| Note: You were shown only passages of the document. If they do not answer the request, say that it is not in these passages and may be elsewhere in the document. | 3 |

I expected the instruction to matter, but the word does. The model turns "passages" into "the provided text", and used the dictated phrase once. Its usual answer is now
"Based on the provided excerpts, there is no explicit mention of ...". The 350M model never used the phrase in 99 answers. Requests that demand Yes or No still get a bare No.

## Where it goes

A longer gap marker would cost its tokens at every gap. A system message would change the prompt of whole readings too, because the scheduler chooses among
variants of one prompt. So the note is an optional field of the plan, and a plan without it keeps its ID and its bits. It stands once, after the first
turn's documents, so a follow-up still extends a cached prefix. An answer that must follow a schema gets no note, so that the phrase cannot replace a null; that risk was not measured.
