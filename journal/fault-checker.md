# Checking the promises from outside

## Problem

The simulator checks the core, but not sockets, SQLite on a real disk, the engine or the HTTP layer.
The checker therefore uses only the public API, and judges only what clients sent and received.

## A resume hides a lost token

Tokens are a function of the header, so a cluster that lost a delivered token regenerates it on a
resume. Reading the record at the end of the run then shows nothing.

| Option | Result |
|---|---|
| Compare the record with the received tokens at the end | Finds changed tokens, but no loss |
| Every stream reads its record before it resumes | Adds that read to every measured gap |
| One witness stream on each node does so; the others fail over as usual | Chosen. Witnesses are left out of the timings |

## Keeping 25 sessions generating

A session that generated for the whole run would grow by about 12,000 tokens in ten minutes, and
replacing sessions by unseen contracts would triple the arrival rate. Each session instead asks one
question after another about its own contract, which is cached. There are 26, because a session
pauses between two responses.

## Asking about old state

The first workload read a record only just after its response, and revoked keys only at the end. A node
that returned from a fault was hardly ever asked about something that it had missed. The auditor now
deletes a record and revokes a key every 5 s, and polls a node that is down, so that its first replies
are tested. In its first hour it found a wrong 404 for a key from the other side of a partition.

## Retention and levelling off

Disk use can level off only after records expire, so an hour's run needs a retention period of minutes.
The final audit then finds most records gone. The auditor therefore reads each record at 80% of the
period, and a record that no read returned after its last token makes the run incomplete.

| Rule for "levels off" | Result |
|---|---|
| Maxima by quarter, judged by eye | Passed a run in which no process lived over 13 minutes, and resident memory was rising in each |
| The largest median of a node in the last third, against the middle third | Chosen. A burst or a restart hardly moves it. At 7 GB, its 10% hides a leak of 30 MB a minute |
| Each idle node after the run against before it, without its spans | Chosen too. It finds 3 MB a minute in a process that lived 45 minutes |
| Allocated memory under load | Dropped: measuring the heap blocks allocations, so a busy node no longer does it |

The idle limit was first 64 MiB, a guess. In two runs, idle processes of 4 to 15 minutes held 1 to 86 MB
more than at their start: 73 MB after 9 minutes, and 17 MB after 14. It became 128 MiB before the
published run.

The rule for growth needs its hour. Applied to the first 37 and 46 minutes of the published run, it reported the data
directory, which rose by 19% and 12%; over the whole run it rose by 6%. The file keeps its peak size, and a node's peak comes
when it takes over the copies of absent nodes. Six minutes after the load, 40% to 97% of each file's pages were free.

## What the diagnostic runs found

Six machines, MTU 1,500, 26 long sessions. The first run was on a6120b4, for 22 minutes.

| Symptom | Cause | After the fix |
|---|---|---|
| A partition of the three slowest links: gaps of 13.5 s and 9.7 s | Gateways there lost owner and standby together, and placed eight recoveries on one node within 0.3 s | 2.2 s, with [spare standbys](spare-standbys.md) |
| A power loss on all machines: a median pause of about 30 s | 27 of 29 rebuilds had one owner. But 26 prefills of 1.3 s after 7.5 s of outage allow no less than 25 s | 30 s, with 17 of 27 on one owner |
| 10 of 14 refusals between faults | The fair-share rule, which also counted a key's 300-token and cached prompts | It ignores short prefills |
| First tokens of 4.0 to 4.6 s, against 1.3 s predicted | A round trip rose from 2.4 to 25 ms on an open connection. Each restart of BBR took the old minimum, and the 100 Mbit/s link carried 16 | The restart is skipped then; not measured again on these machines |
| Resident memory rose by 0.3 to 0.5 GB a minute to its limit, with 5 GB allocated | glibc did not reuse freed slabs ([resident-memory.md](resident-memory.md)) | Level at 6.4 to 7.2 GB |

The fourth appeared only because the nodes had started before the links were shaped, and vanished with the first
restart. Repeating that order reproduced it, and `ss -ti` showed the cause.

## Left open by the published run

- `Membership::HandleTick` updates reachability after `ExcludeOwnPause` and before `RecordTick`. After a gap of over 60 ms
  between ticks, a peer that has just become unreachable is therefore reachable for one tick. In one partition, two nodes
  flapped so for 4 s. Why their ticks were late is not known. It cost time only.
