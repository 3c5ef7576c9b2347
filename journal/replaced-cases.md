# Reproductions that a fix outdated

Eleven of the 107 scripts that reproduce the bugs of 0.4.0 cannot pass on a fixed version. [replaced-cases.patch](replaced-cases.patch) adapts them; some need the program of 0.4.0 in `VATRENA_0_4_0`.
The other 96 passed unchanged at 3d12c84, on a busy machine. Models that wrote neither the fix nor the replacement compared each with its original.

| Script | Why it changed | Verdict |
|---|---|---|
| `fork-in-ended-epoch` | Its growth is refused, so 0.4.0 makes it, and the network is then upgraded. A second network shows the refusal, since `change propose` needs upgraded nodes | As strict |
| `fork-across-change-leaves-no-evidence` | No fork happens unless `known-changes` is restored too | As strict |
| `fork-recovery-hangs` | The manual's steps changed | Stricter |
| `resume-after-disk-replacement` | Resuming needs a new key, and a suspended member reports its suspension | Stricter |
| `archive-shared-destination-truncates` | It detected the overlap by a shared temporary name | As strict |
| `retention-reused-txid-paid-twice`, `statement-lacks-reused-txid` | Their set-up pays a reused `TxId`, which only 0.4.0 does | As strict, after the control was made to require exit code 0 |
| `scoped-log-witness-count` | Its mock needs one connection per stream | As strict |
| `expired-reason-unverified` | Its lookup may find the cancellation | As strict |
| `own-lane-fills-disks` | It paid as the flood's own payer, whose member has used its disk share | Stricter in requiring the owner's suspension; weaker in not requiring that member to pay |
| `add-member-archive-halt` | Its set-up pays 205,000 UETRs, whose checks outlast its timeout, so the client of 0.4.0 pays them | As strict |
