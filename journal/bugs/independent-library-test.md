# Three bugs from an independent test of the library

| Bug | Cause | Fix |
|---|---|---|
| `sync` deleted the files of a missing directory once a file was saved into a new one at its path, and a colleague's files from an equal path | The path and the mount point identified the directory, and `--prune` ignored even the mount point | An upload inherits a random source ID from a synced file that still exists. Only a file with the same ID proves a deletion, and only its uploader deletes it |
| A removed member's stream continued if it used the files of two matters | The revocation monitor read the cache scope, which such a request does not have | The request lists each matter whose files it has read |
| A search missed "conﬁdential" with a ligature, a word with a soft hyphen, "Łódź" as "Lodz", and a decomposed Korean file name | FTS5 maps only one code point to another | Compatibility normalization and full case folding precede it |

Rejected: a file system's ID, which is equal for a recreated directory, and monitoring `context_tags`, which a removed member's private follow-up inherits.

## What held

OpenAI's SDK called five nodes of `random:tiny` during two partitions, two pauses, two emptied disks, a kill of two nodes and a kill of all.
It added 192 files and memberships, deleted many of them, and got 3,452 replies from downloads, both search routes, `file_search`, `file_id` parts and conversations.
No reply contradicted a confirmed change, and 25 of 25 sampled answers passed `verify`. No file's text or name was on the two disks that were searched, but matter names were.
