# Re-splitting a long prefill

## Problem

[On six virtual machines](two-releases-in-the-office.md), a node that had become slow computed for 55 s in a prefill of 35 s, without a re-split.
The simulator reproduced that, and showed that a re-split was often worse than none: 100 s instead of about 60.

## Causes

1. A prefill counted as late only after losing a fifth of its whole time. By then a restart discards too much.
2. With a long deadline, [kept tasks](keeping-slices-in-a-re-split.md) were planned as if they had ended. Their nodes got a second task behind the first.
3. The planner never weighed a restart against keeping them.
4. The late node was dropped, however fast it still was, and nodes report their rates only after a task.
5. The replaced job's session still counted, so its node had threads set aside for decode.

## Result

First token in seconds, of 12,000 tokens in the simulated office at a quarter of its speed, which takes 37.1 s undisturbed. One node slows down, and no meter shows it.
Each cell is one run for the node of the first, third, fifth and last slice. Each row adds to the previous one.

| Change | To 60%, after 0.5 s | To 20%, after 0.5 s | To 20%, after 20 s |
|---|---|---|---|
| None | 60, 58, 100, 95 | 64, 95, 89, 84 | 82, 70, 92, 93 |
| Causes 2 to 4, and a lower threshold for a slow CPU | 60, 58, 46, 45 | 61, 60, 50, 45 | 82, 68, 53, 46 |
| Any task that has lost 1.2 s counts, not only the last one's delay | 60, 58, 51, 44 | 61, 60, 50, 45 | 82, 68, 53, 46 |
| Cause 5, and the mean speed of three layers instead of the whole task's | 45, 53, 51, 42 | 57, 61, 49, 45 | 76, 81, 78, 78 |
| The faster of two layers, and no preference for kept tasks (chosen) | 47, 49, 49, 42 | 57, 56, 49, 45 | 76, 64, 51, 45 |

The mean of three layers mixed those before the slowdown with those after it. The slow node then kept a task, and a second re-split followed.

## Limit

A task cannot move in the middle of its layers. So a slow first slice restarts the whole prompt, which late in a prefill saves little or nothing.
The run on real machines was not repeated.
