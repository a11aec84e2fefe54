package revocations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const now, hour = 1_800_000_000_000, 3_600_000

func revoke(t *Table, request *quarryv1.RevokeRequest) (before int64, err error) {
	answer, err := t.Revoke(rules.Step{Now: now}, request)
	return answer.GetRevocation().GetBeforeMillis(), err
}

func TestOfTwoAdministratorsWhoRevokeEachOtherOneIsLeft(t *testing.T) {
	table := New()
	_, err := revoke(table, &quarryv1.RevokeRequest{Caller: "ann", CallerIssuedMillis: now - 5, Name: "bob"})
	require.NoError(t, err)
	_, err = revoke(table, &quarryv1.RevokeRequest{Caller: "bob", CallerIssuedMillis: now - 5, Name: "ann"})
	require.ErrorIs(t, err, refusal.Denied)
	require.Len(t, table.Page(0).GetRevocations(), 1)
}

func TestWhatARevocationCovers(t *testing.T) {
	for name, test := range map[string]struct {
		request *quarryv1.RevokeRequest
		before  int64
	}{
		"all so far":                      {&quarryv1.RevokeRequest{Name: "a", ClockMillis: now - 9}, now + 1},
		"the caller's clock is ahead":     {&quarryv1.RevokeRequest{Name: "a", ClockMillis: now + 9}, now + 10},
		"the caller's earlier ones":       {&quarryv1.RevokeRequest{Name: "a", BeforeMillis: 7, Caller: "a", CallerIssuedMillis: 7}, 7},
		"not the caller's own":            {&quarryv1.RevokeRequest{Name: "a", BeforeMillis: 8, Caller: "a", CallerIssuedMillis: 7}, 0},
		"not its own, from a fast clock":  {&quarryv1.RevokeRequest{Name: "a", Caller: "a", CallerIssuedMillis: now + 9}, 0},
		"not by a clock that is far off":  {&quarryv1.RevokeRequest{Name: "a", ClockMillis: now + 2*hour}, 0},
		"not those of the distant future": {&quarryv1.RevokeRequest{Name: "a", BeforeMillis: now + 2*hour}, 0},
		"not a negative time":             {&quarryv1.RevokeRequest{Name: "a", BeforeMillis: -1}, 0},
		"not the nameless":                {&quarryv1.RevokeRequest{Caller: "b"}, 0},
		"not a name that is too long":     {&quarryv1.RevokeRequest{Name: strings.Repeat("a", 257)}, 0},
	} {
		before, err := revoke(New(), test.request)
		require.Equal(t, test.before, before, name)
		require.Equal(t, test.before == 0, err != nil, name)
	}
}

func TestAFullListIsPagedSavedAndOnlyRises(t *testing.T) {
	table := New()
	for i := range MaxNames {
		_, err := revoke(table, &quarryv1.RevokeRequest{Name: fmt.Sprint(i), BeforeMillis: 5})
		require.NoError(t, err)
	}
	_, err := revoke(table, &quarryv1.RevokeRequest{Name: "one more"})
	require.ErrorContains(t, err, "its limit")
	for _, step := range [][2]int64{{4, 5}, {6, 6}} {
		before, err := revoke(table, &quarryv1.RevokeRequest{Name: "0", BeforeMillis: step[0]})
		require.NoError(t, err)
		require.Equal(t, step[1], before)
	}

	loaded := New()
	loaded.Sections()[0].Load(new(wire.Decode(table.Sections()[0].Capture()())))
	require.EqualValues(t, MaxNames+1, loaded.Last())
	var all []*quarryv1.Revocation
	for page, after := (&quarryv1.ListRevocationsResponse{More: true}), uint64(0); page.GetMore(); after = all[len(all)-1].GetNumber() {
		page = loaded.Page(after)
		all = append(all, page.GetRevocations()...)
	}
	require.Len(t, all, MaxNames)
	require.Equal(t, "0", all[MaxNames-1].GetName())
	require.Empty(t, loaded.Page(loaded.Last()).GetRevocations())
}
