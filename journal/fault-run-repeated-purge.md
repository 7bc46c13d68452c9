# A fault run ended with 404 at its last step

**Found by** a 30-minute `scripts/faults run` on a loaded machine.

**Cause.** The client repeated a purge on another node after 1 s of silence. The first had taken effect, so the repeat got 404, as every repeated deletion does. The harness took that for a failure.

**Fix.** Its final revocations and purges accept 404. The samples after the purge still show any record or file that is left.
