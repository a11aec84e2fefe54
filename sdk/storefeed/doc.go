// Package storefeed is the part of a change feed that runs inside a storage node. It tracks the
// node's open writes, works out how far each range is resolved, and serves feed servers its live
// events and its history, so that they can join the two with no gap.
//
// It deals in keys, not regions. An open write holds back its own key only, and a split or merge
// inside one store needs no call at all. It keeps nothing on disk and no history: the node's
// [Storage] does, and history travels with a region's data.
//
// The node's obligations:
//
//  1. Call [Store.Begin] for every key of a write, on whichever stores own them, before asking the
//     metadata service for its commit timestamp. Then call [Store.Stamp].
//  2. Make a change durable and visible to Storage, then call [Store.Commit]. Do both in
//     timestamp order for any one key. Call [Store.Abort] only for a write that can never commit, and
//     that Storage no longer shows.
//  3. Every [TickInterval], first take a timestamp, second confirm that the store still owns all
//     its ranges, releasing those it does not, and third call [Store.Tick]. A takeover must fence
//     the old owner, so that its next confirmation fails. The latest tick also speaks for a range
//     adopted after it, so no tick may come between confirming a range and [Store.Adopt].
//  4. To move a range, call [Store.Release], send the [Handover] with the range's data and
//     history, and call Adopt on the new owner once its Storage has them. The old owner keeps the
//     history until Release has returned. Writes that were open are stamped again, and finished, on the
//     new owner.
//  5. After a restart or a takeover, Adopt each range with a Handover of the node's own making.
//     It must list every write that may still commit with a timestamp taken before. Then report
//     the range to the map, and again whenever [Store.Unmapped] names it.
//  6. Keep every change after the cluster's retention point, and each key's value as of that point.
//  7. Register the store before the first Tick, and take timestamps through the client that did. If
//     that says ErrFenced, another process has the store's ID: Release every key, so that no open
//     write can be stamped. Answer a read only after taking one.
//  8. Know from the stores' own records who owns a region: the map only routes. Delete a region that
//     has been handed over only once its next owner has saved it.
//  9. Never serve from an old copy of the store's data. A replicated store catches up with its peers
//     first. One that keeps a single copy gives the replicas its marks, as package storenode does.
//  10. Answer a read with the last committed value, though Storage may show an open write's.
//
// All methods of a Store are safe for concurrent use, never wait for the network, the disk or
// Storage, and copy what they keep. They may be called under the node's own locks.
package storefeed
