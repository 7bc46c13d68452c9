# HTML that returns to the screen was left out

**Found by** the author of the HTML fixes, and by their tester, who compared random nested boxes with what Chromium displays.

**Symptom.** Text was lost without a warning if a descendant undid an offset, or if it followed the first line under a negative indent. With one, text was lost if two variables differed only in case,
or if it was positioned above a box that covers its parent. Positioned Hebrew words were reversed.

**Cause.** One flag held every kind of clipping, and descendants could not clear it.

**Fix.** Off-screen offsets are added up, and an indent hides only a block's first line. Variables keep their case. A box with a positioned descendant is never covered, and a right-to-left row keeps its order.
Smaller offsets of ancestors are not added: a padding of 10 pixels would expose the common `left: -1000px`.

**Tests.** The tests of positioned and on-screen text in `tests/documents/test_documents_ordinary_files.py`.
