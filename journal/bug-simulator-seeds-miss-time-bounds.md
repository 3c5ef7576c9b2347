# Two simulator seeds miss a time bound

**Found by** a campaign of 100,000 seeds. **Open; the causes are not established.** Neither seed forks or loses a payment. `crates/simulator/tests/known_issues.rs` keeps both as expected failures.

| Seed | Failure | What its trace shows |
|---|---|---|
| 610026642 | A timely validator blames the timely leader of view 46 for a complaint | Of five validators, two are Byzantine and silent. The leader proposes round 0 at 5.76 s, but honest validator 3 never echoes it, so nothing is certified. Why it does not is the open question |
| 610035222 | A batch misses its commit bound of 1.36 s | The Byzantine leader of view 23 is silent. The honest validators activate that view only at 6.21 s, when the third status is sent, and the view has not ended 1.3 s later |

Another 7,000 seeds passed with the fixes of 0.5.0 to consensus and the lanes: 3,000 from 700000000, and 4,000 from 700010000.
