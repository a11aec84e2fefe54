package storekit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func TestAStoreSaysWhenTheMapKeepsRefusingARegionThatItLeads(t *testing.T) {
	s, led := idleKit(t), map[uint64]region.Range{7: {}}
	beat := func(led map[uint64]region.Range, answer client.Answer) bool {
		s.refusals.age(led)
		s.refusals.note([]client.Answer{answer})
		return holder{Kit: s}.Standing().Refused
	}
	outdated := client.Answer{Tag: 7, Verdict: region.Outdated, Err: client.ErrOutdated}
	for range 2 {
		require.False(t, beat(led, client.Answer{Tag: 7, Verdict: region.Saved}))
		require.False(t, beat(led, outdated))
		require.False(t, beat(led, outdated))
		require.True(t, beat(led, outdated))
	}
	require.False(t, beat(nil, outdated), "it has been deposed")
}
