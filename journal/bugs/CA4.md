# CA4: a subscriber that needed history stalled a later one to the same imported range

**Found by** a model acting as a tester.

**How it showed.** A store's `History` stalled. At a server that imported a range, one subscriber started before the holder's log began. A second, from now, got nothing.

**Cause.** Subscribers to one range share an import, which starts where the first does. The holder read history for it, and sent nothing live until that was done.

**Fix.** An import asks for the log only. Where that does not reach back far enough, the holder says where it begins (`OpSkip`) and goes on from there. The import then has that timestamp as
its [gate](../capture/parallel-frontier.md#imports-beside-a-held-one), so just those of its own subscribers that are further back read the stores' history, as they would at the holder.
A server of v0.4.0 ignores the request's field, and reads history for the import as before.

**Cost.** Such history is read by each importing server for the subscriber's whole range, where the holder read it for its own shard. That matters to a wide subscriber that has been
held for long, when the import that holds it connects to another server.

**Tests.** `TestASubscriberThatNeedsHistoryHoldsUpNoLaterOneToItsImport`, and the model of [KB14](KB14.md).

**Dropped on paper.**
- An import of its own for each later subscriber. One that an open write holds looks the same as one in history, so they would pile up.
- Refusing the import with the log's base. A full log drops a block on every beat, so the next try could be refused again without end.
- Raising the log's base for the keys. That would send subscribers of other imports to history too.
