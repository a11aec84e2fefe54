package report

import (
	"fmt"
	"io"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
)

// Hop is one part of the waits of a sample of heartbeats. Each figure is a mean, so the hops add up to the last, which is "total".
type Hop struct {
	Name string `json:"name"`
	// TypicalMS is of the middle tenth by their whole wait, P99MS of those from 98.5 to 99.5%, and MeanMS of all.
	TypicalMS float64 `json:"typical_ms"`
	P99MS     float64 `json:"p99_ms"`
	MeanMS    float64 `json:"mean_ms"`
}

var hopNames = [measure.HopCount]string{
	measure.StoreLate: "store_late", measure.EarlierTries: "earlier_tries", measure.Gathering: "store_gathering", measure.StoreTurn: "store_turn",
	measure.ToGateway: "to_gateway", measure.GatewayTurn: "gateway_turn", measure.ToLeader: "to_leader", measure.Leader: "leader",
	measure.FromLeader: "from_leader", measure.GatewayAnswer: "gateway_answer", measure.FromGateway: "from_gateway", measure.Reading: "store_reading",
}

func hopsOf(bands measure.Bands) (rows []Hop) {
	if len(bands) == 0 {
		return []Hop{}
	}
	typical, slow, all := bands.Between(0.45, 0.55), bands.Between(0.985, 0.995), bands.Between(0, 1)
	row := func(name string, part func(*measure.Parts) time.Duration) {
		mean := func(band measure.Band) float64 { return Millis(part(&band.Parts) / time.Duration(band.Count)) }
		rows = append(rows, Hop{name, mean(typical), mean(slow), mean(all)})
	}
	for hop, name := range hopNames {
		row(name, func(parts *measure.Parts) time.Duration { return parts[hop] })
	}
	row("total", (*measure.Parts).Total)
	return rows
}

func (r *Report) writeHops(w io.Writer) {
	if len(r.Hops) > 0 {
		fmt.Fprintln(w, "\nHOP BY HOP, IN MS\tA TYPICAL HEARTBEAT\tONE AT THE P99\tMEAN")
	}
	for _, hop := range r.Hops {
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\n", hop.Name, hop.TypicalMS, hop.P99MS, hop.MeanMS)
	}
}
