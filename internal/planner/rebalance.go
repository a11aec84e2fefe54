package planner

import (
	"context"
	"maps"
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
)

// Options says what a plan is for.
type Options struct {
	Range region.Range
	// Drain lists stores that are to hold nothing in the range. If there are any, nothing else is planned.
	Drain []uint64
	// Only is Cordon if nothing else is to be planned, Scatter if nothing less urgent is, and otherwise 0.
	Only Purpose
	// SaveDefault has Peers and Spread saved as the cluster's default rule before the plan is made. Otherwise the plan only assumes that.
	SaveDefault bool
	// Peers is how many a region should have where no other rule says. If neither it nor the default rule has a number, that
	// rule gets the one that the map makes evident. Failing that, a region is to have as many as most, up to three, and none loses one.
	Peers int
	// Spread is the labels over whose values each region's peers are spread, the widest first. Each must be some
	// store's. If it is nil, that is "zone" if any store has one.
	Spread []string

	// Given, if it is set, has each plan take the rest of the options from it, or else from the cluster's settings.
	Given *placement.Settings
	// Tolerance is how far a store may stay from the mean, as a share of it.
	Tolerance float64
	// LostAfter is how long a store may be down, or a peer lagging, before it is replaced. If more than the share MaxLost
	// of the stores is down, none is taken for lost, unless it is the only one.
	LostAfter time.Duration
	MaxLost   float64
	// SplitAbove is the size past which a region is split, and MergeBelow that under which two are merged. 0 is never.
	SplitAbove, MergeBelow uint64
	// HotAbove is how many requests a second a store must serve before load is moved off it. 0 is never.
	HotAbove uint64
	// MaxMoves ends the plan.
	MaxMoves int
	Limits
}

func (o *Options) takeSettings(saved placement.Settings) {
	if o.Given != nil {
		s := o.Given.Or(saved).OrDefaults()
		o.Tolerance, o.LostAfter, o.MaxLost, o.MaxMoves = *s.Tolerance/100, *s.Silence, *s.MaxLost/100, int(*s.MaxMoves)
		o.HotAbove = *s.HotAbove
		o.SplitAbove, o.MergeBelow, o.Limits = *s.SplitAbove, *s.MergeBelow, Limits{StoreBytes: *s.StoreLimit, PerSecond: *s.Rate}
	}
}

// Purpose is what a move is for. The most urgent comes first.
type Purpose uint8

// The purposes.
const (
	Repair Purpose = iota + 1
	Cordon
	Slow
	Drain
	Rule
	Spread
	Scatter
	Cool
	EvenBytes
	EvenLeaders
	Split
	Merge
)

func (p Purpose) String() string {
	return [...]string{"", "repair", "cordon", "slow store", "drain", "rule", "spread", "scatter", "cool", "even bytes", "even leaders", "split", "merge"}[p]
}

// Obstacle is why a region is not being moved, or not as far as it should be.
type Obstacle uint8

// The obstacles.
const (
	noObstacle Obstacle = iota
	hasOrder
	orderWaits
	leaderTakesNoOrders
	leaderDown
	peerDown
	repairsHeld
	unreported
	peerLagging
	crowded
	noTaker
	ruleUnmet
	morePeers
	unmeasured
	ruleWaits
	oneCopy
	keysUnknown
	noTenantFound
	planFull
	obstacles
)

func (o Obstacle) String() string {
	return [...]string{
		noObstacle:          "nothing is wrong with it, and no store needs it moved",
		hasOrder:            "an order for it is pending",
		orderWaits:          "an order for it waits for a store that is down: start that, or remove it",
		leaderTakesNoOrders: "its leader takes no orders",
		leaderDown:          "its leader is down or removed: another peer must take over, or else run \"quarry survey\"",
		peerDown:            "one of its stores is silent, and not yet for long enough to be replaced",
		repairsHeld:         "so many stores are down that repairs are held back: remove those that are gone for good",
		unreported:          "no store that is left has reported the keys: start every store that can be started, and run \"quarry survey\"",
		peerLagging:         "one of its peers is lagging: a running planner replaces one that has not caught up after --silence",
		crowded:             "only a store that is silent, cordoned or full could keep its peers apart: start it, add one beside it, or leave that label out of --spread",
		noTaker:             "it needs another store, and none is up, takes orders and has room, unless it is cordoned or draining",
		ruleUnmet:           "its rule cannot be met: too few stores with the labels that it asks for are up, take orders and have room, apart from any that are cordoned or draining",
		morePeers:           "it has more peers than most, and none is dropped unless --peers or a rule gives their number",
		unmeasured:          "its size is not known: no heartbeat has given one since it was made, split or merged",
		ruleWaits:           "it breaks its rule, and any store that could meet that is silent, cordoned, slow or draining, or takes no orders",
		oneCopy:             "its rule asks for several peers, and the stores keep one copy of each region: save the rule without --peers",
		keysUnknown:         "it may hold several tenants' keys, and its leader cannot find those: upgrade that store, and give it StoreConfig.Keys",
		noTenantFound:       "it has keys among tenants, and its leader found no tenant to split at, so their bytes count for none",
		planFull:            "the plan has its most moves",
	}[o]
}

