// Package storekit connects a store that replicates its regions by itself, with Raft or the like. The store implements [Store],
// passes its users' requests to [Kit.Write] and [Kit.Get], and tells the kit what its logs do. The kit registers the store,
// reports its regions, serves feed servers, paces the steps of orders, answers surveys, and refuses an old copy of the folder.
//
// The store keeps these rules. A call that is seen to break one stops the kit, with an [ErrRule] that names it.
// Package storetest looks for the mistakes that the kit cannot see.
//
//  1. Sync. After each durable write of a vote, a log entry or a snapshot, call [Kit.Synced] before any other store hears of
//     it. Make none before [Store.Open]. If a write or Synced fails, send nothing more, and end the context that [New] was given.
//     The mark shows only that the kit's record is the newest. So before [Kit.Start], refuse a folder in which any other file that
//     it needs is missing or older: libraries make a missing log anew, or replay the logs that they find.
//     Change no file before Open, so that a folder which is refused can be mended.
//  2. Lead. Call [Kit.Lead] once the store has won an election and has applied all that earlier leaders committed, and again when
//     the region changes. Call [Kit.Resign] when it stops leading, and [Kit.Split] when it applies a split.
//  3. Apply. Every write comes from [Store.Propose]. Apply it only if it [Write.Fits], and call [Kit.Applied] in the order of the log.
//  4. Admit. Take a copy of keys that are new to the store only through [Kit.Admit], and call [Kit.Inherit] before Storage
//     shows a snapshot. The store may have had that region before, and has forgotten its votes. So the new copy heeds no earlier term
//     than the leader's who offers it, and neither votes nor campaigns until it has caught up: the start of the log may name it
//     as the only voter. No entry that conflicts with a snapshot may survive that, even through a crash.
//  5. Serve. A sound majority of a region's peers must be able to go on. So vote for a candidate that the copy's own list of peers
//     does not have yet, and send no heartbeat while [Kit.Stalled]. Bound a message by its bytes, and the wait for one by silence.
//     Have no more calls under way to a silent peer when there are more reads.
//
// A region keeps its first key for life: the left piece of a split has its ID, and so has the left one of a merge.
// A store whose regions are fixed needs none of Split, Replaced, Folder, Turn and ConfirmAll.
// A store that keeps one copy of each region uses package storenode instead.
package storekit

