package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/ops/probe"
)

const (
	// maxStoreSilence is three of the usual heartbeat periods.
	maxStoreSilence = 30 * time.Second
	// maxMapSilence is how long all stores together may be silent, in a map of at least busyMapRegions.
	// A smaller map may have no heartbeat due in that time.
	maxMapSilence  = 3 * time.Second
	busyMapRegions = 100
	// maxFeedLag is about ten times a working feed's lag.
	maxFeedLag = 3 * time.Second
	// maxClockError is half of what a restore allows for.
	maxClockError = 5 * time.Second
)

// Part is where the cause of a problem lies.
type Part string

// The parts.
const (
	Replicas      Part = "replicas"
	Map           Part = "map"
	Stores        Part = "stores"
	Regions       Part = "regions"
	FeedServers   Part = "feed_servers"
	Subscriptions Part = "subscriptions"
)

// Parts lists every part.
var Parts = []Part{Replicas, Map, Stores, Regions, FeedServers, Subscriptions}

// Problem is one thing that is wrong.
type Problem struct {
	Part Part `json:"part"`
	// Text is a sentence or two.
	Text string `json:"text"`
}

func (p Part) problem(format string, args ...any) Problem {
	return Problem{Part: p, Text: fmt.Sprintf(format, args...)}
}

// Problems lists all that keeps the cluster from being called healthy. What could not be checked is
// a problem too. It is never nil.
func (seen Observation) Problems() []Problem {
	problems := append([]Problem{}, replicaProblems(seen.Replicas)...)
	leader, led := seen.Replicas.Leader()
	if seen.Replicas.Newest() == nil {
		return append([]Problem{Replicas.problem("No replica answers, so whether one leads is unknown.")}, problems...)
	}
	if !led {
		return slices.Concat([]Problem{Replicas.problem("No replica leads, so nothing can be saved or read.")}, problems, majorityProblems(seen.Replicas))
	}
	if seen.Closure != nil {
		return slices.Concat(problems, []Problem{seen.closureProblem()}, surveyProblems(seen.Survey))
	}
	problems = append(problems, surveyProblems(seen.Survey)...)
	if leader.Status.GetGaps() > 0 && leader.Status.GetRegions()+leader.Status.GetStores() > 0 {
		problems = append(problems, Map.problem("The map has a gap: some keys are in no region. `quarry scan --gaps` lists them, and if no store reports them, `quarry survey` finds out whether they are lost."))
	}
	if refused := seen.Survey.Refused; len(refused) > 0 {
		problems = append(problems, Map.problem("The map keeps refusing regions that these stores own, so routers cannot find their keys: %s. Their logs give the keys and the cause. "+
			"If that is a release which is too old, only upgrade that store. Otherwise mend or stop any store that has sent a wrong report, and run `quarry reset-range --all`, or give it only those keys.", StoreList(refused)))
	}
	if len(seen.RemovedLeaders) > 0 && seen.Survey.Due == "" {
		problems = append(problems, Map.problem("Store %d has been removed, and no store serves the regions that it led. "+
			"Another peer must take over, or else `quarry survey` lists the keys that are lost.", seen.RemovedLeaders[0]))
	}
	if seen.StoresErr != nil {
		problems = append(problems, Stores.problem("The stores' state is unknown: %v.", seen.StoresErr))
	} else if seen.PlacementErr != nil {
		problems = append(problems, Regions.problem("Whether regions are at risk is unknown: %v.", seen.PlacementErr))
	}
	if seen.FeedsErr != nil {
		problems = append(problems, FeedServers.problem("The feed servers' state is unknown: %v.", seen.FeedsErr))
	} else if seen.HoldsErr != nil {
		problems = append(problems, Subscriptions.problem("Whether a subscription is far behind is unknown: %v.", seen.HoldsErr))
	}
	ofStores := storeProblems(seen.Stores, leader.Status.GetRegions())
	return slices.Concat(problems, ofStores, firstElectionProblems(seen.Stores), seen.placementProblems(), seen.feedProblems(len(ofStores) > 0), seen.Holds.problems())
}