// Move is what is to become of one region.
type Move struct {
	Purpose Purpose
	// Other is the neighbour in a merge.
	Region, Other uint64
	Bytes         uint64
	// Peers and Leader are those that it is to have.
	Peers  []uint64
	Leader uint64
	// From and To are a store that it leaves and one that it goes to, or else its old and new leaders.
	From, To uint64

	// room is what it takes on each store that it joins.
	room uint64
	// epoch is the one that the plan saw. Its leader then, sender, copies it to the joining stores.
	epoch   region.Epoch
	sender  uint64
	joining []uint64
	// handOver, if set, first takes the lead from a draining store, which then need not wait for the copy, nor make it.
	handOver *Move
	// handedOverAmong has the peers of a handOver that has been ordered.
	handedOverAmong []uint64
	// interim says that this is another move's handOver, and counts for nothing.
	interim bool
	// shed are the learners that are to go.
	shed []uint64
	// otherEpoch is that of the neighbour in a merge. The two must be smaller than below together.
	otherEpoch region.Epoch
	below      uint64
	// keys are where it is to be split, if that is not in the middle.
	keys [][]byte
	// tenants, if set, says that its leader is to choose them.
	tenants placement.Tenants
	// silent are the peers that did not answer then.
	silent []uint64
}

// Store is how many of the range's bytes one store holds and leads, before and after the plan.
type Store struct {
	client.Store
	Held, HeldAfter, Led, LedAfter uint64
}

// Blocked counts the regions that one obstacle holds up.
type Blocked struct {
	Obstacle Obstacle
	Regions  uint64
	// Example is one of them.
	Example uint64
}

// Plan is a list of moves, the most urgent first, and what they lead to.
type Plan struct {
	Bytes, Regions uint64
	// Peers is how many each region is to have where no rule says, and Rules how many of those are saved.
	Rules   int
	Peers   int
	Stores  []Store
	Moves   []Move
	Blocked []Blocked
	// DrainBlocked counts those of them that stay on a store which is to be emptied.
	DrainBlocked []Blocked
	// Stuck lists the pending orders that need a store which is down, or would cost a region a live copy or its live majority. They should be cancelled.
	Stuck []uint64
	// Cut says that the plan ended at MaxMoves.
	Cut bool
	// Filling says that stores are still reporting keys which the map lacks, so nothing is evened out, split or merged.
	Filling bool
	// Limits are those of its options.
	Limits Limits

	basis  client.PlanBasis
	layout *layout
	// defaultInForce says that the cluster has saved what the options say of peers and their spread.
	defaultInForce bool
	// laggards has, for each peer or learner that is lagging, the time of the first plan in a row that found it so.
	laggards map[laggard]lag
	// gapsChanged is when a plan last found another number of gaps than the one before it.
	gapsChanged time.Time
	// outlasting has the move of each order of an earlier plan that is still pending.
	outlasting map[uint64]Move
}

// Make reads the cluster and returns a plan. It moves nothing.
func Make(ctx context.Context, c *client.Client, options Options) (*Plan, error) {
	return makeAfter(ctx, c, options, nil)
}

// makeAfter is Make with what followed the plan before, or nil.
func makeAfter(ctx context.Context, c *client.Client, options Options, last *applier) (*Plan, error) {
	l, inForce, err := readWithDefault(ctx, c, &options)
	if err == nil && last != nil {
		err = last.settle(ctx, l.orders)
	}
	if err != nil {
		return nil, err
	}
	plan, err := l.planAfter(options, last, time.Now())
	if err == nil {
		plan.defaultInForce = inForce
	}
	return plan, err
}

