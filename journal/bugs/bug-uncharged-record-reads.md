# A peer could make a node read large result records for free

**Found by** [a review](../state-transfer-review.md), by reasoning.

**Symptom.** A request for an empty part of a record over 1 MiB made the source read and hash the whole record, at a charge of 4 KiB. Byzantine peers could so occupy the one thread that serves state transfers.

**Cause.** The serving budget counted the bytes that were sent.

**Fix.** It also counts the bytes that were read and not sent, so such a request costs what a request for that much data does.

**Tests.** `data_that_is_read_but_not_sent_is_charged_to_the_serving_budget` fails without the charge, and `request_for_an_empty_part_is_charged_the_whole_record` checks its amount.

**Cost.** A record of k parts takes k times its size from the budget.

## Other work without a budget

These were compared with the promises by reading, and left unchanged. None was reproduced.

| Work | Why it breaks no promise |
|---|---|
| A follower's 1,024 assertions delay its upstream's other answers | The count is a quota, signers share their time among nodes and requesters, and the operator has admitted that follower. Reads have no promised time, and a client asks another node |
| A cold query is not preempted for 0.25 s | It is bounded, and its time is charged to its peer, who then waits. It runs on no thread of consensus |
| Each new connection gets the own tip without credit | A peer gets one connection a second after the first four, and a tip has at most 1 MiB. The egress pacing covers it, so it cannot delay a vote |
| An owner that uses one relay every 2 s escapes the audit of duplicates | Each relay forwards a batch once, within the relays' share. That is a mild form of the README's known issue of relayed copies |
| Unordered batches earn credit | Credit equals the bytes delivered, and a lane's unordered batches are limited to 128 MiB and 1.4 GB a day |
| A forged answer restarts a fetch | Its sender is then banned for that lane, twice as long each time, so f senders cause f restarts per ban. `forged_answers_do_not_consume_the_fetch_rate` covers one |
| A chain of small batches is held at once | The control thread writes after each millisecond of work (`a_backlog_is_handled_in_slices_with_a_write_after_each`), and its waits end with barriers, so a burst delays and cannot fork. A full queue loses no batch (`held_batches_that_the_control_queue_refuses_are_reported_again_in_order`), and a lane has at most 16,384 held ones |
