# The planner predicted a gain from a kernel that has none

**Found by** the author of the 7-bit kernels, as a known issue of 0.3.0.

**Cause.** The cost model counts 18% fewer linear operations for 7-bit rows on every CPU. A node with the `plain` kernel saves none, and its measured rate varied with the precision of its latest prefills.

**Fix.** A node reports that it has that kernel, and measures its rate without the discount. For a new 7-bit plan, the planner lowers that node's rate by the discount of a typical task.

**Limit.** A recovery's prediction, which admits nothing, still has the discount. So has that of a scheduler or for a node of 0.3.0. The predictions were not compared with real prefills.

**Cost.** One optional field in a node's report.

**Test.** `SevenBitPlansTest.NodesWithThePlainKernelArePredictedToSaveNothing`.