// fillingTime is how long the number of gaps must stay the same for the map to count as complete. A store that has not
// reported in that time is down.
const fillingTime = 30 * time.Second

func (l *layout) planAfter(options Options, last *applier, now time.Time) (*Plan, error) {
	var changed time.Time
	var laggards map[laggard]lag
	var failed map[uint64][]uint64
	var outlasting map[uint64]Move
	if last != nil {
		laggards, failed, outlasting = last.plan.laggards, last.plan.layout.failed, last.outlasting
		l.refused = last.refused
		l.heat.inherit(last)
		if changed = last.plan.gapsChanged; l.gaps != last.plan.layout.gaps {
			changed = now
		}
		if last.plan.Fits(l.stores) && last.plan.basis.Revision == l.saved.Revision {
			// A change of the stores or the rules may be the cure for what was declined.
			l.unordered, l.pauses = last.queue, last.pauses
			l.pauses.forgetOld()
		}
	}
	l.filling = l.gaps > 0 && (now.Sub(changed) < fillingTime || l.saved.LatelyReset)
	l.heat.touch(nil, l.orders)
	options.takeSettings(l.saved.Settings)
	since := l.noteLagging(laggards, now, &options)
	maps.Copy(since, l.noteLearners(laggards, failed, now, options.LostAfter))
	plan, err := l.plan(options)
	if err == nil {
		plan.gapsChanged, plan.laggards, plan.outlasting = changed, since, outlasting
	}
	return plan, err
}

// Why returns a region's move, or what keeps it where it is. found is false if the plan's range does not have it.
func (p *Plan) Why(id uint64) (move *Move, obstacle Obstacle, found bool) {
	for i := range p.Moves {
		if p.Moves[i].Region == id || p.Moves[i].Other == id {
			return &p.Moves[i], noObstacle, true
		}
	}
	for i := range p.layout.regions {
		if r := &p.layout.regions[i]; r.id == id && r.obstacle == noObstacle && p.Cut {
			return nil, planFull, true
		} else if r.id == id {
			return nil, r.obstacle, true
		}
	}
	return nil, noObstacle, false
}

// CopiedBytes returns how much the plan copies between stores.
func (p *Plan) CopiedBytes() (bytes uint64) {
	for i := range p.Moves {
		bytes += p.Moves[i].Bytes * uint64(len(p.Moves[i].joining))
	}
	return bytes
}

// HoldsUpDrain begins the reason, in a running planner's summary, for which a drain cannot end without an operator.
const HoldsUpDrain = "it cannot leave a draining store, since "

func (p *Plan) summary(number uint64) *client.MoveSummary {
	s := &client.MoveSummary{Number: number}
	for i := range p.Moves {
		if m := &p.Moves[i]; i == 0 || m.Purpose != p.Moves[i-1].Purpose {
			s.Moves = append(s.Moves, client.RegionCount{Why: m.Purpose.String(), Example: m.Region})
		}
		s.Moves[len(s.Moves)-1].Regions++
	}
	for _, b := range p.Blocked {
		s.HeldUp = append(s.HeldUp, client.RegionCount{Why: b.Obstacle.String(), Regions: b.Regions, Example: b.Example})
	}
	// The other obstacles pass by themselves, or come of a store that is down.
	if at := slices.IndexFunc(p.DrainBlocked, func(b Blocked) bool { return b.Obstacle >= crowded && b.Obstacle <= morePeers }); at >= 0 {
		b := p.DrainBlocked[at]
		s.HeldUp = append(s.HeldUp, client.RegionCount{Why: HoldsUpDrain + b.Obstacle.String(), Regions: b.Regions, Example: b.Example})
	} else if declined := p.declinedDrains(); declined.Regions > 0 {
		s.HeldUp = append(s.HeldUp, declined)
	}
	return s
}

// declinedDrains counts the regions that are to leave a store, and whose move was declined in each of the last few plans.
// They are still tried, since only the stores can tell when the cause has passed.
func (p *Plan) declinedDrains() client.RegionCount {
	const plans = 3
	count := client.RegionCount{Why: HoldsUpDrain + "stores keep declining its move: \"quarry order list --ended\" says why"}
	note := func(m *Move) {
		if m.Purpose == Drain && len(p.layout.refused[m.Region]) >= plans {
			count.Regions, count.Example = count.Regions+1, m.Region
		}
	}
	for i := range p.Moves {
		note(&p.Moves[i])
	}
	for _, m := range p.outlasting {
		note(&m)
	}
	return count
}
