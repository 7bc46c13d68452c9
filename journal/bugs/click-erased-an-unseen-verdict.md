# A click in an open table erased a colleague's verdict that the page had not shown

**Found by** the tester of the clients. An open table never reads verdicts again, so the window was hours. Release 0.3.0 has it too.

**Cause.** A verdict's `PUT` had no precondition.

**Fix.** The page sends the revision of the verdict that it shows as `expected_verdict_revision`. After a 409 it shows the current verdicts and a notice, and the next click replaces the colleague's. A withdrawn verdict is no conflict, and neither is the caller's own, so a repeat succeeds.

**Rejected.** Reading the table before each click, which takes megabytes for a large one.

**Cost.** None: the node already read the cell's verdict.

**Limits.** Of two verdicts within one write's duration, the later revision stays, as the manual says. A verdict stores only its person's name, so two people with one name count as one. A node of 0.3.0 ignores the parameter.

**Test.** `test_click_shows_a_colleagues_later_verdict_before_it_replaces_that`.

**Found in the fix,** by its tester: a click that agreed with the unseen verdict was refused too, and the second click then withdrew that verdict. An equal verdict is now no conflict. Test: `test_only_a_different_verdict_conflicts_with_an_unseen_one`.
