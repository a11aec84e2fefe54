package planmodel

import "testing"

// rule is one that a scenario can take out.
type rule uint8

const (
	onlyPlansGrant rule = iota + 1
	moveHasID
	removalAsksStore
	vacancyHasMark
	markChecked
	markHasRegistration
	markBeforeConfirming
	markBeforeMessages
	markAfterSaving
	rejoinsAsSpares
	noSaveWhileForeign
	joiningPauses
	planBeforeAnswer
	registrationVoidsAnswer
	parcelHasGeneration
	generationRanksFirst
	releaseRanks
	doubtListed
	grantExpires
	expiryTravels
	rivalsRefused
	wholeRoster
	noLateFolder
	noWayBack
	surveysRise
	floorFromStores
	takeRaisesBound
	restoreExpires
	positionHasCluster
	untakenReturns
	returnNeedsNoLoss
	returnNeedsNoPlan
	leavingKeepsRank
	spareHasTaker
	rollHasJoiners
	rollHasRemovals
	rollBeforeOrder
	rollBeforePlan
	witnessReturns
	foldersKeepDepartures
	onlyOpenClustersShow
	refusedFoldersShow
	oldClusterStops
	operatorPicks
)

// scenario bounds a search. Writes, ticks, crashes, changes of folder, resets and jumps of the clock have no limit.
type scenario struct {
	name string
	// flaw is the one that the search must find, if any. deep ones take too long for every run.
	flaw string
	deep bool

	stores, keys                                int
	moves, reshapes, giveUps, restores, surveys int
	crashing, copied                            set  // Stores. A folder is copied once, at any moment.
	joiners                                     set  // A store that can join later, on another's old folder.
	resets, clocks                              bool // With clocks there must be one key.
	removals                                    bool // Stores are removed by their own word, and none is given up.
	vacancies                                   bool // A store may say that it has no claim, and be removed, in one step. With -deep, it may wherever the promise holds.
	returned                                    bool // Key 1 is a region of its own that has been away, which counts as one move.
	upgraded                                    bool // The three folders are from before claims.
	oldClusterRuns                              bool // A restore leaves the last cluster with a majority.
	oldClusterAnswers                           bool // With oldClusterRuns: the new one can reach it.
	bothRejoin                                  bool // With two joiners: a store's own folder can join too, once it has been given up.
	picksByRank                                 bool // Among spares the operator takes the first that is listed, and knows no better.
	amends                                      bool // A closed cluster's roster can change, and a new leader loses the lists.
	progress                                    cause
	without                                     rule

	// These go beyond what is promised.
	givenUpStoresRun    bool // Beside an old cluster. Otherwise they always may.
	vouchesFalsely      bool
	countsShelvedWrites bool // Those in a folder that was withheld from a restored cluster's survey.
}

