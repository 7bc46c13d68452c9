# Predicting the office mix

## Problem

`init` and `capacity` promised 96% to 100% on time for six machines with passages, where 34 of 60 real requests (57%) were on time. They simulated only questions about a clause.
A third of an office's requests are about the whole contract, and 23 of those 60 were read whole. The cost model was not the cause.

## Decision

The simulation draws each arrival from three classes, and plans it with the real planner:

| Class | Share | Reads |
|---|---|---|
| About a clause | 64% | The shortest passages that the floor permits |
| About the whole document | 32% | The shortest digest that it permits, or else everything |
| Neither applies, as to a translation | 4% | Everything |

The scheduler reads more than the shortest step only while that adds under 0.0025 refusals a request, so the shortest step gives nearly the same share.
The 4% is an assumption: it is what the target of 96% on an idle cluster leaves. With real weights and default settings, an idle host refused 4 of 60 office requests (7%).

| Six machines of 5.8 TOP/s, 300 requests an hour, without digests | On time |
|---|---|
| Measured on release 0.3.0, once, with 60 requests | 57% |
| Predicted by release 0.3.1 | 99% to 100% |
| Predicted now | 65% |

With digests of 3,000 tokens, the only check is the simulator, which runs the real scheduler, standbys and links. On its office of 5.6 TOP/s machines at 900 an hour,
173 of 200 requests of these classes were on time (86%, one run), against a prediction of 92%.

The share is a step function of the machines' speed, because every digest is on time or none is. At 300 an hour, with the office's links and 82 GB/s:

| Each machine's peak | A digest's idle first token | On time |
|---|---|---|
| 3.2 TOP/s | 4.27 s | 64% |
| 3.9 TOP/s | 3.55 s | 90% |
| 5.8 TOP/s | 2.48 s | 95% |

So where a digest takes about the deadline, an error of a tenth in its time is one of 25 points in the share. `capacity` prints that time for this reason.

The highest rate and the machine counts ask for 99% on time, which no number of machines gives while 4% are read whole. So with selection they count the other requests.

## A wrong first rule for the recommendation

`init` recommends the best model with 85% on time. Applied to the mix, that would prefer the 350M, which is right 42% of the time, to an 8B without digests. I first applied it to the selected requests alone.
That recommended the 8B on machines of 1.5 TOP/s: the simulation refuses the whole reads, which takes a third of the load away. It could also have rejected a model for gaining slow digests.
A choice with selection now needs 60% of all requests, which a further step can only help: two thirds, of which 10% may miss at two thirds of the load.
Allowing 15% of those still recommended the 8B on such machines, with 57%.

## Not modelled

A client repeats a refused whole read with a longer deadline. That work yields to new requests, and is not simulated. Nor are the error of each prediction, scenarios, which read twice as much, and cache hits.
