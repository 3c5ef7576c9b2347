# A validator that a test had stopped settled a payment

**Symptom.** `deadline_outlasts_the_timeout_on_a_network_that_forgets_ids` failed once, on a fresh clone beside other work. The payment settled although its only validator had been sent SIGSTOP. Twelve reruns passed.

**Cause.** The harness assumed that a process is stopped from the return of `kill` until the test sends SIGCONT. That is false in two ways.

| Way | Evidence |
|---|---|
| The validators were in the process group of `cargo test`. That group is orphaned when the shell that started it in the background exits, and the kernel then sends SIGHUP and SIGCONT to it if a member is stopped. Under `nohup` only SIGCONT has an effect. This test keeps its validator stopped for 30 s | `bash -c 'set -m; nohup TEST_BINARY NAME & sleep 20'` failed 3 of 3 runs with the reported symptom |
| `kill` only queues the signal, and the other threads run until the main thread is scheduled. This was the first guess | In 500 stops of a validator at a load average of 15, the last thread stopped after 3 ms in the median, and after 10 ms at most. That is too short for a payment. With the main thread under `SCHED_IDLE` on a busy core, 3 of 3 runs passed |

How the failed run was started is not recorded, so the first is the probable cause and not a proven one.

The benchmark had the second fault too. It copied a disk for `rollback_disk` 2 ms after SIGSTOP, and 442 of the 500 stops took longer. Its image could therefore be a state that no crash leaves.

**Fix.** The harness starts each background process in its own process group, with a parent-death signal, and waits after SIGSTOP until every thread has stopped. The benchmark waits with `waitid`; its children already had their own sessions.
The Python tests and the promise check assert nothing that an early SIGCONT or a late stop would falsify.

**Test.** `sigstop_stops_every_thread_outside_the_process_group_of_the_tests`. The reproduction above now passes 3 of 3 runs.
