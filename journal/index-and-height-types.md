# Types for indexes and heights

## Problem

A design review found that `ValidatorIndex` was an alias of `u16`, `PeerIndex` one of `usize`, and that a block's height and a
batch's height in its lane were both `u64`. There were 40 casts `as ValidatorIndex`. A peer index counts followers too, so each cast
from one was correct only because of a check elsewhere, and `as` truncates silently.

## Decision

- `ValidatorIndex`, `PeerIndex` and `Height` are newtypes in `vatrena-types`, encoded and printed as their integers.
- Every validator is a peer, so that conversion is `From`. The reverse is `PeerIndex::to_validator(validator_count)`, an `Option`.
- Lanes and members stay on `ValidatorIndex`. A separate `LaneId` pays only when the committee can change, which needs a new format.
- Lane heights stay `u64`. One newtype is enough to keep the two kinds from being passed for each other.
- The mesh keeps `usize` for its connections, since its peers are validators on the control plane and any peer on the bulk plane.
  The node's two drivers convert.
- The client library keeps integers in its signatures and results. Its node index may name a follower, so it is not a `ValidatorIndex`.
  The parameters that a program plausibly fills from a header or the committee take `impl Into<_>`.

## Costs

- Each type compares with its integer, so that a released program's `header.height >= last_height` compiles. The compiler therefore
  rejects a lane height passed or stored as a block height, but not one compared with it.
- A program that stores a header's `height` or `lane` in an integer needs `.into()`. One that lets the client's parameter infer a
  type, as in `read_log(text.parse()?, ..)`, must name the type.
- `Step` is unstable, so a range of heights is iterated with `Height::iter_range`.
- `tracing::Value` is sealed, so log fields use `.0` to remain numbers.

The conversion found no fault: every cast of a peer index was already behind a check. No performance was measured.
