package raftsim

import (
	"io"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk"
)

// anyCore is a core.Core of this release or of the last.
type anyCore interface {
	Do(event func()) error
	Tick()
	Stop(cause error)
	Stopped() error
	MarkStop() error
	View() core.View
	Status() core.Status
	Membership() core.Membership
	Gate() core.Gate

	Greeting(to uint64) core.Greeting
	Handshake(g core.Greeting) error
	Hear(id, incarnation uint64)
	Receive(m core.Message)
	Disconnected(id uint64)
	HasRoomForSnapshot() bool
	SnapshotSent(m *pb.Message, file string, result error)

	Propose(data []byte, waiter any)
	Read(done func(index uint64, err error))
	Found(id uint64, addresses []string) error
	CheckBlankFounding(addresses []string) error
	Vouch(done func(waitsFor string, err error), crashed ...uint64)
	AddMember(address string, learner bool, done func(id uint64, err error))
	ReplaceMember(id uint64, address string, done func(error))
	RemoveMember(id uint64, done func(error))

	// saveSnapshot returns the step that hands the saved file to the core.
	saveSnapshot(to disk.Folder, from io.Reader, index, nonce uint64) (receive func(leader, term uint64) error, err error)
	// prepareStop is called until it reports that a clean stop has nothing to wait for.
	prepareStop() bool
}

// openLastRelease is set by a file that TestUpgradeLosesNothingInAnyScenes adds to this package, with that release's code.
var openLastRelease func(core.Config) (anyCore, error)

func (r *replica) open(config core.Config) (anyCore, error) {
	if r.runsLastRelease {
		return openLastRelease(config)
	}
	opened, err := core.Open(config)
	if err != nil {
		return nil, err
	}
	return thisRelease{opened}, nil
}

type thisRelease struct{ *core.Core }

func (thisRelease) prepareStop() bool { return true }

func (c thisRelease) saveSnapshot(to disk.Folder, from io.Reader, index, nonce uint64) (func(leader, term uint64) error, error) {
	file, err := core.SaveSnapshot(to, from, index, nonce, disk.Unpaced)
	return func(leader, term uint64) error { return c.ReceiveSnapshot(leader, term, file) }, err
}
