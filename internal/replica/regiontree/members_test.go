package regiontree

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func named(learners, lagging []uint64) func(*region.Report) {
	return func(r *region.Report) { r.Roles = &region.Roles{Learners: learners, Lagging: lagging} }
}

func TestALookupWithoutKeysGivesAllTheRest(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "a-z", 1, named([]uint64{4}, []uint64{2})))
	want, got := s.region(1), region.Span{}
	view := View{state: new(s.tree.Freeze())}
	require.True(t, view.KeylessByID(1, &got))
	want.Range = region.Range{}
	require.Equal(t, want, got)
	require.False(t, view.KeylessByID(2, &got))
}

func TestImpossibleRolesAreInvalidInAShortReportToo(t *testing.T) {
	s := newScene(t)
	s.expect("saved", at(1, "a-z", 1))
	many := []uint64{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}
	for cause, roles := range map[string]func(*region.Report){
		"past the limit of 16":         named(many[2:], nil),
		"only those that vote":         named([]uint64{2}, nil),
		"peers and learners twice":     named([]uint64{4, 4}, nil),
		"so it cannot be lagging":      named(nil, []uint64{1}),
		"lagging twice":                named(nil, []uint64{2, 2}),
		"neither a peer nor a learner": named([]uint64{4}, []uint64{5}),
	} {
		require.ErrorContains(t, new(at(1, "a-z", 1, roles)).Validate(), cause)
		require.Contains(t, s.send(at(1, "a-z", 1, roles, sized(1, 10), short)), cause)
	}
	require.Nil(t, s.region(1).Roles)

	most := at(1, "a-z", 1, named(many[2:15], many[:15]), sized(1, 10), short)
	s.expect("saved", most)
	s.restart()
	require.Equal(t, most.Roles, s.region(1).Roles)
	require.Contains(t, s.send(at(1, "a-z", 1, sized(1, 10), short)), "a change of roles must raise the counter")
	require.EqualValues(t, 80, unsafe.Sizeof(record{}), "roles take no room in a record")
}
