# Input barriers, receive costs and the handshake thread

A model's review forked the chain by keeping honest control threads busy. One way needed no key: 510 pending TLS handshakes that
completed at once made one poll take 60 to 343 ms. Consensus therefore needs a mesh that says when all arrived input is handled, and
whose work per poll no peer or stranger controls.

## Barriers

| Option | Result |
|---|---|
| `FIONREAD` on every socket | Not built: 63 system calls, 100 times a second, on the critical path |
| Read until every socket is drained | Not built: one flooding peer keeps it open |
| One readiness check and one bounded pass, then `FIONREAD` only for peers with input left | Chosen. No extra system call in the common case |

A plain token bucket would skip an honest backlog after an own stall, because of its burst cap. Instead of a larger cap, the cap is
applied at the last time at which the peer was known to have no input waiting. That needs no stall threshold.

A stall alone does not report `InputInterrupted`: an honest burst can fill a window at once, so no safe time exists, and every small
stall would suspend signing. The mesh checks `SO_MEMINFO` after a stall instead. A Byzantine peer can still turn a real stall of over Δ/2
into an interruption, by filling its socket within its limit.

## Costs

The old limit charged bytes and frames, and decoded a whole read at once. Now each read, record and frame is a step with a cost.
`docs/network.md` has the figures; each is one run on a loaded machine.

The first guess for a read was 384 bytes. One-byte segments from 31 peers then took 83% of a core. At 960, which includes the first frame so
that an honest packet costs about the same, they take 56%. The likely rest is the wake-up per segment, which was not profiled. The longest poll
with one frame per segment, 5.8 and 7.9 ms in two runs, is unexplained. Socket reads that process a backlog of segments are the suspect.

## Handshakes

Advancing only a few handshakes per poll would bound the stall, but still spend the control thread's time on strangers. They have their own
thread. Handing over the finished connection would break barriers: the acceptor's first frames could wait in a socket that only the stalled
handshake thread knows. So the dialer hands over before its last flight.

The old accept limit of 500 a second moved the queue into the kernel's backlog, where strangers and members are equal. Accepting is now fast,
and TLS is what is rationed, by source address. An authenticated preface would also resist many addresses; it was not built.

## Congestion control and timers

Without a privilege, the request for CUBIC failed silently where BBR is the default. Reno is permitted to every user and is window-based too, so
it is the fallback. Reno against CUBIC was not measured. The control plane waits with `ppoll` in steps of 250 µs instead of `epoll_wait`'s 1 ms, for
one more system call per wait. Its effect on commit latency was not measured.

## The cost of floods

The table has the mesh's own CPU time with 31 peers that flood it on loopback at a limit of 1.5 MB/s each: one run of 0.5 s in
the test profile on a shared 32-core AMD EPYC machine (`cargo test -p vatrena-network flood -- --nocapture`). An honest frame
was always delivered by the next poll.

| Flood | Share of a core | Longest poll |
|---|---|---|
| Empty frames | 7% | 0.9 ms |
| Probes | 8% | 1.2 ms |
| Key updates | 13% | 1.1 ms |
| One-byte TLS records | 22% | 1.1 ms |
| One frame per segment | 26% | 5.8 ms |
| One-byte segments | 56% | 1.7 ms |
