# A background response stopped when nobody read it

The history tester restarted the node that had created a background response. It stayed `in_progress`, and no node generated it. It also stopped after
its stream was watched on another node while its session moved.

## Cause

Only a gateway's memory said that the response must continue, and only a read gave it a new gateway. In the second case, each of two
gateways had seen the other, and left the response to it.

## Fix

A copy's summary now says that it is a background response, and whether it has its last token. A node whose copy has not grown for 3 to 6 s opens the
response as a read does, which ends at once if another gateway is generating it. The interval doubles while no token arrives. This covers
every way in which the gateways can all be gone, so a tie-break between two of them was not built. Two replicas can start at the same time; they
compute the same tokens, as two readers' gateways do.

## Cost

A long prefill causes a few lookups of its record. A background response of an earlier release still continues only when it is read.

## Test

`tests/api/test_background_responses.py`.
