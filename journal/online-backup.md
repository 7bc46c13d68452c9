# Backing up a running cluster

## The problem

A backup meant stopping and copying every storage node. The copies held each record three times, a record that was written between the first stop and the
last could be in none, and the manual needed 25 lines of conditions.

## Where the records are merged

| Option | Why not |
|---|---|
| SQLite's online backup on each node | Three times the bytes, a key file that must match the database at one instant, and one file for each node |
| The command reads each store over HTTP and merges | It needs a route to every node, which a tunnel lacks, and repeats the quorum rule outside the core and its tests |
| One long reply from one node | A kill of that node restarts the backup |
| The ordinary lookup for each record | Every store gets a request, and each holder sends its first 16 KiB, on the connection of tokens |
| **Stateless pages from any node** | Chosen. The cursor is a response ID, so a failover repeats at most one page |

These were rejected by reasoning, and not built. No snapshot is needed: tokens are only appended, and markers only added. So a page that is read later has
everything that an earlier one would have had, unless a marker in the later catalog pages deletes it.

A record can move between two stores' replies. A lookup handles that by discounting stores with a longer released summary, but then a record that is really lost
would block every backup until `doctor --accept-loss`. The scan instead repeats, and passes the record only if its generation has not grown.

## Who may take one

An admin could read a person's records only by rotating their key, which that person notices. A backup reads everybody's, and the CA's key.

| Option | Outcome |
|---|---|
| An admin key is enough | A key from a browser's storage would copy all documents from any desk |
| Encrypt to a key that only the nodes have | The disaster that needs the archive destroys that key |
| Require a passphrase | The caller chooses it, so it guards only the file |
| Also require the cluster secret | Sound, but a removal replaces it, and it would be copied to more places |
| **Also require the address of a cluster machine** | Chosen. Those machines see documents already, and the documented command and the timer need no option. Further addresses are in the node's file, which no admin key can change |

It is weaker than the secret in one case: an admin with an ordinary login on a cluster machine.

## The file

libsodium's `secretstream` and Argon2id replace a construction of our own over OpenSSL, whose release 3.0 has neither. A tar or zip file would need
another layer for encryption, and zip a directory of all entries in memory. The size field with the last-chunk flag is authenticated, so a cut between two chunks is detected too.

## Checks with 200,000 records

[The manual](../docs/internals/backup-archives.md#speed) has the times. Before them, 1,000 records were deleted and 5 of 40 keys revoked. A separate parser compared each header with its ID, and each record's tokens with its original's.

| Run | Outcome |
|---|---|
| Idle, and under 25 streams | No record was missing or different, and no deleted one was present. Every response that had started before the backup was in it |
| Restore of the second archive | The 5 keys got 401 and the others 200. Their lists had every expected record. A backup of the new cluster had the same 200,848 records, and the 1,000 markers |
| Under 25 streams, with each of the six nodes killed and restarted in turn | The command continued through all six kills. The benchmark's own time limit ended it at 87%, after about 9 minutes. The 175,165 records up to there were complete |
| The same again, to its end, with the load average above 100 | The archive had 200,168 records, none missing or different, and no deleted one. After its restore, the 5 keys got 401, the others listed every expected record, and a new backup had equal records and the 1,000 markers. The longest gap was 1.9 s. No run had the kills without the backup, so the backup's share of that gap is unknown. The first node's anonymous memory grew from 195 to 925 MB over the two runs under load; the cause was not examined |

## The limit

The answering node's event loop is saturated. In a profile, 36% of its time is in `malloc`, largely for one object for each token, and 21% in the validation of messages by reflection.
Sending a record's tokens as opaque bytes should remove most of both. That was not built, because a nightly backup of this size already takes minutes.

Eight concurrent reads were chosen by arithmetic, and no other number was measured: eight records of 30 KB fill a link of 100 Mbit/s with a round trip of 10 ms, and delay a commit's header by 20 ms.

## Wrong guesses

- The first version counted only restored stores. A cluster of one machine, such as a newly restored one, never marks its store so, and could not be backed up.
- The disks or links were expected to limit the rate. With small records on loopback, the handling of tokens does.
