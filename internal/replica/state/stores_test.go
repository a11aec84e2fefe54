package state

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// registerFolder registers a store with a folder at "s:1", and returns its registration.
func (l *log) registerFolder(id, session uint64, folder *quarryv1.Folder) (uint64, error) {
	l.reload()
	payload, err := proto.Marshal(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}, Session: session, Folder: folder})
	require.NoError(l, err)
	result, response := l.command(RegisterStore, payload), new(quarryv1.RegisterStoreResponse)
	require.NoError(l, proto.Unmarshal(result.Body, response))
	return response.GetRegistration(), result.Err
}

func folderAt(mark region.Mark) *quarryv1.Folder {
	return &quarryv1.Folder{Mark: wire.MarkToProto(mark)}
}

// startFolder registers a store with a folder, which then saves once and gives its mark.
func (l *log) startFolder(id, session uint64, folder *quarryv1.Folder) region.Mark {
	registration, err := l.registerFolder(id, session, folder)
	require.NoError(l, err)
	mark := region.Mark{Registration: registration, Saves: 1}
	require.NoError(l, l.giveMark(session, mark))
	return mark
}

func (l *log) giveMark(session uint64, mark region.Mark) error {
	l.reload()
	return l.command(AllocateTimestamps, wire.AppendUints(nil, 0, session, mark.Registration, mark.Saves)).Err
}

func (l *log) remove(id uint64, giveUp bool) error {
	l.reload()
	return l.message(RemoveStore, &quarryv1.RemoveStoreRequest{Store: id, GiveUpKeys: giveUp})
}

func TestOnlyASuccessorReplacesALiveProcess(t *testing.T) {
	const original, second = 10, 20
	store := func(address string) *quarryv1.Store { return &quarryv1.Store{Id: 1, Address: address} }
	for name, row := range map[string]struct {
		request func(registration uint64) *quarryv1.RegisterStoreRequest
		atOnce  bool
	}{
		"a tool, or a successor that does not say so": {func(uint64) *quarryv1.RegisterStoreRequest {
			return &quarryv1.RegisterStoreRequest{Store: store("s:1")}
		}, false},
		"one that names it": {func(n uint64) *quarryv1.RegisterStoreRequest {
			return &quarryv1.RegisterStoreRequest{Store: store("s:1"), Replaces: n}
		}, true},
		"one that names its predecessor": {func(n uint64) *quarryv1.RegisterStoreRequest {
			return &quarryv1.RegisterStoreRequest{Store: store("s:1"), Replaces: n - 1}
		}, false},
		"one that has its folder": {func(uint64) *quarryv1.RegisterStoreRequest {
			return &quarryv1.RegisterStoreRequest{Store: store("s:1"), Folder: new(quarryv1.Folder)}
		}, true},
		"any at another address": {func(n uint64) *quarryv1.RegisterStoreRequest {
			return &quarryv1.RegisterStoreRequest{Store: store("b:1"), Replaces: n, Folder: new(quarryv1.Folder)}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			require.NoError(t, errors.Join(l.registerAt("s:1", original), l.timestampFor(original)))
			request := row.request(l.listed(1).GetRegistration())
			request.Session = second
			for tries := 0; !row.atOnce && tries < 3; tries++ {
				require.NoError(t, l.timestampFor(original))
				l.now += time.Hour.Milliseconds()
				l.serve(2 * time.Second)
				require.ErrorIs(t, l.message(RegisterStore, request), refusal.Unavailable)
			}
			if !row.atOnce {
				l.serve(time.Second)
			}
			require.NoError(t, l.message(RegisterStore, request))
			require.True(t, l.listed(1).GetUnowned(), "nothing shows yet that a fence would stop it")
			require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
			require.NoError(t, l.timestampFor(second))
			require.False(t, l.listed(1).GetUnowned())
			l.serve(time.Minute)
			require.ErrorIs(t, l.registerAt("s:1", original), refusal.Fenced, "a fence is for good")
		})
	}
}

func TestReportsKeepAStoreFromMovingButNotFromRestarting(t *testing.T) {
	l := newLog(t)
	require.NoError(t, l.registerAt("s:1", 10))
	require.ErrorIs(t, l.registerAt("s:1", 20), refusal.Unavailable, "it is only starting")
	l.serve(3 * time.Second)
	l.announce(report(1, "a", "b"))
	require.ErrorIs(t, l.registerAt("b:1", 20), refusal.Unavailable)
	require.ErrorIs(t, l.registerAt("b:1", 0), refusal.Unavailable)
	require.ErrorIs(t, l.registerAt("s:1", 0), refusal.Invalid)
	require.NoError(t, l.registerAt("s:1", 20))
	require.NoError(t, l.registerAt("b:1", 20), "a process can move its own store")
}

func TestAFenceOutlastsTheTableOfFences(t *testing.T) {
	const original, second = 10, 20
	l := newLog(t)
	require.NoError(t, l.registerAt("s:1", original))
	l.serve(3 * time.Second)
	require.NoError(t, l.registerAt("s:1", second))
	for restart := range uint64(1<<16 + 2) {
		require.NoError(t, l.message(RegisterStore, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 2, Address: "s:1"}, Session: 100 + restart, Replaces: l.position}))
	}
	require.ErrorIs(t, l.timestampFor(original), refusal.Fenced)
	again := &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: 1, Address: "s:1"}, Session: original, RegisteredBefore: true}
	require.ErrorIs(t, l.message(RegisterStore, again), refusal.Fenced)
	require.NoError(t, l.timestampFor(second))
}

