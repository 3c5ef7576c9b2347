# Detecting a slow leader

A leader can stay inside every timeout and still multiply latency: the timeouts assume that each message takes Δ, and
real ones take a tenth of it. It must be replaced within 5 s. Liars and slow bulk data must not make an honest leader
look slow, and with f liars two honest blames end a view.

| Measure considered | Why not |
|---|---|
| Announcement to finalization | False acknowledgements make an owner announce early, so it measures the bulk delay |
| The gap between proposals | Idle and slow look alike, and delaying every proposal by a constant leaves the gaps unchanged |
| Block timestamp to commit certificate | The leader sets the timestamp, and may be a second off |
| Poll to the next proposal, whichever it is | With a constant delay, an earlier poll's proposal arrives within one interval |
| Count the complaints | A liar can complain without ever announcing |
| Four stages, each ending in a message of the leader (chosen) | |

The stages are announcement to poll, poll to its proposal (the poll names the round), proposal to quorum certificate,
and quorum certificate to commit certificate. Liars can stretch each one only up to a known protocol wait, which is
part of its allowance. None of the rejected measures was built; each failed on paper.

A verdict needs two thirds of a stage's samples to be slow for 20Δ, counted from the first slow one. Fixed windows
would take up to twice as long, and 5 s must cover several liars that lead in a row.

The back-off counts view changes, not own blames. Counting own blames lets liars use a different pair of honest
validators each time, each of them still at the smallest slack.

What remains: a leader can hide about Δ in each stage, and 2Δ more in the third while enough validators echo.
