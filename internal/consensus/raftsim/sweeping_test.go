package raftsim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

const (
	// A store may lead perStore of the largest regions.
	perStore = 16
	// arena is how many numbered keys, after the ballast's, are split and evicted again and again.
	arena = 1500
)

// sickStore writes reports of numbered keys, which lie past those of the other clients.
type sickStore struct {
	*world
	reports       wire.ReportEncoder
	epoch, lastID uint64
}

// ballast is how many of the largest regions leave room for three more. From version 7 they have half of the map's total.
func (s *sickStore) ballast() int {
	if s.version >= state.Version7 {
		return 1<<13 - 4
	}
	return 1<<14 - 4
}

func (s *sickStore) add(from, to int, store, size uint64) {
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte{0xff}, uint32(i)) }
	s.lastID++
	s.reports.Add(&region.Report{Region: region.Region{
		ID: s.lastID, Range: region.Range{Start: key(from), End: key(to)}, Epoch: region.Epoch{Version: s.epoch},
		Leader: store, Peers: []uint64{store}, Bytes: size, Keys: size,
	}}, false)
}

// propose gives the leader, if there is one, an entry of commands and then the reports added.
func (s *sickStore) propose(commands []byte) {
	entry := state.AppendCommand(commands, state.Reports, s.reports.Buf)
	s.reports = wire.ReportEncoder{}
	state.Stamp(entry, s.version, 1_800_000_000_000+s.now.Milliseconds())
	if leader := s.findLeader(); leader != nil {
		leader.process.do(func() { leader.process.core.Propose(entry, nil) })
	}
}

func (s *sickStore) fillTheTotal() {
	var commands []byte
	for id := range uint64(s.ballast()/perStore + 1) {
		store, err := proto.Marshal(&quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id + 2, Address: "s:1"}})
		s.must(err)
		commands = state.AppendCommand(commands, state.RegisterStore, store)
	}
	for i := range s.ballast() {
		s.add(i, i+1, uint64(i/perStore+2), region.MaxRegionSize)
	}
	s.propose(commands)
}

// step adds one of three kinds of report in turn: a split of the arena in which a few regions are
// large, one large region in their place, and more large ones elsewhere than the total has room for.
func (s *sickStore) step() {
	s.epoch++
	ballast := s.ballast()
	from, to := ballast+s.random.IntN(arena/4), ballast+arena-s.random.IntN(arena/4)
	switch s.epoch % 3 {
	case 0:
		s.add(ballast+arena, ballast+2*arena, 1, 0)
		for i := from; i < to; i++ {
			s.add(i, i+1, 1, region.MaxRegionSize*uint64(s.random.IntN(300)/299))
		}
	case 1:
		s.add(from, to, 1, region.MaxRegionSize)
	default:
		for i := range 4 {
			s.add(ballast+arena+i, ballast+arena+i+1, 1, region.MaxRegionSize)
		}
	}
}

// Each replica sweeps at its own pace. All must give the same answers, and end in the same state.
func TestReplicasAgreeOnANearlyFullMap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * state.Newest) {
		version := state.Version1 + state.Version(seed)%state.Newest
		t.Run(fmt.Sprintf("seed %d, version %d", seed, version), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3)
			w.version = version
			w.awaitServing(w.replicas...)
			w.commit()
			sick := &sickStore{world: w, epoch: 1, lastID: 1 << 40}
			sick.fillTheTotal()
			for round := range 120 {
				if r := pick(w, w.replicas); round%40 == 39 {
					r.kill()
					r.start()
				}
				w.run(5 * ms)
				w.leader()
				for range 1 + w.random.IntN(2) {
					sick.step()
				}
				sick.propose(nil)
			}
			w.run(time.Second)
			w.converge(w.replicas...)
			if regions := w.replicas[0].process.app.machine.Map.Stats().Regions; regions <= uint64(sick.ballast()) {
				w.fail("the map has only %d regions", regions)
			}
		})
	}
}
