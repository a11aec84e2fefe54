package reading

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/state"
)

// splitting is a map whose last region splits again and again. A region's term is the position of its last change.
type splitting struct {
	*Service
	padding string
	regions []region.Report
	// terms has those of all regions, by ID, at each position.
	terms []map[uint64]uint64
}

func newSplitting(t *testing.T, keyBytes int) *splitting {
	s := &splitting{Service: &Service{state: state.New(slog.New(slog.DiscardHandler))}, padding: strings.Repeat("k", keyBytes), terms: []map[uint64]uint64{{}}}
	t.Cleanup(s.state.Map.Close)
	s.regions = []region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: 1, Peers: []uint64{1}}}}
	s.report(s.regions, (*regionmap.Writer).Hinted)
	return s
}

func (s *splitting) report(reports []region.Report, how func(*regionmap.Writer, []region.Report, []regiontree.Hint, []region.Verdict)) {
	position := uint64(len(s.terms))
	s.terms = append(s.terms, maps.Clone(s.terms[position-1]))
	for i := range reports {
		reports[i].Term, s.terms[position][reports[i].ID] = position, position
	}
	s.state.Map.Apply(position, 1, func(w *regionmap.Writer) {
		how(w, reports, make([]regiontree.Hint, len(reports)), make([]region.Verdict, len(reports)))
	})
}

func (s *splitting) split() {
	s.regions = append(s.regions, s.regions[len(s.regions)-1])
	halves, key := s.regions[len(s.regions)-2:], fmt.Appendf(nil, "%06d%s", len(s.regions), s.padding)
	halves[1].ID++
	halves[0].Range.End, halves[1].Range.Start = key, key
	halves[0].Epoch.Version, halves[1].Epoch.Version = halves[1].ID, halves[1].ID
	s.report(halves, (*regionmap.Writer).Pieces)
}

// meddler is a Codec that sees each span as it is encoded.
type meddler struct {
	compactCodec
	see func(*region.Span)
}

func (m meddler) appendSpan(out []byte, span *region.Span, _ wire.Extras) []byte {
	m.see(span)
	return out
}

func TestALargeLookupSeesNothingOfASplitThatComesWhileItIsAnswered(t *testing.T) {
	s, versions := newSplitting(t, 0), []uint64{}
	request := wire.AppendQueries(nil, slices.Repeat([]region.Query{{By: region.ByID, ID: 1}}, 2000))
	_, err := s.lookUpAlone(meddler{see: func(span *region.Span) {
		if versions = append(versions, span.Epoch.Version); len(versions) == 1 {
			s.split()
		}
	}}, request, nil)
	require.NoError(t, err)
	require.Len(t, versions, 2000)
	require.Equal(t, []uint64{1}, slices.Compact(versions))
}

// The keys are long, so that the map and many rounds take several responses, between which it changes.
func TestAWatchersCopyIsExactlyTheMapAtEachNewPosition(t *testing.T) {
	s, rng := newSplitting(t, 8<<10), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		s.split()
	}
	watchers, positions, copies := make([]watcher, 3), make([]uint64, 3), []map[uint64]uint64{{}, {}, {}}
	wholes, parts := 0, 0
	respond := func(i int) {
		watchers[i].Service = s.Service
		out, err := watchers[i].respond(nil)
		require.NoError(t, err)
		response, err := Decode[quarryv1.WatchResponse](out)
		require.NoError(t, err)
		for _, r := range response.GetRegions() {
			copies[i][r.GetId()] = r.GetTerm()
		}
		if response.GetPosition() == positions[i] {
			parts += min(len(response.GetRegions()), 1)
			return
		}
		positions[i], wholes = response.GetPosition(), wholes+1
		require.Equal(t, s.terms[positions[i]], copies[i])
	}
	for range 1000 {
		switch rng.IntN(20) {
		case 0:
			s.report(s.regions[rng.IntN(len(s.regions)):], (*regionmap.Writer).Hinted)
		case 1, 2:
			s.split()
		default:
			respond(rng.IntN(len(watchers)))
		}
	}
	for i := range watchers {
		for respond(i); watchers[i].round != nil || watchers[i].behind; {
			respond(i)
		}
		respond(i)
		require.EqualValues(t, len(s.terms)-1, positions[i])
	}
	require.Greater(t, min(wholes, parts), 20)
}