import (
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// Store is what the kit calls, from several goroutines at once. All but SaveRecord may call the kit, or wait for a goroutine
// that does, as for Synced. Only Admit waits for Copies, Create and Drop, so those must not wait for it. An error from SaveRecord, Open, Create, Drop or Discard stops the kit.
type Store interface {
	// Storage yields what has been applied, with its history. The kit knows which history is gone, so the store need not.
	storefeed.Storage
	// Discard may drop the history up to point, except each key's value as of then.
	Discard(point region.Timestamp) error

	// Record returns what was last saved under a name, or nil.
	Record(name string) ([]byte, error)
	// SaveRecord returns once a small value is on disk, in the folder that has the store's logs.
	SaveRecord(name string, value []byte) error

	// Open starts replicating the copies that the folder has. It is called once, which in a cluster that has been
	// restored can be long after Start has returned.
	//
	// restored says that the folder comes from the cluster before. A peer may then be on an old copy of its folder, so a majority
	// is not enough. First save, for each copy, that until it has had a leader again it may win an election only
	// if every voter would vote for it, but for those that are [Kit.Absent] or have no copy.
	Open(restored bool) error
	// Copies lists the store's copies, whoever leads them. It is called from Open on, and may be before any has a leader or has
	// replayed its log, so save their regions outside the logs. One that is still empty has the region that Admit was given.
	Copies() []Copy
	// CopyOn asks another store, over the network, for its copy of a key. That has ID 0 if it has none.
	CopyOn(ctx context.Context, store uint64, key []byte) (Copy, error)
	// Create makes an empty region, with this store as its only peer. That is how keys get their first owner.
	// Keep its ID, range and Version. Its ConfVer and Term may start anywhere.
	Create(r region.Region) error
	// Drop deletes a copy and its data, since the region has gone on without the store. theirs is the copy on another store that
	// shows so. Its ID is 0 if a survey has shown it instead. The kit has just compared it with Copies.
	Drop(id uint64, theirs Copy) error

	// Propose adds a write to its region's log, behind those proposed before, and should not wait for it to commit. The
	// store then calls Applied or Failed.
	Propose(w Write)
	// Confirm returns nil once a majority of a region's voters have answered a question that was sent after the call began, and
	// none of those has gone past term. The kit must by then have been told of any split that has been committed. A lease will not
	// do, and nor will a call that counts learners or earlier heartbeats, as hashicorp/raft's VerifyLeader does.
	// It is called for each read, and for each region every 100 ms. now was taken just before.
	Confirm(ctx context.Context, id, term uint64, now region.Timestamp) error
	// Obey proposes a step. It returns client.ErrOutdated unless the store leads step.Region at that epoch and term, and the
	// entry must take effect only at that epoch.
	// After ErrNotYet it is called again. That and any other error promise that this call will never take effect.
	// So if a step may have been proposed, see it through or raise the region's ConfVer or term, and return nil.
	Obey(ctx context.Context, step Step) error
}

// Copy is a store's copy of a region, as of the last entry that it has applied.
type Copy struct {
	// Region has the ID, range, epoch, voters and learners. Its Leader is 0 unless the store leads or hears a leader.
	region.Region
	// Swapping has, during joint consensus, the voters that are in only one of the two configurations.
	Swapping []uint64
	// Own is for the store to pass whatever it likes from CopyOn to Drop.
	Own any `json:"-"`
}

// Config sets up a Kit. ID and Endpoints are required.
type Config struct {
	ID uint64
	// Endpoints are addresses of replicas, and TLS has the store's credentials, or is nil for plain TCP.
	Endpoints []string
	TLS       *tls.Config
	// Listen is the address for feed servers. Address is the one that they are given, if that is another.
	Listen, Address string
	// Insecure allows plain TCP beyond loopback, where anyone who can connect can read every change.
	Insecure bool
	// Labels are for placement rules, and for telling other stores how to reach this one. They are read by Start.
	Labels map[string]string
	// First asks for every key, if the cluster is new. Set it on one store, or on all.
	First bool

	// FixedRegions declines orders to split or merge. Borders, which are in key order, are where the first region is cut before it is created.
	FixedRegions bool
	Borders      [][]byte
	// SwapsPeers says that a Promote can drop another voter in the same step, as by joint consensus.
	SwapsPeers bool
	// Capacity is as for client.StoreConfig.
	Capacity func() (total, available uint64, err error)
	// Measure returns the size of some keys, and a key near the middle of their bytes, or nil if there is just one.
	// Without it the kit reads every region that has changed, in up to a tenth of its time.
	Measure func(keys region.Range) (bytes, count uint64, middle []byte, err error)

	// ConfirmAll takes the place of Confirm for ticks, in a store with too many regions to ask each. Every 100 ms it is given a
	// new timestamp. It returns one, no later, before which no other leader can have been elected in any region that the
	// store has told Lead of and not resigned. So resign a region that loses its majority.
	ConfirmAll func(now region.Timestamp) region.Timestamp
	// Turn is for a store whose state belongs to one goroutine. It calls work there, and returns its error. The kit calls Copies,
	// Create and Drop, and saves its FolderRecord, only within Turn, Synced, Admit and Inherit, so call those three there too.
	Turn func(work func() error) error

	// HeartbeatEvery is 10 s, and DiscardEvery a minute, unless set.
	HeartbeatEvery, DiscardEvery time.Duration
	// Logger is the default one unless set.
	Logger *slog.Logger
}

// StepKind says what a Step does.
type StepKind uint8

// The kinds of step. Before each, the kit has waited for the peers that it needs to catch up.
const (
	// AddLearner gives Store a copy that does not vote, and raises ConfVer. Offer it with a Manifest, until its Admit agrees.
	AddLearner StepKind = iota + 1
	// Promote lets Store vote, and raises ConfVer. With Config.SwapsPeers, it also drops Leaving, unless that is 0.
	Promote
	// Remove drops Leaving, which is a voter or a learner and not the leader, and raises ConfVer.
	Remove
	// Transfer makes Store the leader, which raises the term.
	Transfer
	// Split cuts the region into Pieces.
	Split
	// Merge takes in Right, which is a guard too, at a version above both. Resign Right before its log lets that happen.
	Merge
)

// Step is one change to a region that the store leads.
type Step struct {
	Kind StepKind
	// Region is as the store last gave it to Lead.
	Region region.Region
	// Store is to get a copy, a vote or the lead, and Leaving is to be dropped. Either may be 0.
	Store, Leaving uint64
	// Pieces are a split's, in key order, and Right is the neighbour in a merge.
	Pieces []region.Region
	Right  region.Region
}
