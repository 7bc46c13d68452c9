# Log probabilities crossed their memory limit now and then

**Found by** the memory test. A gateway that also generated all 16 choices grew by up to 137 MiB for a reply of 21 MiB, with a limit of 128 MiB.

**A wrong fix.** The test was changed to sum both nodes against 159 MiB. The tester who checked it restored it, because the new one passed the same runs without any change to the system.

**Cause.** Each answer kept its alternatives as protobuf messages, at about 60 bytes each. Those lay between the freed copies of the gateway and the record writer, so the reply could not reuse that memory.

**Fix.** An answer keeps them in one array, at 8 bytes each. A worker keeps its tokens serialized, and the reply is built from chunks of 4 KiB into a block of its own size. The first step alone left 131 MiB; now the most in 20 runs is 99 MiB.

**Test.** `test_log_probabilities_take_a_few_times_the_memory_of_their_text`, as first written.