- In the same partition, a takeover failed with "input is no longer cached" after 4 s, and the session was recomputed.
- A link at 20 Mbit/s once delayed the messages between a gateway and an owner until the task's lease ended, without either
  declaring the other unreachable: gaps of 5.9 to 8.7 s, on 06bdbe0. The four such faults of the published run gave at most 1.7 s.

## Earlier runs on six machines

The first three had no auditor, no bursts, no clock jumps and the default memory budget.

| Commit | Duration, long sessions | Tokens | Violations | Recomputed, all equal | New contracts on time | Longest gap |
|---|---|---|---|---|---|---|
| 3d5aa01 | 60 minutes, 6 | 3,008,821 | 0 | 269,955 tokens | 229 of 235 | 21 s |
| 19290c4 | 11 minutes, 25 | 737,419 | One read from a lagging replica | None recomputed | 28 of 31 | 70 s |
| db0007b | 5.5 minutes, 25; no loss of all machines, no slow link | 356,575 | 0 | 70,385 tokens | 9 of 15 | 11 s |
| 9918776 to 5f0f75f, with 12 upgrades | 61 minutes, 26 | 4,427,003 | 46 of `revocation`, from one bug | 762,389 tokens | 159 of 252 | 65 s |
| 5f0f75f | 9 minutes, 26 | 523,320 | 0 | None recomputed | Not counted | 35 s |
| a6120b4 | 22 minutes, 26 | 1,456,894 | 0 | None recomputed | 53 of 69 | 59 s |
| 9b26ec3, then 42fdb2d; HTTPS, 10 minutes' retention | 31 minutes, 26 | 2,182,982 | 0; 3 of `leak` at the first limit | None recomputed | 94 of 116 | 47 s |

In the first hour's four quarters, the largest node had 62 to 65 open files, 4.8 to 5.0 GB of cached spans,
and 6.2, 7.2, 7.5 and 7.7 GB of resident memory ([resident-memory.md](resident-memory.md)). Its data
directory grew by about 90 MB a quarter.

In the second hour, with a retention period of a day, the largest data directory had 126, 280, 429 and 597 MB
by quarter. Resident memory was 8.9 to 9.5 GB, and no process lived over 13 minutes. The worst gaps were 1.8 s after
a power loss on one machine, 5.3 s on two, 13 s in a partition and 23 s in a one-way partition.

## Wrong guesses

- Bulk traffic for the saturation row first ran in 72 threads of the recording interpreter. They
  starved the stream readers: the history showed a gap of 5.9 s, and then a backlog read at 130
  tokens/s a stream during the next trial. With `cat` processes the gap was 1.0 s.
- Placements were first read from one node's `/v1/cluster`. After a pause or restart, that node lacked
  the other gateways' requests, which was a bug, and streams were put in the wrong class. Each gateway
  is now asked for its own.
- A faster model does not make the tests faster. Decode uses all the CPU that it gets, and the
  reference run then costs at least as much again: a test of 53 s took 168 s to verify. Only short
  tests are cheap.
- A fault window of 10 s at 300 requests an hour is often empty: three windows in a row had no
  arrival. The slow-link row replays the same arrivals with and without the fault, and pools its trials.
- Timings on a shared host mislead. With other work running, the idle first token was 2.5 to 3.1 s, and
  every new request was refused once the sessions were generating.
- The empty-disk row first went on to the next node as soon as the streams had resumed. It emptied six
  disks in 65 s while `is_restored` was false, and 680 of 1,009 records were lost, which no promise
  forbids. It did show that repair under load copies only a few records a second. The row now waits.
- After a pause, gaps that began 2 s late looked like healthy gateways going silent. They were resumes
  that delivered one stored token and then waited. The real cause was that clients failed over to the
  next URL, so that after three faults 23 of 26 streams had one gateway.
- An emptied disk after 13 to 20 s without power, or just after a graceful leave, was restored in 2.6 to
  4.0 s. That measured little, because the others had replaced its copies meanwhile. With a restart after
  1 s and no such absence it took 23.5 s.
- A gateway that was cut off from its peers, but not from its clients, kept its streams alive with
  comments for the whole partition: gaps of 13 s and 23 s. Since it hands them over, they are 1.9 to 2.9 s.
