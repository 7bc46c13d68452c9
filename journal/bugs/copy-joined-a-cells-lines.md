# Copy joined the lines of a table's cell

**Found by** the clients tester.

**Cause.** A cell's `<br>` became a line feed, which only the page's style sheet displays. The clipboard and the exported HTML showed "12 150".

**Fix.** Both get a `br` element. **Cost.** None.

**Test.** `test_copy_keeps_the_line_break_of_a_cell`.