// majorityProblems names the way back when too few voters answer. One that is restarting has advice of its own.
func majorityProblems(replicas probe.Replicas) []Problem {
	var voters, answering int
	for _, r := range replicas {
		if r.ID != 0 && !r.Learner {
			voters++
			if r.Status != nil {
				answering++
			}
		}
	}
	if voters == 0 || 2*answering > voters {
		return nil
	}
	return []Problem{Replicas.problem("Only %d of %d voters answer, which is no majority. Start the others. If they are gone for good, stop every replica, "+
		"and found a new cluster with `quarry recover ITS_DATA_FOLDER --data EMPTY_FOLDER` on the one that has applied the most.", answering, voters)}
}

func replicaProblems(replicas probe.Replicas) (problems []Problem) {
	leader, led := replicas.Leader()
	for _, r := range replicas {
		switch {
		case led && r.ID == 0: // It was only among the endpoints.
		case r.FoundAt != "" && !r.Status.GetServing() && slices.Contains(leader.Status.GetUnreachable(), r.ID):
			problems = append(problems, Replicas.problem("Member %d answers at %s, but the others look for it at %s. If it has moved, run `quarry member move %[1]d %[2]s`.",
				r.ID, r.FoundAt, r.Address))
		case r.FoundAt != "" && !led && slices.ContainsFunc(replicas, func(other probe.Replica) bool { return slices.Contains(other.Status.GetUnreachable(), r.ID) }):
			problems = append(problems, Replicas.problem("Member %d answers at %s, but the others look for it at %s. If it has moved, start them once with `--peer-via %[1]d=%[2]s`, and run `quarry member move %[1]d %[2]s`.",
				r.ID, r.FoundAt, r.Address))
		case !r.Status.GetServing() && r.Trouble() != "":
			problems = append(problems, Replicas.problem("Replica %s is %s: %s.", r.Address, r.State(), r.Trouble()))
		case !r.Status.GetServing():
			problems = append(problems, Replicas.problem("Replica %s is %s.", r.Address, r.State()))
		case !r.Status.GetIndexReady():
			problems = append(problems, Replicas.problem("Replica %s is building its size index.", r.Address))
		case clockError(r) > maxClockError:
			problems = append(problems, Replicas.problem("The clock of replica %s is off by %v from the time that the voters agree on. Set it before another goes wrong.",
				r.Address, clockError(r).Round(time.Second)))
		case r.Status.GetStuck():
			problems = append(problems, Replicas.problem("Replica %s is slow to answer reads.", r.Address))
		case r.Trouble() != "" && len(r.Status.GetUnreachable()) == 0,
			slices.ContainsFunc(r.Status.GetUnreachable(), func(id uint64) bool { voter, _ := replicas.Member(id); return voter.Status.GetServing() }):
			// A voter that does not serve has a line of its own.
			problems = append(problems, Replicas.problem("Replica %s serves, but %s.", r.Address, r.Trouble()))
		case r.Status.GetSlowness() != nil && !r.Status.GetSlowness().GetDistant():
			problems = append(problems, Replicas.problem("Replica %s is slow: %s. Look for a lack of cores, a full link or lost packets.", r.Address, Waits(r.Status.GetSlowness())))
		}
	}
	return problems
}

// Waits compares a slow replica with the quickest.
func Waits(s *quarryv1.Slowness) string {
	return fmt.Sprintf("it takes %.1f ms to reach a majority, and another voter %.1f ms", float64(s.GetWaitMicros())/1000, float64(s.GetQuickestMicros())/1000)
}

func clockError(r probe.Replica) time.Duration {
	return (time.Duration(r.Status.GetClockErrorMillis()) * time.Millisecond).Abs()
}

// Overdue returns those of all the stores that should have been heard from by now. One that takes orders is told
// when to report, even with no region, so it is missed long before it is down. The others choose their own period.
func Overdue(stores []Store) []Store {
	twoReports := wire.TwoStoreReports(len(stores))
	return slices.DeleteFunc(slices.Clone(stores), func(s Store) bool {
		overdue := s.Leads && s.Silence > maxStoreSilence || s.TakesOrders && s.Silent > twoReports
		return !overdue
	})
}

func shortestSilence(stores []Store) time.Duration {
	return slices.MinFunc(stores, func(a, b Store) int { return cmp.Compare(a.Silence, b.Silence) }).Silence
}

