# A validator in state transfer could not be offered a change

**Found by** a model that read the code.

**Symptom.** A validator had not finished its state transfer, and was down while a new member replaced another. When it started, the third had crashed. It stayed in the old epoch, and nothing was finalized, with one fault.

**Cause.** The API, which serves [`OfferChange`](bug-missed-admission-halts-network.md), started after the transfer. The transfer needed a source that only the offer could name.

**Fix.** Once the transfer of a member's node has lasted 3 s, a thread serves `OfferChange` on `api_listen` until the API starts. It answers every other call with `UNAVAILABLE`.

**Test.** `validator_in_state_transfer_learns_an_admission_from_the_new_member` in `crates/cli/tests/epoch_recovery/handover.rs`. It writes the first-start mark itself, instead of interrupting a suspended node's transfer.
A node without that mark now also enters the epoch, and then waits for its peers' chain as after a lost disk.

**Cost.** One thread during a transfer, with at most 64 connections of 10 s each. [A later fix](bug-waiting-clients-starve-offer.md) raised both limits.
