package calls

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// imports splits one region into many, as a store does for an import. The simulated stores know nothing of it.
func (f *fixture) imports() (calls []call) {
	ctx, answers := f.tb.Context(), make(chan error, region.MaxPieces)
	reporter := f.Client.NewReporter(client.ReporterConfig{OnAnswers: func(batch []client.Answer) {
		for _, a := range batch {
			answers <- same(a.Verdict, region.Saved, a.Err)
		}
	}})
	for _, n := range []int{2, region.MaxPieces} {
		var pieces []region.Report
		next := func() (err error) { pieces, err = f.splitLast(n); return err }
		calls = append(calls, call{fmt.Sprint("client/split/", n), next, func() error {
			err := reporter.Announce(pieces, 0)
			for i := 0; i < n && err == nil; i++ {
				err = <-answers
			}
			return err
		}}, call{fmt.Sprint("grpc/split/", n), next, func() error {
			report := new(quarryv1.Report)
			for _, p := range pieces {
				report.Pieces = append(report.Pieces, &quarryv1.RegionReport{Seen: 1, Region: wire.RegionToProto(&region.Span{Region: p.Region}), Counter: p.Counter})
			}
			return f.atLeader(func(service quarryv1.MapServiceClient) error {
				return exchange(ctx, service.Report, 1,
					func(int) *quarryv1.ReportRequest { return &quarryv1.ReportRequest{Reports: []*quarryv1.Report{report}} },
					func(_ int, a *quarryv1.ReportResponse) bool { return allSaved(a, n) })
			})
		}})
	}
	return calls
}

// splitLast returns the reports that cut the map's last region into n.
func (f *fixture) splitLast(n int) ([]region.Report, error) {
	ctx := f.tb.Context()
	last, err := f.Client.Locate(ctx, slices.Repeat([]byte{0xff}, 100))
	first, idErr := f.Client.AllocateIDs(ctx, uint64(n))
	if err := cmp.Or(err, idErr); err != nil {
		return nil, err
	}
	pieces, start := make([]region.Report, n), last.Range.Start
	for i := range pieces {
		p := &pieces[i]
		p.Region, p.Counter = last.Clone(), 1
		p.Epoch.Version += uint64(n - 1)
		p.Range.Start = start
		if i < n-1 {
			// IDs rise, so each split's keys are above the last one's.
			start = binary.BigEndian.AppendUint64(f.key(f.regions-1), first+uint64(i))
			p.ID, p.Range.End = first+uint64(i), start
		}
	}
	return pieces, nil
}
