# A review under a deleted review's ID cannot run (open)

**Found by** the tester of histories, without a fault. The `PUT` gets 200, and each run 404. The manual asks for a new ID, and nothing refuses an old one.

**Cause.** A review's steps form the conversation with its ID. The deletion of that conversation fails every later request in it, which is also how it ends the runs.

**Options, none of them built.**

| Option | Why not |
|---|---|
| Refuse the `PUT` | Creating an ID again is tested, and works in full after `?keep_records=true` |
| A conversation for each incarnation | A deletion through a node of 0.3.0 would miss those steps, and a repeated deletion or a merge changes which incarnation is meant. Steps that outlast their deletion are worse than a refused run |

**Cost.** None.

**Test.** `test_review_with_the_id_of_a_deleted_one_runs`, an expected failure.
