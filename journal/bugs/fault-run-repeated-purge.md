# A fault run ended with 404 at its last step

**Found by** a 30-minute `scripts/faults run` on a loaded machine.

**Cause.** The client repeated a purge on another node after 1 s of silence. The first had taken effect, so the repeat got 404, as every repeated deletion does. The harness took that for a failure.

**Fix.** Its final revocations and purges accept 404 if the key or person was listed before the request and is not after it. The first version accepted every 404, which would have hidden a lost key or a wrong 404; a reviewer found that.

**Test.** `test_final_deletion_accepts_only_the_404_of_a_repeat`.
