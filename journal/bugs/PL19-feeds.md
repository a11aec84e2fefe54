# Feeds skipped the true leader's writes when two stores owned the same keys

This is the feed servers' side of PL19, and of what PL16 and PL20 lead to. [An heir](../capture/heirs.md) has since been excused from the rule that is described here.

## Who found it

A model acting as a tester of placement.

## How it showed

After a restore, a store that had been given up owned its old keys again. In 4 runs of 8 a feed resolved past 3 to 176 of 200 writes to the
true leader, without delivering them and without an error.

## Cause

The frontier gave keys to whichever store had ticked last. That is safe only if a store that has lost keys cannot tick.

## The fix, and its cost

An offer of keys that a connected store has is a claim (`frontier/claims.go`). The keys stop before that store's next tick. While two
connected stores claim them, they advance only as far as the answer to a scan, and only if the map, asked after that answer, names its store.
A store that was overruled needs the map's word even when it is alone, or the leader's restart would hand it the keys. A capture's first
offer is not known to be alone, so the map must not contradict it. [TL1 and TL2](TL1-TL2.md) were holes in this.

Disputed keys cost scans and lookups at every tick. A takeover from a frozen store waits for the heir's report, a move that is heard
out of order costs a lookup, and so does each range when a capture starts. With 500,000 regions on 100 stores, a new server caught up in
0.99, 0.90 and 1.07 s, against 0.47, 0.50 and 0.55 before. The stores and one replica shared its process and four cores of a busy machine.

A wrong store that is heard alone is still followed. Only the store can prevent that, unless every move is to wait for the map.

## Tests

`internal/feed/simulation/dispute_test.go`, with stores on `storefeed` alone, and `TestFeedsFollowTheMapWhereTwoStoresOfferTheSameKeys` on sockets.
The map in `TestAnyInterleaving` is now often wrong.

## What failed

- Asking once and then following the winner live was dropped on paper: if the map then changes, the old winner's ticks pass the new one's writes.
- Claims could not come from the keys that a stream wants, which include some that its store never had, and so never leaves.
- A partial answer that was refused was asked for again at once, without end. The model showed it in many seeds.
- Disputed keys are wanted again at every tick, and each scan began with them. In one seed of 5,000 the store's later keys were never reached.
