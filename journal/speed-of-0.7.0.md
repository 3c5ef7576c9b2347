# The speed of 0.7.0 on separate hosts

## Questions

One machine cannot answer these, since each of 64 validators needs several cores at 150,000 payments a second.

1. After the fixes for the collapse, where does the time go: healthy, with 31 down and with 31 lying? Which functions take a validator's cores?
2. After each group of changes, what have they gained, and what sets the pace then?
3. How does the final build compare with 0.6.0, run alternately on the same hosts?
