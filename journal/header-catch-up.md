# Fetching headers from peers of which half may lie

**Problem.** A validator that restarts, or a follower, lacks a range of finalized headers. Up to 31 of 63 peers may stay silent,
trickle, forge blocks or claim a false tip. Catch-up must end within a small multiple of the honest time, in bounded memory.

## Options

- **Walk back from the tip by hash.** Needs no signature check, but it is sequential, and no body can be assembled before it ends.
  Kept only for write-ahead logs, which have no certificates.
- **Ask peers for their heights, then fetch forward.** An advertised height is a claim to defend against. Not built.
- **Fetch chunks in parallel below a certified tip** (chosen). Nearly every block has a commit certificate, so a chunk proves
  itself. The only way to claim a height is to send its certificate.

## Result

Virtual time, from `cargo test -p vatrena-node --lib thirty_one -- --nocapture`: 2,000 blocks in chunks of 16, honest peers
at a 40 ms round trip, one seed. Liars that answer do so at once, to look attractive.

| 31 of 63 peers | Time | Requests |
|---|---|---|
| Honest | 0.93 s | 180 |
| Silent, or answering after 9 s | 2.21 s | 234 |
| One block per response | 1.05 s | 244 |
| Empty responses | 1.02 s | 239 |
| Forged blocks | 1.03 s | 227 |
| False tip | 1.01 s | 217 |
| Certificates stripped | 0.97 s | 235 |

Silence is the most expensive lie: each silent peer costs one hedge delay, once. The honest run takes 180 requests for 126 chunks,
because the blocks above a chunk's last certificate (one in five blocks here) wait for the next chunk.

## Holes found

- **Stripping certificates is a valid answer.** A chunk below a stored block verifies by hash links alone, and would leave a stretch
  that this node cannot prove to clients in pieces. One response contributes at most 32 consecutive uncertified blocks.
- **A window at the bottom of a gap can stall.** If an uncertified run is longer than the window, no chunk in it has a proof. The top
  chunk of a gap, whose child is stored, is always in the window.
- **A follower can be told of a block too early.** Its upstream has a header before it has the body, and the follower's fetch would
  miss and back off at every level of the tree. Tails end at the upstream's assembled height.
- **Followers long-poll instead of subscribing.** A subscription needs flow control and a resume protocol. A request that the server
  holds has both for free, and costs at most one round trip.

## The limit on uncertified blocks is per response

Successive responses can therefore leave a longer run, if peers that strip certificates win every request for the top of a gap. By reading, that breaks no promise. The hash chain still proves each block, so the log is
whole and verifiable. Each receipt links its block to the next stored certificate. Beyond 16,384 headers, which takes over 500 such responses in a row, the Rust reader leaves that node with an error, never with a wrong block,
and the validators that did not miss those blocks have their certificates. A limit on the stored run would be worse: an honest run can exceed 32, a liar could spend the allowance just above it, and catch-up would then never end.
