//go:build known

package cases

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
)

// The first registers as the library of v0.6.0 does, with one call.
func TestNR7_ALateStoreThatAsksNobodyStaysOut(t *testing.T) {
	s, old := namedBesideItsRemoval(t)
	conn, err := grpc.NewClient(s.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	_, err = quarryv1.NewMapServiceClient(conn).RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{
		Store: &quarryv1.Store{Id: 1, Address: s.nodes[1].Addr}, Session: 1,
		Folder: &quarryv1.Folder{ClusterId: old, Mark: &quarryv1.Mark{Registration: 1 << 20}, Replicated: true},
	})
	require.Error(t, err, "the old cluster has removed it, and still runs")
}

func TestNR7_Control(t *testing.T) {
	s, _ := namedBesideItsRemoval(t)
	require.False(t, s.admits(1, "it has removed store 1"))
}

func namedBesideItsRemoval(t *testing.T) (s *site, old uint64) {
	t.Parallel()
	s = &site{t: t, program: "raftstore", backup: filepath.Join(t.TempDir(), "backup"), dirs: [4]string{1: t.TempDir()}}
	s.found(t.TempDir(), 1)
	s.put(1, "first")
	s.quarry("backup", s.backup)
	s.nodes[1].Kill()
	lost := s.Client
	s.restore()
	require.NoError(t, s.Client.NameStores(t.Context(), []uint64{1}, false))
	require.Eventually(t, func() bool { return lost.GiveUpStore(t.Context(), 1) == nil }, 3*patience, time.Second)
	return s, lost.ClusterID()
}
