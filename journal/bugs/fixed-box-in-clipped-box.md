# A fixed box inside a clipped one was left out

**Found by** the tester of the document fixes, with random nested boxes.

**Symptom.** Text with `position: fixed` inside a positioned box of height 0 was missing, without a warning.

**Cause.** One flag held both the clips that apply to all descendants, such as `opacity: 0`, and `overflow`, which clips only a box whose containing block it contains.

**Fix.** The style tracks the overflow clip separately for in-flow, absolute and fixed descendants. A transform, a filter or containment makes a box the containing block of fixed ones.
`right`, `bottom` and `inset` return a box to the screen, as `left` and `top` did.

**Result.** Of 150 random pages, none loses text that Chromium's screenshot shows; 0.2.2 lost it in 34. Hidden text is read in 12, and was in 19.

**Test.** `test_overflow_clips_only_within_the_containing_block`.
