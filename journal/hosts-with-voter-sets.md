# Voter sets, the certified window and the new transport on 64 hosts

## Questions

One machine cannot answer these, since a validator at 150,000 payments a second needs over two cores, and the slow hosts that set the tail exist only there.

1. With 31 down, how much of the wait do voter sets remove when the slowest survivor is needed anyway, and does availability at f + 1 add a gain?
2. Is the healthy network no slower, and what do the batch verifier and the transport save in cores, packets and wake-ups?
3. Do 31 validators that report lag still throttle the ledger?
4. At 0.5% packet loss, how many validators are untimely in a second?
5. What sets the tail beside 31 liars, and after 31 hang?