// Copies of one folder are made, started and saved to at random. A save that has been shown to anyone must be in
// every folder that registers later.
func TestNoFolderRegistersWithoutEverySaveThatWasShown(t *testing.T) {
	t.Parallel()
	type folder struct {
		mark region.Mark
		// history has a bit for each save.
		history uint64
		// session and registration are those of the last process that ran on it.
		session, registration uint64
	}
	refused := 0
	for seed := range uint64(40) {
		rng, l := rand.New(rand.NewPCG(seed, 0)), newLog(t)
		folders, shown := []*folder{{}}, uint64(0)
		for step := range uint64(64) {
			switch f := folders[rng.IntN(len(folders))]; rng.IntN(7) {
			case 0:
				folders = append(folders[max(len(folders)-2, 0):], &folder{mark: f.mark, history: f.history})
			case 1, 2:
				registration, err := l.registerFolder(1, step+1, folderAt(f.mark))
				if f.history&shown != shown {
					require.ErrorIs(t, err, refusal.OldFolder, "seed %d", seed)
					refused++
				} else {
					require.NoError(t, err, "seed %d", seed)
					f.session, f.registration = step+1, registration
				}
			case 3, 4:
				if f.session != 0 {
					f.mark, f.history = region.Mark{Registration: f.registration, Saves: f.mark.Saves + 1}, f.history|1<<step
				}
			default:
				if f.session != 0 && l.giveMark(f.session, f.mark) == nil {
					shown |= f.history
				}
			}
		}
	}
	require.Greater(t, refused, 40)
}

func TestAStoreWithClaimsTakesNoCallerWithoutItsFolder(t *testing.T) {
	l := newLog(t)
	mark := l.startFolder(1, 10, new(quarryv1.Folder))
	l.serve(time.Minute)
	require.ErrorContains(t, l.registerAt("s:1", 20), "must register with its folder")
	_, err := l.registerFolder(1, 20, &quarryv1.Folder{Mark: wire.MarkToProto(mark), Foreign: true})
	require.ErrorIs(t, err, refusal.OldFolder)
	_, err = l.registerFolder(2, 10, new(quarryv1.Folder))
	require.ErrorIs(t, err, refusal.Invalid, "a request has room for one mark")
	require.NoError(t, l.relabel(10), "its own process may change its record")
	require.NoError(t, l.giveMark(10, mark))
}

func TestAStoreWithClaimsIsRemovedOnlyWhileItsWordHolds(t *testing.T) {
	const session = 10
	say := func(l *log, mark region.Mark) {
		require.NoError(l, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: session, VacantAt: wire.MarkToProto(mark)}))
	}
	for name, row := range map[string]struct {
		before  func(l *log, mark region.Mark)
		removed bool
	}{
		"it has said nothing":           {func(*log, region.Mark) {}, false},
		"it has fallen silent":          {func(l *log, _ region.Mark) { l.serve(time.Minute) }, false},
		"it has said so":                {say, true},
		"it has said so, and then died": {func(l *log, mark region.Mark) { say(l, mark); l.serve(time.Minute) }, true},
		"it has saved since": {func(l *log, mark region.Mark) {
			say(l, mark)
			require.NoError(l, l.giveMark(session, region.Mark{Registration: mark.Registration, Saves: 2}))
		}, false},
		"its word is late": {func(l *log, mark region.Mark) {
			require.NoError(l, l.giveMark(session, region.Mark{Registration: mark.Registration, Saves: 2}))
			say(l, mark)
		}, false},
		"its word is a backup's": {func(l *log, mark region.Mark) {
			say(l, mark)
			l.Refound(Floors{}, Founding{}, time.UnixMilli(l.now))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			mark := l.startFolder(1, session, new(quarryv1.Folder))
			require.NoError(t, l.message(DrainStore, &quarryv1.DrainStoreRequest{Store: 1}))
			row.before(l, mark)
			if err := l.remove(1, false); !row.removed {
				require.ErrorContains(t, err, "--give-up-keys")
				require.NoError(t, l.remove(1, true))
			} else {
				require.NoError(t, err)
			}
			mark.Saves += 9
			require.ErrorIs(t, l.giveMark(session, mark), refusal.Fenced, "it can confirm no region that it takes")
		})
	}
}

func TestTheUpgradeLeavesEachStoreOneProcess(t *testing.T) {
	const owner, other = 10, 20
	speaks := func(l *log, session uint64) {
		require.NoError(l, l.message(ReportStore, &quarryv1.ReportStoreRequest{Store: 1, Session: session}))
	}
	for name, row := range map[string]struct {
		before       func(*log)
		kept, fenced uint64
	}{
		"a tool has relabelled it":          {func(*log) {}, owner, other},
		"a tool, and the owner is paused":   {func(l *log) { l.serve(time.Minute) }, owner, other},
		"a successor that only reports":     {func(l *log) { l.serve(time.Minute); speaks(l, other) }, other, owner},
		"a successor has taken a timestamp": {func(l *log) { require.NoError(l, l.timestampFor(other)) }, other, owner},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLogAt(t, Version5)
			require.NoError(t, errors.Join(l.registerAt("a:1", owner), l.timestampFor(owner), l.relabel(other)))
			row.before(l)
			l.version = Version6
			require.ErrorIs(t, l.timestampFor(row.fenced), refusal.Fenced)
			speaks(l, row.kept)
			require.NoError(t, l.timestampFor(row.kept))
			require.False(t, l.listed(1).GetUnowned())
			require.Equal(t, "west", l.listed(1).GetLabels()["zone"])
		})
	}
}
