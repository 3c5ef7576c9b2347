# Defects that random resendings still show

**Open.** **Found by** models that wrote none of the code. Their fuzzers resend transfers with their ids moved between fields, on real processes. Only the first is [isolated](bug-repeated-row-instrid-released.md), and none has a test.

| Symptom at 7d4cba3 | Frequency |
|---|---|
| A row is withheld for an equal, rejected row of its file. A later row with one of their ids is `ACSC` or `RJCT` | 6 of 1,500 groups of versions; 1 of 400 with two payers and retention |
| With retention, `vatrena pay` settles under the UETR of a row that was withheld three days earlier | 1 of 150 groups |
| Concurrent versions with swapped ids withhold each other, so none is paid | 34 groups in 1,480 runs, against 21 before 7d4cba3. Another comparison gave 5 against 6 of 300 groups |
