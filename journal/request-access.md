# One set of matters and files for each request

**Problem.** Reading a stored file has six duties: access, activity, revocation, cache scope, context tags and audit entries. Six callers each did their own subset, and testers found a leak or a loss behind almost every omission.

**Decision.** `RequestAccess` holds what a request depends on, and every duty derives from it. [How it works](../docs/internals/library.md#access).

| Question | Option | Result |
|---|---|---|
| How the monitor reads the registry | One call for each entry, as before | 104 calls every 250 ms for a search with hits in 50 matters, and a second copy of the rules |
| | The core runs one function of the registry | Chosen. The same function guards each commit |
| A change that removes its caller's access, such as leaving a matter | A list of exempt routes | A new route can be forgotten |
| | The monitor ignores a request once its first commit check has passed | Chosen. Each later step is checked where it commits |
| A client that has gone | Check before the handler only | A change can then wait for a thread or a majority |
| | Check at every step | An interrupted change would skip its own clean-up |
| | Check before the handler and at the first commit | Chosen |
| When a read is logged | When the file is opened | A refused question would count as a successful read |
| | Before each part of a successful reply, and at once in a change | Chosen |

**Cost.** An open request makes one call of the core every 250 ms. A request with a matter's ID in its path has one more job on the library's threads.
A client that closes its sending side after a request other than `GET` now never gets a reply. Before, that was a race.

**A failed run.** The first version broke the build after a rebase: it removed an `#include` that a concurrent change had begun to need.
