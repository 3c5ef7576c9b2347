# A gateway sometimes panicked on SIGTERM

**Found by** a model that wrote none of the code.

**Symptom.** In 2 of 558 stops with a backlog, the gateway logged "the task is not cancelled".

**Cause.** The task that caches pages outlives the server, and took the cancellation of its subtasks at the runtime's shutdown for impossible.

**Fix.** It returns then.

**Test.** `a_cancelled_task_ends_the_join_without_a_panic` in `crates/gateway/src/follower.rs`.

**Cost.** None.
