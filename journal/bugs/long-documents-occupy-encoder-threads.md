# Long documents occupied every thread that waits for the encoder

**Found by** the clients' tester. While two people each attached two long files, a third person's question on a cached lease got 503 after 13.7 s, at a 4 s deadline.

**Cause.** [The encoder takes short texts first](encoder-blocked-other-requests.md), but only among the four jobs that have a thread. Two people could hold all four.

**Fix.** Jobs with over 128 KiB of text have four threads of their own.

**Cost.** Four more idle threads. A fifth long document still waits for one of the others.

**Test.** `test_long_documents_of_several_people_delay_no_question_on_a_short_one`.
