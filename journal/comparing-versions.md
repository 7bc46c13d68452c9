# Comparing versions and checking references by code

## Problem

Asked to compare two versions in one prompt, the 8B model missed an inserted "not" and invented two changes.
A minimal diff misses nothing, but it is not what an author did. After a new section 5 it reports the insertion "Audit … 6.", and it cuts a rewritten clause at each "of the".

## Design

`src/comparison/` has one file for each step. Only the diff decides which words are equal, so a wrong guess in a later step changes the presentation and loses no edit.

1. Split into words with keys that ignore typography. Headers, footnotes and footers are sorted out of the body, because pagination decides where they are.
2. Anchor on phrases of eight words that both versions have once. dtl diffs the gaps, in windows of 1,000 words, under a budget of steps. A clock would make the result depend on the host.
3. Shift each insertion or deletion to section and sentence boundaries. Here any label matches any label, and such a pair with different text is a renumbering.
4. Find moves among coarse edits, remove them, and align the rest and each move separately.

| Option | Why not |
|---|---|
| Pair sections by number or heading, then diff each | Numbers shift, and heading detection depends on line wrapping, which must not matter. Not built |
| One key for all numbers during the diff | It would misalign the rows of numeric tables. Not built |
| dtl on the whole text | It has no cost limit, and is quadratic for unrelated texts. Not timed |
| A budget of 100 million steps | 3.9 s for two unrelated random texts of 500 kB. With 40 million, unrelated sets of contracts still finish within it |

## Failures

- "Net loss: (30)" against "(60)" was first a renumbering. A number in parentheses now has to continue a count, a section number needs a sibling, and tables have no section labels.
- A section that moved to the position of a deleted one lost its heading, because the diff had matched the label and a full stop. The search for moves now joins edits across one word and includes the label.
- Signature lines of hyphens counted as moved words. As one word each, the differences between 19 Word files and their PDFs fell from 53 to 48.
- Clang 19 rejects dtl 1.20's header unless template parsing is delayed.

The property tests passed with 600 seeds each for planted word edits and for planted section edits. They run 60.

## Checks

The checks use the section and definition patterns of `src/selection/`. The first rules gave 66 distinct findings in 28 contracts.
The false ones came from "A." cited as "(a)", "thereof", numbers that a PDF had detached from their text, plurals in "-ies", and quoted titles. Each became a rule.
On the other 27 contracts, those rules cut 86 findings to 70; [the manual](../docs/comparisons.md#limits-and-measurements) has the verdicts.
Missing sections are the weakest kind. The false ones are headings that were not recognised, and sections of another agreement or of a land survey.
