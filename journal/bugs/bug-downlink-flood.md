# A sender can fill a validator's downlink

Recorded as a limit by the project's reviews, and reassessed by a model that wrote none of the code.

**Symptom.** A validator whose downlink is full receives its control messages late, and so counts as faulty. With f Byzantine validators that is one fault too many.

**Cause.** The node read uploads, and peers that ignored their grants, as fast as they arrived.

**Fix.** The node restrains every sender whose TCP obeys its receive window.

- Uploads are read within [the link budget](../../docs/network.md#the-link-budget), in equal shares by member, and the peers' grants are reduced by what clients use.
- While the input exceeds its limit by 50 ms, no peer is read faster than its grant. That also bounds grants that add up to more than the rate.

**Tests.** `peer_that_ignores_its_grant_is_read_below_the_link_rate` and `connections_on_several_threads_share_one_rate_in_each_direction`.

**Cost.** Uploads start at 10% of `bulk_mbit_s`, and take up to 7 s to reach the full rate. In one run of 3 validators on 100 Mbit/s links that were offered 7,009 payments of 2 KiB a second,
3,781 a second committed instead of 4,403, and 0.02% of the control messages were late instead of 0.24%.

## What no node can prevent

The queue of a downlink is in the router in front of the node. A packet occupies it before the node sees the packet, and the node can influence a sender only through what it sends back.

1. A sender that ignores all feedback, with UDP or with segments outside the window, needs no connection and no key. Nothing that the node does changes what arrives.
2. A sender that obeys TCP may fill every open window at once, and a window cannot be withdrawn. Even a new connection may send ten segments, so 100 strangers
   put 1.4 MB into the queue, which is 116 ms at 100 Mbit/s. Windows that add up to less than Δ of the link would allow under a hundred connections. So slow reading bounds the average rate, and not bursts.

Nor can a voting rule replace the bound. A flooded validator that does not hear an honest peer cannot tell that from the peer's crash. With n = 2f + 1 it must go on with the
other f peers, which may all be Byzantine and answer promptly. Refusing to do so is the same as tolerating fewer than n/3 faults.

The remedy is in the network: a queue per member in front of each downlink, or priority for the members' control ports there.
