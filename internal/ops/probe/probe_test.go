package probe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
)

func TestAnEmptyReplicaIsNewerThanOneThatDidNotAnswer(t *testing.T) {
	silent, empty := Replica{Err: client.ErrUnavailable}, Replica{Status: new(quarryv1.StatusResponse)}
	require.Same(t, empty.Status, Replicas{silent, empty, silent}.Newest())
	require.Nil(t, Replicas{silent}.Newest())
	require.Nil(t, Replicas{}.Newest())
}
