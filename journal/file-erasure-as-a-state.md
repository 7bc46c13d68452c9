# A file's erasure is a state

**Problem.** A deletion erased the contexts that existed at that moment. A waiting question, a resumed answer or a follow-up cached the file again, and the records of a table's steps kept its whole text.

| Option for contexts | Result |
|---|---|
| End every request whose file is deleted | Misses resumes and follow-ups |
| Compare a job's time with the stored erasure of its tag | The erasure expires after two hours, a flex request can wait 24, and two clocks decide |
| Treat any stored erasure of the tag as applying | A file that is attached again has the same tag, and is not cached for two hours |
| Tag the blob, and ask for its deletion marker | Chosen. The marker exists already, lasts, and is written by release 0.3.0 too |

| Option for the records of steps | Result |
|---|---|
| `store: false` | No result could be verified |
| A conversation for each review and file | A marker for each pair, and a review's deletion would have to know every row that it ever had |
| The deleting request lists and deletes them | Not atomic, and misses running steps, absent nodes and other people's private reviews |
| Index each under its blob's ID, in the index of first messages | Chosen. Each store erases them when it learns the blob's marker |

**Cost.** Each later turn of a conversation about a deleted file reads its whole prompt again. A node keeps the hash of each deleted blob in memory. A deletion makes one index lookup for each person who has such records.

**Limits.** The step records of release 0.3.0 are only hidden, and stay in the stores until they expire or their review is deleted. A matter's deletion has [its own rule](bugs/private-steps-outlasted-their-matter.md).
A step of release 0.3.0 that read only a section has no tag, so it is not hidden either.
