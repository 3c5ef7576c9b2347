# The documents against the brief, and against each other

A model that wrote none of the code listed where the documents of 0.4.0 contradicted each other (X) or promised less than the brief (G). Each item was checked again for 0.5.0, by reading.
"Open" means that the README's known issues list it.

| | Subject | Verdict |
|---|---|---|
| X1 | Exit codes of `pay` and `pay-file` | Resolved: cli.md names both differences |
| X2 | An equal transfer with other details | Resolved: cli.md, ledger.md and the Python README all say unknown, and what Rust leaves to its caller |
| X3 | Unknown for forgotten claims | Resolved: api.md and cli.md link to the rule. The missing final outcome is open |
| X4 | Deadlines and block timestamps | Resolved: a deadline binds the block's timestamp, and ledger.md gives its lag |
| X5 | What an absence covers | Resolved: each signer first executes what it had finalized |
| X6 | Feed entries without receipts | Resolved: only a transaction that consumed its claims is an entry |
| X7 | Whether a repetition is stored | Resolved: ledger.proto and api.md name the same two cases |
| X8 | Calls without a credential; suspension | Resolved in ledger.proto, api.md and formats.md |
| X9 | Lost disks, and forks with even n | Resolved: empty disks wait, and monitoring.md says which ones fork. protocol.md uses P7's threshold |
| X10 | When a new validator votes | Resolved: epochs.md and storage.md give the same two conditions |
| X11 | Feeds at the full rate | Resolved: feeds.md cites the measurement |
| X12 | Exit status 5 | Resolved: the alert names both causes |
| X13 | `accounts.csv` in a recovery | Resolved in launch.md |
| X14 | "Settled" | Resolved: the glossary and the Rust type say that a settlement may be a rejection |
| G1 | No sub-second promise | P11 states it. Open under Byzantine leaders and with a bare quorum; [the arguments](bugs/bug-finality-exceeds-a-second.md) |
| G2 | Pauses | Open for a change, and listed under "Not there yet" for an upgrade. The wait after a long stall [cannot be shortened](protocol-review-5.md#the-wait-after-a-long-stall) |
| G3 | Unbounded settlement | The unbounded delay is [fixed](bugs/bug-withheld-bodies-stall-settlement.md). Smaller delays by withheld and relayed batches are open |
| G4 | Monotonic reads after a restart; raw gRPC; `read-own` logs | The first two are impossible: a client that has forgotten what it saw, or verifies nothing, looks like a new one. The third is no longer true: the reader merges the streams of a quorum |
| G5 | A validator on slow links | [Fixed on one machine](bugs/bug-slow-link-never-catches-up.md), and open until it has run on separate hosts. `audit` verifies every signature, which is what the brief asks |
| G6 | Honest validators that count as faulty | [Impossible](limits-of-the-fault-model.md) for closed links, late restarts, long stalls and lost disks. A late link is the brief's own assumption. Clock skew, abstention and backfill withhold votes or bodies, as a crash does |
| G7 | Floods, overstated links, one-way delay | A flooded downlink is [impossible to prevent](bugs/bug-downlink-flood.md). The first burst on an overstated link is open. Without synchronized clocks, a constant one-way delay cannot be told from a clock offset |
| G8 | Stalls | Over 60 s, or without a clock: [impossible](limits-of-the-fault-model.md). Large driver buffers: [fixed up to 16 KiB](bugs/bug-closed-window-undetected.md), and protocol.md states the rest |
| G9 | Finality and block size; leader changes | P4 has the brief's words, and ledger.md names the exception at a change. Replaced correct leaders are open |
| G10 | Clocks | protocol.md says what the skew affects. A log that a quorum dates ahead is open; no validator can tell that quorum's clocks from its own being behind |
| G11 | A Byzantine lane; growth | The lane [has a share of the disk](bugs/bug-own-lane-fills-disks.md). The log is kept whole because the brief requires it. The growth of the indexes is open |
| G12 | Retired keys | [Impossible](limits-of-the-fault-model.md#a-quorum-of-retired-keys), and named in promises.md. Feed entries are [fixed](bugs/bug-retired-keys-replace-feed-entry.md) |
| G13 | Rows that pay again; issuers and members | A payment whose ids are all replaced or forgotten cannot be told from a new one; the other cases are open or have their own files. A redemption or a new key is signed by the issuer or the member, and is no payment under P6 |
| G14 | `read-all`; `anonymous_access` | Impossible: each member's validator executes the whole log, so its operator can read it. The setting is off by default, and during that upgrade only keeps what 0.1.0 allowed |
| G15 | What was not measured | Open: no run of 0.5.0 on separate hosts, of 32 MB blocks or of 1,000 machines, and memory may grow. SECURITY.md says that no person has audited the proofs |