func storeProblems(stores []Store, regions uint64) []Problem {
	leading := slices.DeleteFunc(slices.Clone(stores), func(s Store) bool { return !s.Leads })
	if len(leading) > 0 {
		shortest := shortestSilence(leading)
		if shortest > maxStoreSilence || shortest > maxMapSilence && regions >= busyMapRegions {
			return []Problem{Stores.problem("No store has reported for %v.", shortest.Truncate(time.Second))}
		}
	}
	silent := Overdue(stores)
	if len(silent) == 0 {
		return nil
	}
	return []Problem{Stores.problem("Silent for %v or more: %d of %d stores, starting with store %d. `quarry stores --silent %[1]v` lists them.",
		shortestSilence(silent).Truncate(time.Second), len(silent), len(stores), silent[0].ID)}
}

func (seen Observation) feedProblems(storesAreSilent bool) (problems []Problem) {
	var heldBy uint64
	var longestHeld time.Duration
	for _, feed := range seen.Feeds {
		lag, known := feed.Behind()
		switch store := seen.silentHolder(feed); {
		case feed.Err != nil:
			problems = append(problems, FeedServers.problem("Feed server %s is unreachable.", feed.Address))
		case isHeldBy(feed, feedwire.CauseNoMemory) && (!known || lag > maxFeedLag):
			problems = append(problems, FeedServers.problem("Feed server %s has no memory for its regions, so feeds stand still. Raise its --memory, or add servers.", feed.Address))
		case isHeldBy(feed, feedwire.CauseNoMap):
			problems = append(problems, FeedServers.problem("Feed server %s is behind the map, so its feeds stand still. Check its way to the replicas.", feed.Address))
		case store != 0 && (!known || lag > maxFeedLag):
			if heldBy == 0 || lag > longestHeld {
				heldBy, longestHeld = store, lag
			}
		case storesAreSilent && slices.ContainsFunc(feed.Lag.GetHolders(), func(h *quarryv1.Holder) bool { return h.GetStore() == 0 }):
			// No store answers for the keys, which has been said.
		case feed.Lag.GetStatus().GetGivingWay():
			problems = append(problems, FeedServers.problem("Feed server %s is stuck or cut off, and gives way to the others.", feed.Address))
		case !known && len(seen.Stores) == 0:
			// There is no store to hear from.
		case !known:
			problems = append(problems, FeedServers.problem("Feed server %s has not yet heard from every store.", feed.Address))
		case lag > maxFeedLag:
			problems = append(problems, FeedServers.problem("The feed on %s is %v behind. `quarry lag` says what holds it.", feed.Address, lag.Truncate(time.Second)))
		case slices.ContainsFunc(feed.Lag.GetSubscribers(), func(s *quarryv1.Subscriber) bool { return s.GetState() == feedwire.StateUnanswered }):
			problems = append(problems, FeedServers.problem("A subscriber of %s stands still, since a store does not answer reads. `quarry lag` shows its keys.", feed.Address))
		}
	}
	if heldBy != 0 {
		behind := "behind"
		if longestHeld > 0 {
			behind = fmt.Sprintf("%v behind", longestHeld.Truncate(time.Second))
		}
		problems = append(problems, Stores.problem("Store %d is silent, so feeds on its keys are %s.", heldBy, behind))
	}
	for _, server := range seen.Missing {
		problems = append(problems, FeedServers.problem("Feed server %s has been missing since %s. Start it again, or run `quarry dismiss %[1]s`.",
			server.GetAddress(), time.UnixMilli(server.GetHeardMillis()).UTC().Format(time.RFC3339)))
	}
	return problems
}

func isHeldBy(feed probe.Feed, cause string) bool {
	return slices.ContainsFunc(feed.Lag.GetHolders(), func(h *quarryv1.Holder) bool { return h.GetCause() == cause })
}

// silentHolder returns the store that holds a feed server back, if the replicas do not hear from it either.
func (seen Observation) silentHolder(feed probe.Feed) uint64 {
	for _, holder := range feed.Lag.GetHolders() {
		if slices.ContainsFunc(seen.Stores, func(s Store) bool { return s.ID == holder.GetStore() && s.Silence > maxFeedLag/2 }) {
			return holder.GetStore()
		}
	}
	return 0
}
