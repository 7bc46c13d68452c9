# A follow-up extended a compressed plan past its measured lengths

**Found by** the review of the manual, which admitted it. The engine tester showed that the plan was also used at a length
whose measurement had failed, and still stated the accuracy of the shorter length.

**Cause.** `LookUpExtendedAccuracy` assumed that a longer last slice adds only exact rows, and so cannot lower the agreement. Nothing had
measured that. The floor checks of the simulator and of the planner's property test had been changed to call the same function.

**Fix.** That function is removed, and both checks use `LookUpAccuracy` again. A cached plan is reused only at a length and
slice count that the table covers.

**Cost.** The turn that crosses a step's longest length recomputes its document with another step, or without compression. That
takes as long as an unseen prompt, so it can be refused at the default deadline. Later turns reuse the new plan.

**Test.** `FollowUpTest.ExtendsACachedPlanOnlyWithinTheMeasuredLengths` replaces the test that asserted the extension.
