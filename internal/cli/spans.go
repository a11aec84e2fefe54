package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// spanResult is a region or gap in JSON. A gap's version is its floor.
type spanResult struct {
	ID       uint64    `json:"id,string"`
	Gap      bool      `json:"gap,omitempty"`
	Start    Key       `json:"start"`
	End      Key       `json:"end"`
	Version  uint64    `json:"version,string"`
	ConfVer  uint64    `json:"conf_ver,string"`
	Leader   uint64    `json:"leader,string"`
	Term     uint64    `json:"term,string"`
	Peers    []jsonID  `json:"peers,omitempty"`
	Learners []jsonID  `json:"learners,omitempty"`
	Lagging  []jsonID  `json:"lagging,omitempty"`
	Bytes    uint64    `json:"bytes"`
	Keys     uint64    `json:"keys"`
	Heard    time.Time `json:"heard,omitzero"`
}

func newSpanResult(s *region.Span) spanResult {
	result := spanResult{
		ID: s.ID, Gap: s.IsGap(), Start: s.Range.Start, End: s.Range.End, Version: s.Epoch.Version, ConfVer: s.Epoch.ConfVer,
		Leader: s.Leader, Term: s.Term, Bytes: s.Bytes, Keys: s.Keys, Peers: idsInJSON(s.Peers), Learners: idsInJSON(s.Learners()), Lagging: idsInJSON(s.Lagging()),
	}
	if s.HeardMillis != 0 {
		result.Heard = time.UnixMilli(s.HeardMillis).UTC()
	}
	return result
}

func idsInJSON(ids []uint64) []jsonID {
	converted := make([]jsonID, len(ids))
	for i, id := range ids {
		converted[i] = jsonID(id)
	}
	return converted
}

// describePeers lists a region's peers and then its learners in one word, such as 1,4,7(lagging),8(learner).
func describePeers(r *region.Region) string {
	var words []string
	for i, store := range slices.Concat(r.Peers, r.Learners()) {
		switch {
		case i >= len(r.Peers):
			words = append(words, fmt.Sprint(store, "(learner)"))
		case !r.CaughtUp(store):
			words = append(words, fmt.Sprint(store, "(lagging)"))
		default:
			words = append(words, fmt.Sprint(store))
		}
	}
	return strings.Join(words, ",")
}

// printRows writes a table, or under --json one line for each row.
func printRows[Row any](env *Env, header string, rows []Row, value func(*Row) any, line func(io.Writer, *Row)) error {
	if env.JSON {
		return env.buffered(func(out io.Writer) (err error) {
			for i, lines := 0, json.NewEncoder(out); i < len(rows) && err == nil; i++ {
				err = lines.Encode(value(&rows[i]))
			}
			return err
		})
	}
	return env.Print(nil, func(w io.Writer) {
		fmt.Fprintln(w, header)
		for i := range rows {
			line(w, &rows[i])
		}
	})
}

func printSpans(env *Env, agreed clusterClock, spans []region.Span) error {
	const header = "REGION\tEPOCH\tLEADER\tPEERS\tSIZE\tKEYS\tHEARD\tSTART\tEND"
	return printRows(env, header, spans, func(s *region.Span) any { return newSpanResult(s) }, func(w io.Writer, s *region.Span) {
		start, end := keytext.Bounds(s.Range)
		if s.IsGap() {
			fmt.Fprintf(w, "gap\t%d\t-\t-\t-\t-\t-\t%s\t%s\n", s.Epoch.Version, start, end)
			return
		}
		heard := agreed.ago(time.UnixMilli(s.HeardMillis))
		if s.Unconfirmed() {
			heard = "unconfirmed"
		}
		fmt.Fprintf(w, "%d\t%d.%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", s.ID, s.Epoch.Version, s.Epoch.ConfVer, s.Leader, describePeers(&s.Region),
			humanize.IBytes(s.Bytes), count(s.Keys), heard, start, end)
	})
}
