//go:build known

package cases

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

// A tool changes the labels of a silent store without claims by registering it.
func TestRT8_AToolFencesNoStore(t *testing.T) { relabelSilentStore(t, true) }

// It calls SetStoreLabels.
func TestRT8_Control(t *testing.T) { relabelSilentStore(t, false) }

func relabelSilentStore(t *testing.T, registers bool) {
	k := newCluster(t, 1)
	own, tool, store := k.connect(), k.connect(), client.Store{ID: 1, Address: k.newAddress()}
	require.NoError(t, own.RegisterStore(t.Context(), store))
	if store.Labels = map[string]string{"zone": "a"}; registers {
		eventually(t, "the tool has its answer", func() bool { return !errors.Is(tool.RegisterStore(t.Context(), store), client.ErrUnavailable) })
	} else {
		require.NoError(t, tool.SetStoreLabels(t.Context(), store.ID, store.Labels))
	}
	if _, err := own.Timestamp(t.Context()); err != nil {
		t.Errorf("the store gets no timestamp: %v", err)
	}
}
