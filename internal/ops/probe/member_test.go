package probe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestALostMemberIsNotTakenForTheOneThatHasItsID(t *testing.T) {
	lost, present := &quarryv1.Member{Id: 4, Address: "d:1"}, &quarryv1.Member{Id: 4, Address: "e:1"}
	require.False(t, isMember(&quarryv1.StatusResponse{Id: 4, Members: []*quarryv1.Member{lost}}, present))
	require.True(t, isMember(&quarryv1.StatusResponse{Id: 4, Members: []*quarryv1.Member{present}}, present))
}
