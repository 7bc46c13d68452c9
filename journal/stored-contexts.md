# Stored contexts of filed documents

## Problem

A summary needs the whole contract, which six machines cannot read within 4 s with the 8B model. A filed contract is known long before its questions, and the machines are idle most of the day.
Cached spans last an hour, and span files served only resumed answers.

## Options

| Question | Option | Result |
|---|---|---|
| Who computes | One node alone | No traffic and no loss, but 84 KB a token: 1 GB to store and to read for each contract |
| | The idle nodes, with an ordinary plan (chosen) | Summaries for all slices but the last, and the accuracy of any other request |
| Who stores | The node that the planner makes the owner | Budgets and completeness need a protocol between nodes |
| | Each slice's producer | A question would move the summaries over the network: over a second at 900 Mbit/s |
| | The node that a hash of the file selects, as the required owner (chosen) | Every decision is local. One new field reaches the scheduler |
| What erases | The context erasures of the catalog alone | They last two hours, and each deleted conversation or `store: false` request on the file would erase the context |
| | The file's tag, and a comparison with the library each second (chosen) | A restarted node offers a context only after that comparison |

## The date

Granite 3.3 prints today's date in the first block, so midnight voids every context. Keeping the date of the filing would mislead each question about a deadline.
Moving the date behind the document changes the prompt that the model was trained and calibrated with, and was not measured. So the date is a part of the context's key, and the nodes read their documents again each night.
That costs a node at most its disk limit in writes each day.

## The first question after a restart

It took 2.3 to 2.9 s on two nodes, against 1.1 to 1.6 s for the next. The gateway's routing probe and embeddings were suspected, but `scope: "whole"` skips them and still took 2.3 to 2.7 s.
The log had the cause. The planner counts a listed file as a span in memory, and a node reads a whole file before it passes on the first layer. So after 0.7 s the gateway took the holder for late, and planned again without it.
Reading layer by layer would overlap the read with the computation, and is not built.
