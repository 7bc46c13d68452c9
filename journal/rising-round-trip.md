# A round trip that rises while a connection is open

## Problem

In a fault run on six machines, one link's round trip rose from 2.4 to 25 ms. Its open connections then
carried 16 Mbit/s instead of 90 for minutes, and first tokens were late. `ss` showed `mrtt:2.355` and a
window of 36 packets.

BBR's window is two minimum round trips, and it expires that minimum after 10 s. The restart after an
idle period ([transport.md](transport.md)) copies the socket's own minimum, which lasts 300 s, and
resets the 10 s timer.

## Options

Two transports on the testbed, with a 100 Mbit/s link and a heartbeat every 100 ms. One sent 3 MB on the
bulk channel, 1.5 s after each acknowledgement, and the link changed after 10 s. Times are in ms, from
12 s after the change, in one run of 45 or 60 s each. Before a rise, a transfer took 251 to 275 ms.

| Evidence for skipping the restart | Round trip from 2 to 24 ms | Wired to Wi-Fi | Wi-Fi throughout |
|---|---|---|---|
| None: always restart | 3,433 to 3,656 | 845 to 1,122 | 271 to 310 |
| BBR's minimum on the control connection | 3,411 to 3,582 | 836 to 1,102 | 273 to 294 |
| The minimum of the last 15 heartbeat round trips (chosen) | 275 to 515, median 275 | 269 to 522, median 288 | 267 to 287 |

- The control connection's BBR is never restarted, so its minimum looked like a free 10 s filter. It gained
  nothing. The probable cause is that Linux marks the acknowledgement of a lone small packet as delayed,
  and BBR does not let such a sample raise its minimum. Between real nodes, which also send larger
  messages, that minimum did rise, so the option depends on the traffic.
- The socket's smoothed round trip and the heartbeats' median were not tried. Queueing and Wi-Fi jitter
  raise both on a healthy link.
- Reconnecting would give a new minimum at once, but it is a `kReset` at both ends. Not built.

The restart is skipped while the heartbeats' minimum exceeds twice the socket's minimum plus 2 ms. The table
used 1 ms, but the median between two idle nodes on a wired link was already 0.9 ms.

## What remains

Transfers stay slow for the first 10 s after a rise, until BBR expires its minimum. Until the socket's
minimum expires too, one transfer in six or so takes about 240 ms longer, which matches BBR's 200 ms
round-trip probe, and the connection lacks the restart's gain after a recovery of the link's rate.
