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

## Wrong guesses

- The first version counted only restored stores. A cluster of one machine, such as a newly restored one, never marks its store so, and could not be backed up.
