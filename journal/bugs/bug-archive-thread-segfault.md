# A validator once died from SIGSEGV in a new thread

**Fixed in 0.6.0** as far as its suspected cause goes: no thread is detached any more, and archive calls use long-lived workers. Test: `only_spawn_thread_creates_a_join_handle`. The rest describes 0.5.0.

**Found by** a model that wrote none of the code, at 3bb9366. **Not reproduced; the cause is unknown.**

**Symptom.** On a loaded machine, a validator with an archive died at its start. A thread that `scan-log` had spawned read a null pointer from its start argument. 58 further starts of the cluster passed.

| Candidate | Evidence |
|---|---|
| mimalloc with short-lived threads | 3.5 million threads that exchanged checked allocations had no failure |
| glibc's `pthread_detach`, which can use a thread's descriptor after that thread has freed it | Each read of an archived file ran on a thread, and detached it just as it exited. 1.5 million such threads, with signals that delayed the caller, had no failure |

**Change.** The caller joins that thread, which excludes the second candidate. No test fails without it.

**Cost.** Each read of an archived file also waits for its thread's exit. That was not measured.
