# The PDF reader's threads raced at their start

One conversion of a valid PDF ended with "double free or corruption", and was reported as a damaged file. It did not recur in 1,652 conversions.

**Probable cause.** Poppler's first `GfxState` creates the static shared pointer `sRGBProfile` without a lock, and four threads started their first pages at once.
The threads of OCR never had that fault, because one thread had read the pages before them. No stack trace confirms this.

**Fix.** The reader constructs one `GfxState` before it starts its threads. There is no test, because the race could not be reproduced.
