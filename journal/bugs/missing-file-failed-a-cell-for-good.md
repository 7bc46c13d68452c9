# A cell stayed unread after its file was back

**Found by** a tester of reviews.

**Symptom.** A private table's cell stayed "Not read" after its owner was added to the file's matter again.

**Cause.** A failed cell was stored as final.

**Fix.** A cell that failed for a missing file is omitted from the results while that file is readable, so the next run fills it. Any other result of the cell outranks it. The stored format is unchanged, so the cells of earlier releases recover too.

**Tests.** `test_cell_is_read_after_its_owner_is_a_member_again`.
