package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

// Member 1 leads.
func TestReadsAvoidReplicasThatAreBehindUnlessMostAre(t *testing.T) {
	for _, c := range []struct {
		behind, stuck [3]bool
		readers       []uint64
	}{
		{readers: []uint64{2, 3}},
		{behind: [3]bool{false, false, true}, readers: []uint64{1, 2}},
		{behind: [3]bool{false, true, true}, readers: []uint64{2, 3}},
		{behind: [3]bool{false, true, true}, stuck: [3]bool{false, true, true}, readers: []uint64{1}},
		{behind: [3]bool{true, true, true}, stuck: [3]bool{false, false, true}, readers: []uint64{1, 2}},
		{behind: [3]bool{true, true, true}, stuck: [3]bool{true, true, true}, readers: []uint64{2, 3}},
	} {
		d := newDirectory(t.Context(), Config{Endpoints: []string{"a:1", "b:1", "c:1"}})
		for i, m := range d.members {
			m.status, m.trouble = &quarryv1.StatusResponse{Id: uint64(i + 1), Leader: 1, Serving: true, Behind: c.behind[i], Stuck: c.stuck[i]}, nil
		}
		d.publish()
		var readers []uint64
		for _, reader := range d.view.Load().readers {
			readers = append(readers, reader.ID)
		}
		require.Equal(t, c.readers, readers, "behind: %v, stuck: %v", c.behind, c.stuck)
	}
}
