# People own records

A record belonged to a key. After a revocation nobody could delete it, and a replacement key started with no history.

| Option | Result |
|---|---|
| Keys with the same name are one person | Two people named Ana read each other's contracts |
| A new person ID, and a migration of the records | The principal is in the header, whose hash is the response ID |
| **A person's ID is that of their first key** | Chosen. Every old key is already a person, and no stored byte changes |

A person has one valid key. With several, an admin could add one to a person and read their records
unnoticed. A rotation still hands the admin a working key, which is unavoidable for a lost key, but it
locks the person out, so it is seen. A purge needs no key of theirs.

## When a key is checked

The router checked the key when the headers arrived, and a body could follow a minute later. Checking again
after the body closes that minute for every route, but leaves the race between two nodes. So each change is
a function of the registry, which the core runs after it has checked the key. All admin changes are
ordered. Ordering only those that touch admin keys would save a round of Paxos on a rare operation, and let
a revoked admin's last request create a user key.

## Groups

The block keys of a span start from the header's `cache_scope`. Replacing `principal` by the group would
have shared the records too. A deletion erases every span that its response pinned, so a colleague's next
question is recomputed: it costs time only.

## Metrics

`/metrics` needed a lease, so it failed exactly when a node was cut off. Without any key it would show the
office's activity. It now takes an admin or metrics key from the registry as the node last knew it. A key
that was revoked during the partition reads that node's counters until the partition heals.