func TestThePromiseHolds(t *testing.T) {
	check(t, []scenario{
		{name: "restarts need no operator", stores: 2, keys: 1, moves: 2, crashing: 0b11, resets: true, progress: automatic},
		{name: "splits need no operator", stores: 2, keys: 2, moves: 2, reshapes: 1, surveys: 1, progress: automatic},
		{name: "the operator can recover", stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 3, progress: operator},
		{name: "give-ups and resets", stores: 3, keys: 1, moves: 1, giveUps: 2, surveys: 1, resets: true},
		{name: "removal by a store's word", stores: 2, keys: 1, moves: 2, giveUps: 1, surveys: 1, crashing: 0b10, removals: true},
		{name: "takers that held nothing", stores: 3, keys: 1, moves: 2, giveUps: 2, surveys: 1, vacancies: true},
		{name: "old folders", stores: 2, keys: 1, moves: 1, copied: 0b11},
		{name: "an old folder joins as spares", stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 1, copied: 0b001, joiners: 0b100},
		{name: "a folder and its backup both join", stores: 3, keys: 1, giveUps: 1, surveys: 1, copied: 0b001, joiners: 0b110, bothRejoin: true},
		{name: "the first survey", stores: 3, keys: 1, moves: 2, giveUps: 2, surveys: 2, upgraded: true},
		{name: "a restore with an old giver", stores: 2, keys: 1, moves: 1, restores: 1, surveys: 1, copied: 0b01},
		{name: "two restores", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 2, surveys: 2},
		{name: "splits and merges", stores: 2, keys: 2, moves: 1, reshapes: 2, giveUps: 1, restores: 1, surveys: 2},
		{name: "an old majority returns", stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 2, oldClusterRuns: true},
		{name: "an old folder visits a restore", stores: 1, keys: 1, restores: 1, copied: 0b1, oldClusterRuns: true},
		{name: "a given-up store runs in an old cluster that answers", givenUpStoresRun: true, stores: 2, keys: 1, giveUps: 1, restores: 1, surveys: 2, oldClusterRuns: true, oldClusterAnswers: true},
		{name: "a copied folder runs in an old cluster that answers", stores: 1, keys: 1, restores: 1, surveys: 2, copied: 0b1, oldClusterRuns: true, oldClusterAnswers: true},
		{name: "clocks", stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 1, clocks: true},
		{name: "the operator settles rivals", stores: 2, keys: 1, giveUps: 1, restores: 2, surveys: 4, amends: true, progress: operator},

		{deep: true, name: "restarts of three", stores: 3, keys: 1, moves: 2, crashing: 0b111, resets: true, progress: automatic},
		{deep: true, name: "splits and restarts", stores: 2, keys: 2, moves: 2, reshapes: 2, surveys: 1, crashing: 0b01, progress: automatic},
		{deep: true, name: "recovery from two moves", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 3, progress: operator},
		{deep: true, name: "two surveys and resets", stores: 3, keys: 1, moves: 2, giveUps: 2, surveys: 2, resets: true},
		{deep: true, name: "removal of either store", stores: 2, keys: 1, moves: 2, giveUps: 1, surveys: 1, crashing: 0b11, removals: true},
		{deep: true, name: "a removed taker answers a restore", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 2, crashing: 0b10, removals: true},
		{deep: true, name: "old folders and two moves", stores: 2, keys: 1, moves: 2, copied: 0b11},
		{deep: true, name: "an old folder and a survey", stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 1, copied: 0b001},
		{deep: true, name: "spares of split regions", stores: 3, keys: 2, moves: 1, reshapes: 1, giveUps: 1, surveys: 1, copied: 0b001, joiners: 0b100},
		{deep: true, name: "a taker's folder joins as spares", stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 2, copied: 0b010, joiners: 0b100},
		{deep: true, name: "a lost taker returns in a restore", stores: 3, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 2},
		{deep: true, name: "an old folder joins a closed cluster", stores: 3, keys: 1, giveUps: 1, restores: 1, surveys: 2, copied: 0b001, joiners: 0b100},
		{deep: true, name: "an old giver and two surveys", stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 2, copied: 0b01},
		{deep: true, name: "a restore with an old taker", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 1, copied: 0b10},
		{deep: true, name: "a restore with an old split", stores: 2, keys: 2, moves: 1, reshapes: 1, restores: 1, surveys: 1, copied: 0b01},
		{deep: true, name: "a restore with an old merge", stores: 2, keys: 2, moves: 2, reshapes: 1, restores: 1, surveys: 1, copied: 0b01, returned: true},
		{deep: true, name: "a restore with an old release", stores: 2, keys: 1, moves: 2, restores: 1, surveys: 1, copied: 0b01},
		{deep: true, name: "two restores of three", stores: 3, keys: 1, moves: 2, giveUps: 1, restores: 2, surveys: 2},
		{deep: true, name: "splits and two moves", stores: 2, keys: 2, moves: 2, reshapes: 2, giveUps: 1, restores: 1, surveys: 2},
		{deep: true, name: "two old majorities", stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 2, surveys: 2, oldClusterRuns: true},
		{deep: true, name: "clocks and two moves", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 2, clocks: true},
		{deep: true, name: "rosters that share no store", stores: 2, keys: 1, moves: 2, giveUps: 1, restores: 2, surveys: 3},
		{deep: true, name: "any rosters of three", stores: 3, keys: 1, moves: 1, giveUps: 2, restores: 2, surveys: 2},
		{deep: true, name: "amended rosters and lost lists", stores: 3, keys: 1, moves: 1, giveUps: 2, restores: 1, surveys: 2, amends: true},
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	check(t, []scenario{
		{name: "only plans grant", without: onlyPlansGrant, flaw: twoOwners, stores: 3, keys: 1, moves: 1, giveUps: 1, resets: true},
		{name: "a move has an ID", without: moveHasID, flaw: lostWrite, stores: 3, keys: 1, moves: 3, giveUps: 1, surveys: 2},
		{name: "removal asks the store", without: removalAsksStore, flaw: lostWrite, stores: 2, keys: 1, giveUps: 1, surveys: 1, resets: true, removals: true},
		{name: "its word holds at one mark", without: vacancyHasMark, flaw: lostWrite, stores: 2, keys: 1, moves: 1, giveUps: 1, surveys: 1, crashing: 0b10, removals: true},
		{name: "marks are checked", without: markChecked, flaw: lostWrite, stores: 2, keys: 1, moves: 1, copied: 0b11},
		{name: "a mark has a registration", without: markHasRegistration, flaw: lostWrite, stores: 2, keys: 1, moves: 1, copied: 0b11},
		{name: "a write waits for its mark", without: markBeforeConfirming, flaw: lostWrite, stores: 2, keys: 1, moves: 1, copied: 0b11},
		{name: "a message waits for its mark", without: markBeforeMessages, flaw: twoOwners, stores: 2, keys: 1, moves: 1, copied: 0b11},
		{name: "a mark follows its save", without: markAfterSaving, flaw: unserved, stores: 1, keys: 1, crashing: 0b1, progress: automatic},
		{name: "an old folder has only spares", without: rejoinsAsSpares, flaw: twoOwners, stores: 2, keys: 1, copied: 0b01, joiners: 0b10},
		{name: "another cluster's folder saves nothing", without: noSaveWhileForeign, flaw: lostWrite, stores: 1, keys: 1, restores: 1, copied: 0b1, oldClusterRuns: true},
		{name: "joining pauses", without: joiningPauses, flaw: lostWrite, stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 1},
		{name: "a plan is saved before the next answer", without: planBeforeAnswer, flaw: lostWrite, stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 2},
		{name: "a registration voids an answer", without: registrationVoidsAnswer, flaw: lostWrite, stores: 2, keys: 1, moves: 1, restores: 1, surveys: 1, copied: 0b01},
		{name: "a parcel has a generation", without: parcelHasGeneration, flaw: twoOwners, stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 1},
		{name: "the generation ranks first", without: generationRanksFirst, flaw: lostWrite, stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 2},
		{name: "a release outranks a split", without: releaseRanks, picksByRank: true, flaw: lostWrite, stores: 3, keys: 2, moves: 1, reshapes: 1, giveUps: 1, surveys: 1, copied: 0b001, joiners: 0b100},
		{name: "doubt is listed", without: doubtListed, flaw: lostWrite, stores: 3, keys: 1, moves: 1, giveUps: 2, surveys: 1, upgraded: true},
		{name: "a grant expires feeds", without: grantExpires, flaw: silentGap, stores: 2, keys: 1, giveUps: 1, surveys: 1},
		{name: "expiry travels", without: expiryTravels, flaw: silentGap, stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 1},
		{name: "a claim that nobody took returns", without: untakenReturns, flaw: needless, stores: 2, keys: 1, moves: 1, giveUps: 1, surveys: 1, vacancies: true},
		{name: "none returns after a loss", without: returnNeedsNoLoss, flaw: lostWrite, stores: 2, keys: 1, moves: 1, giveUps: 1, surveys: 1},
		{name: "none returns that a plan has kept", without: returnNeedsNoPlan, flaw: lostWrite, stores: 3, keys: 1, moves: 2, giveUps: 2, surveys: 2, vacancies: true},
		{deep: true, name: "a spare that was leaving says so", without: spareHasTaker, picksByRank: true, flaw: lostWrite, stores: 3, keys: 1, moves: 1, giveUps: 1, surveys: 2, copied: 0b010, joiners: 0b100},
		{deep: true, name: "no plan lifts a claim that is leaving", without: leavingKeepsRank, picksByRank: true, flaw: worseCopy, stores: 3, keys: 1, moves: 2, giveUps: 1, restores: 1, surveys: 2},
		{name: "rivals are refused", without: rivalsRefused, flaw: lostWrite, stores: 2, keys: 1, giveUps: 1, restores: 2, surveys: 2},
		{name: "silence is no answer", without: wholeRoster, flaw: lostWrite, stores: 2, keys: 1, restores: 1, surveys: 1},
		{name: "no folder comes late", without: noLateFolder, flaw: lostWrite, stores: 2, keys: 1, moves: 1, restores: 1, surveys: 1, copied: 0b01},
		{name: "there is no way back", without: noWayBack, flaw: timeBack, stores: 2, keys: 1, restores: 1, surveys: 1, oldClusterRuns: true, clocks: true},
		{name: "the old cluster stops first", without: oldClusterStops, flaw: lostWrite, givenUpStoresRun: true, stores: 2, keys: 1, giveUps: 1, restores: 1, surveys: 2, oldClusterRuns: true, oldClusterAnswers: true},
		{name: "the operator picks among spares", without: operatorPicks, flaw: lostWrite, stores: 3, keys: 1, giveUps: 1, surveys: 1, copied: 0b001, joiners: 0b110, bothRejoin: true},
		{name: "surveys rise", without: surveysRise, flaw: lostWrite, stores: 2, keys: 1, moves: 1, restores: 2, surveys: 2, oldClusterRuns: true},
		{name: "the floor covers the stores", without: floorFromStores, flaw: timeBack, stores: 2, keys: 1, restores: 1, surveys: 1, clocks: true},
		{name: "a taker raises its bound", without: takeRaisesBound, flaw: timeBack, stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 1, clocks: true},
		{name: "a restore expires feeds", without: restoreExpires, flaw: silentGap, stores: 2, keys: 1, moves: 1, giveUps: 1, restores: 1, surveys: 1, copied: 0b01},
		{name: "a position names its cluster", without: positionHasCluster, flaw: silentGap, stores: 2, keys: 1, restores: 1, surveys: 1, copied: 0b01, clocks: true},
	})
}

func TestTheExceptionsAreReal(t *testing.T) {
	check(t, []scenario{
		{name: "an old folder answers a restore", countsShelvedWrites: true, flaw: lostWrite, stores: 2, keys: 1, restores: 1, surveys: 1, copied: 0b01},
		{deep: true, name: "an old folder and two restores", flaw: lostWrite, stores: 2, keys: 1, giveUps: 1, restores: 2, surveys: 2, copied: 0b10},
		{name: "a given-up store reaches an old majority", givenUpStoresRun: true, flaw: lostWrite, stores: 2, keys: 1, giveUps: 1, restores: 1, surveys: 1, oldClusterRuns: true},
		{name: "a copied folder reaches an old majority", flaw: lostWrite, stores: 1, keys: 1, restores: 1, surveys: 1, copied: 0b1, oldClusterRuns: true},
		{name: "feeds are kept with an old folder", vouchesFalsely: true, flaw: silentGap, stores: 2, keys: 1, restores: 1, surveys: 1, copied: 0b01},
		{name: "feeds are kept with a given-up store", vouchesFalsely: true, flaw: silentGap, stores: 2, keys: 1, giveUps: 1, restores: 1, surveys: 1},
		{name: "a loss needs the operator", flaw: unserved, stores: 2, keys: 1, giveUps: 1, surveys: 1, progress: automatic},
	})
}

func check(t *testing.T, scenarios []scenario) {
	t.Helper()
	for _, sc := range scenarios {
		if sc.vacancies = sc.vacancies || *deep && sc.flaw == ""; !sc.deep || *deep {
			t.Run(sc.name, func(t *testing.T) {
				system[state]{initial: sc.initial(), expand: sc.expand, flaw: sc.flawOf, progress: sc.progress, stuck: sc.stuck}.expect(t, sc.flaw)
			})
		}
	}
}

// world lists the steps that a scenario allows from one state.
type world struct {
	*scenario
	*steps[state]
}

func (sc *scenario) expand(from *steps[state]) {
	w := world{sc, from}
	for i := range w.stores {
		w.storeSteps(i)
	}
	for c := range w.from.clusters {
		if w.from.clusters[c].alive {
			w.clusterSteps(c)
		}
	}
	w.restore()
	for n := range w.next {
		s := &w.next[n].to
		for i := range w.stores {
			if w.marked(i) {
				s.renumberMarks(i)
			}
		}
		if w.clocks {
			s.renumberTimestamps()
		}
	}
}

func (sc *scenario) flawOf(s *state) string {
	lost := s.lostWrite
	for k := range sc.keys {
		var clusters set
		for i := range sc.stores {
			switch st := &s.stores[i]; {
			case !s.serves(i, k):
			case clusters.has(int(st.cluster)):
				return twoOwners
			case clusters != 0:
				return twoClusters
			default:
				clusters, lost = only(int(st.cluster)), lost || !st.disk.claims[k].complete
			}
		}
	}
	switch {
	case lost:
		return lostWrite
	case s.worseCopy && sc.flaw != lostWrite:
		return worseCopy
	case s.timeBack:
		return timeBack
	case s.silentGap:
		return silentGap
	case s.needlessGrant && (sc.without == 0 || sc.without == untakenReturns):
		return needless
	default:
		return ""
	}
}

// stuck says that the newest cluster does not serve every key, and route to it. The operator may need two more surveys.
func (sc *scenario) stuck(s *state) (unwell, mustRecover bool) {
	var served set
	highest := s.clusters[s.newest].survey
	for i := range sc.stores {
		highest = max(highest, s.stores[i].disk.joined, s.stores[i].shelf.joined)
		for k := range sc.keys {
			if s.serves(i, k) && s.stores[i].cluster == s.newest && (!sc.resets || s.clusterOf(i).routes[k] == only(i)) {
				served |= only(k)
			}
		}
	}
	return served != below(sc.keys), sc.progress == automatic || int(highest)+2 <= sc.surveys
}
