package client

import (
	"context"

	"quarry.example/quarry/region"
)

// Holder is a store's side of surveys, which ask every store what it holds and end in a [Plan]. Its methods are called
// one at a time, and again if they fail. What they change is on disk when they return, and a store that keeps claims has
// by then given the replicas a mark that covers it. That of a store with a folder should be a [RollKeeper] too.
type Holder interface {
	// Standing returns what the store has saved of surveys.
	Standing() Standing
	// Join saves Cluster, Survey and Paused, and returns all that the store holds, in any order. It is called again for
	// the same survey if the process or the leader is new.
	//
	// A store that is paused goes on serving. It takes no copy of keys that it did not list, and one that keeps claims neither
	// releases, deletes, splits nor merges any.
	Join(ctx context.Context, cluster, survey uint64) ([]Claim, error)
	// Resume clears Paused, since the survey has ended with no plan.
	Resume(ctx context.Context) error
	// Adopt carries out a plan and saves its name, all or none, and clears Paused. Every store adopts the cluster's last
	// plan, even one that joins later. From then on it takes no copy that was sent under an earlier one.
	// After a restore, a store without claims is given an empty plan of generation 0, which is what a new store has.
	Adopt(ctx context.Context, plan Plan) error
}

// Standing is what a store has saved of surveys. For a new one, all but KeepsClaims is zero.
type Standing struct {
	// KeepsClaims says that the store has the only copy of each region that it owns. Otherwise, as when its regions are
	// replicated, a plan leaves alone all keys of which any peer has a copy. A cluster's stores must all be of one kind.
	KeepsClaims bool
	// Survey is the last that the store joined, and Cluster the cluster that began it.
	Cluster, Survey uint64
	// Paused says that the store has yet to learn how that ended.
	Paused bool
	// Plan is the last that it adopted.
	Plan PlanName
	// Takers are the stores to which it has claims that are leaving, or with which a copy that has no leader was swapping peers.
	// Doubts says that it has a claim that is Doubted. From these `quarry status` tells when a survey is due.
	Takers []uint64
	Doubts bool
	// Spares says that it has a spare, so that it is not removed while that may be the last copy of some keys.
	Spares bool
	// Refused says that the map keeps refusing a region that the store serves, so that `quarry status` names the remedy. Leave
	// out a single refusal, and one of a region that has changed since: moves and splits cause those.
	Refused bool
}

// PlanName names a plan, and says which stores it asked.
type PlanName struct {
	// Generation is the number of the survey that ended in it.
	Cluster, Generation uint64
	// Roster has the stores' IDs in order. One that has been removed is left out, and so is one that registered later.
	Roster []uint64
}

// Claim is a store's record that it has some keys. A store that keeps no claims gives the range and epoch of each of its
// copies, whether it leads that or not.
type Claim struct {
	// Region has the ID, range, epoch and term. If the claim is leaving, they are as the taker is to have them.
	Region region.Region
	// Taker is the store to which the claim is leaving, or was when it became a spare, or 0.
	Taker uint64
	// Released is a timestamp that was taken when it last began to leave a store, or 0 if it never has since it was granted.
	// It travels with the claim, the pieces of a split inherit it, and a merge takes the later one.
	Released region.Timestamp
	// Spare says that this is a copy that nobody serves. It keeps the Generation that its folder had when it was last served.
	// So a claim that is leaving gives the Generation in which it began to.
	Spare      bool
	Generation uint64
	// Rejoined is, for a spare whose folder has come back under a new ID, the last mark that the folder had under its own.
	// It tells a folder from its older copies, whose claims may be the same.
	Rejoined region.Mark
	// Doubted says that a newer copy may exist, or may have, as when the map has refused a region of a store that has
	// adopted no plan. The plan makes it a spare.
	//
	// A store without claims sets it for a copy that has no leader, and gives that one's ID and Peers too. If the region went on without
	// the store and was then lost, the plan outranks the copy, which the store must delete. Peers that leave the store out say that
	// it has been removed, and will take no other copy of those keys during the survey.
	Doubted bool
	// Swapping has, for such a copy in the middle of a swap, those of its Peers that join or leave.
	Swapping []uint64
}

// Plan is one store's part of the outcome of a survey. It keeps or gives up each claim whole.
type Plan struct {
	PlanName
	// Outranked has the keys whose claims become spares. For a store that the plan did not ask, that is every key.
	// Any other claim that is leaving for a store off the roster was never taken. It is the giver's again, in a higher term.
	Outranked []region.Range
	// Grants are in key order, and are carried out after that. A store that gives no marks gets them only in the process that answered the survey.
	Grants []Grant
	// LostBefore is the timestamp before which the history of granted keys is missing. Reads of them from before it must be
	// storefeed.ErrExpired, on whichever store has them later too. It is 0 in a cluster's first claim.
	LostBefore region.Timestamp
}

// Grant gives a store keys that have no owner.
type Grant struct {
	// Region has a new ID, a version above the map's, and this store as its leader and only peer.
	Region region.Region
	// Spare is the ID of the store's spare whose data the region starts with, or 0 if it starts empty. That spare may
	// have more keys, and may be a claim that this plan outranks.
	Spare uint64
}
