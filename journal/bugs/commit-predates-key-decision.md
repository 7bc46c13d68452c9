# A first token was delivered on a commit from before its key was decided

**Found by** one of 10,000 simulator seeds. A replica acknowledged the first tokens and lost its disk while a majority decided the `Idempotency-Key`. The gateway knew that, and delivered tokens that one machine held.

**Cause.** The committed count never falls, because it used to be delivered at once. The decision added a wait after it.

**Fix.** The gateway counts the commit again when the key is decided. **Cost.** None without a fault.

A second seed was the checker's error. It excuses a lost disk while the gateway cannot know of the loss, but recognised only the disk's last process, and a paused gateway still saw an earlier one.

**Test.** `KeyDecisionTest.CopyThatIsLostDuringTheDecisionDoesNotCountTowardTheCommit`.
