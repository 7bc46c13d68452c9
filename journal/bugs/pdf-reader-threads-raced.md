# The PDF reader's threads raced at their start

One conversion of a valid PDF ended with "double free or corruption", and was reported as a damaged file. It did not recur in 1,652 conversions.

**Cause.** Poppler's first `GfxState` creates the static shared pointer `sRGBProfile` without a lock, and four threads started their first pages at once.
The threads of OCR never had that fault, because one thread had read the pages before them.
A program whose four threads construct their first `GfxState` at once died with the same message in 3 of 1,500 runs, and in none of 1,500 with the fix.
Helgrind on four pages of four public files found one other race in the reader's threads: Little CMS computes its static D50 white point on each use, always to the same value.

**Fix.** The reader constructs one `GfxState` before it starts its threads.

**Test.** `PdfTextTest.ReaderThreadsCreateOneColorProfile` delays the creation of the profile, and counts the calls.
