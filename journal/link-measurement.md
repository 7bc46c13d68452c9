# Measuring each node's link

## Problem

The planner needs each node's own send and receive rate within 3 s of a change. A transfer shows only the
slower of two ends, an idle cluster has no transfers, and probes take the link from requests.

## Design

Every sample is timed at the node that starts it, from the request to the last byte or its acknowledgement,
and counts all of that node's traffic meanwhile. Busy processors, a slow partner and the partner's other
traffic can only lower such a sample. So the estimate is the maximum over three of the fastest peers: an
increase is accepted at once, and a decrease needs all three. In 48 changes to 20 Mbit/s and back, no other
node's figure fell below 600 of 900 Mbit/s.

A check is one 128 KiB probe. Only if it disagrees with the estimate does a measurement follow, with probes
that grow until they last long enough to time.

Options that were not built: the kernel's `tcpi_delivery_rate` covers one round trip, which on a wired link
is shorter than a shaper's burst; and the spacing of a packet train is smaller than Wi-Fi's jitter.

## Versions

`office-local` on a shared 32-thread virtual machine with a load average of 20 to 45. Times are until both
directions are reported within -40% and +30% of the cap.

| Version | Drop: wired; Wi-Fi | Recovery: wired; Wi-Fi | Idle probe bytes of the 900 Mbit/s nodes, in 31 s |
|---|---|---|---|
| 1. Checks every 0.8 s in each direction; probes of at least 60 ms | 1.1 to 1.8 s; 1.4 to 2.1 s | 0.9 to 1.2 s; 2.8 to 3.2 s | Not measured |
| 2. Probes of at least 7 round trips; increases published at once | 1.1 to 1.4 s; 1.7 to 2.3 s | 0.7 to 1.0 s; 0.8 to 1.4 s | 117 to 142 MB (4%) |
| 3. No false "faster" verdicts; the directions take turns; a false alarm ends at its first good probe | 1.4 to 1.8 s; 2.3 to 2.9 s | 0.2 to 0.9 s; 1.1 to 2.1 s | 3 to 14 MB (0.1% to 0.4%) |
| 4. After slow checks, one probe of 3 round trips (chosen) | 1.1 to 1.8 s; 1.6 to 2.2 s | 0.2 to 0.9 s; 0.9 to 1.6 s | Same checks as 3 |

Under four sequential 12,000-token requests, those nodes sent 205 to 323 MB of probes in version 2, more
than their context traffic, and 26 to 31 MB in version 3. Settled estimates are typically 800 to 870, 480,
260 to 280 and 90 to 97 Mbit/s for caps of 900, 500, 300 and 100.

On real machines under load, version 4 reported 116 to 144 Mbit/s for a 100 Mbit/s sender, and left 900
Mbit/s links at 300 to 550 for minutes. Two faults in the code fit those figures, and both are corrected:

- A probe was credited one round trip even when other traffic had kept the link full, which adds up to 33%.
- A check is too short to show a change between two high rates, so one disturbed measurement stayed until the
  next routine one, and those wait for a pause between prefills. A moderate decrease now needs two
  measurements without prefills, and a rate below its recent peak is measured every 5 s.

In the testbed, 900 to 400 Mbit/s then took 4.3 s and the way back 4.0 s. Seven drops on Wi-Fi took 1.6 to
2.3 s, but for one of 3.1 s.

## Wrong guesses

- 60 ms seemed ample for a probe. On Wi-Fi it is three round trips, so it measured TCP's slow start: 37 of
  300 Mbit/s at first.
- Version 2 subtracted the heartbeats' round-trip time from each check. On a wired link both are about 1 ms,
  mostly thread wake-up, so many checks looked too fast and started a full measurement. The rates were right,
  and only the byte counters showed it.
