package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/survey"
)

type lagCmd struct {
	clusterFlags
	rangeFlags
	Limit uint32 `default:"5" positive:"" help:"Most causes, and most subscribers, to list."`
}

// lagReport gives every lag in milliseconds. Where nothing is resolved yet it is null.
type lagReport struct {
	Servers     []lagServer     `json:"servers"`
	Holders     []lagHolder     `json:"holders"`
	Subscribers []lagSubscriber `json:"subscribers"`
}

type lagServer struct {
	Address     string `json:"address"`
	Error       string `json:"error,omitempty"`
	Upstream    string `json:"upstream,omitempty"`
	Subscribers uint32 `json:"subscribers"`
	Behind      *lag   `json:"behind_ms"`
}

type lagHolder struct {
	Behind      *lag   `json:"behind_ms"`
	Cause       string `json:"cause"`
	Store       uint64 `json:"store,omitempty"`
	Region      uint64 `json:"region,omitempty"`
	Transaction uint64 `json:"transaction,omitempty,string"`
	Start       Key    `json:"start"`
	End         Key    `json:"end"`
}

type lagSubscriber struct {
	// Unread is how far it is behind what its range allows.
	Unread  *lag   `json:"unread_ms"`
	State   string `json:"state"`
	Name    string `json:"name,omitempty"`
	Address string `json:"address"`
	Server  string `json:"server"`
	Start   Key    `json:"start"`
	End     Key    `json:"end"`
}

// lag is in milliseconds.
type lag int64

func behind(resolved, now region.Timestamp) *lag {
	if resolved == 0 {
		return nil
	}
	return new(lag(max(now.Time().UnixMilli()-resolved.Time().UnixMilli(), 0)))
}

func (l *lag) String() string {
	if l == nil {
		return "unknown"
	}
	return (time.Duration(*l) * time.Millisecond).String()
}

func (cmd *lagCmd) Run(ctx context.Context, env *Env) error {
	keys, err := cmd.keyRange()
	if err != nil {
		return err
	}
	return cmd.withClient(env, func(c *client.Client) error {
		addresses, err := c.FeedServers(ctx)
		if err != nil {
			return err
		}
		if len(addresses) == 0 {
			return errors.New(`no feed server is running; start one with "quarry feed"`)
		}
		now := region.TimestampAt(time.Now())
		var report lagReport
		for _, feed := range survey.Feeds(ctx, addresses, env.TLS, &quarryv1.LagRequest{Range: wire.RangeToProto(keys), Limit: cmd.Limit}) {
			report.add(feed.Address, feed.Lag, feed.Err, now)
		}
		slices.SortStableFunc(report.Subscribers, func(a, b lagSubscriber) int { return cmp.Compare(*b.Unread, *a.Unread) })
		report.Subscribers = report.Subscribers[:min(len(report.Subscribers), int(cmd.Limit))]
		for i := range report.Holders {
			span, err := c.Locate(ctx, report.Holders[i].Start)
			if err != nil {
				return err
			}
			report.Holders[i].Region = span.ID
		}
		return env.Print(report, report.write)
	})
}

func (r *lagReport) add(address string, answer *quarryv1.LagResponse, err error, now region.Timestamp) {
	if err != nil {
		r.Servers = append(r.Servers, lagServer{Address: address, Error: err.Error()})
		return
	}
	status := answer.GetStatus()
	r.Servers = append(r.Servers, lagServer{
		Address: address, Upstream: status.GetUpstream(), Subscribers: status.GetSubscribers(),
		Behind: behind(region.Timestamp(status.GetResolved()), now),
	})
	// Two servers that both capture see the same causes.
	if len(r.Holders) == 0 {
		for _, h := range answer.GetHolders() {
			r.Holders = append(r.Holders, lagHolder{
				Behind: behind(region.Timestamp(h.GetResolved()), now), Cause: h.GetCause(), Store: h.GetStore(),
				Transaction: h.GetTransaction(), Start: h.GetRange().GetStart(), End: h.GetRange().GetEnd(),
			})
		}
	}
	for _, s := range answer.GetSubscribers() {
		r.Subscribers = append(r.Subscribers, lagSubscriber{
			Unread: behind(max(region.Timestamp(s.GetResolved()), 1), region.Timestamp(s.GetAvailable())), State: s.GetState(),
			Name: s.GetLabel(), Address: s.GetAddress(), Server: address, Start: s.GetRange().GetStart(), End: s.GetRange().GetEnd(),
		})
	}
}

func (r *lagReport) write(w io.Writer) {
	orDash := func(id uint64) string {
		if id == 0 {
			return "-"
		}
		return fmt.Sprint(id)
	}
	fmt.Fprintln(w, "BEHIND\tHELD BY\tSTORE\tREGION\tTRANSACTION\tFROM KEY")
	for _, h := range r.Holders {
		start, _ := keytext.Bounds(region.Range{Start: h.Start})
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", h.Behind, text(h.Cause), orDash(h.Store), orDash(h.Region), orDash(h.Transaction), start)
	}
	if len(r.Subscribers) > 0 {
		fmt.Fprintln(w, "\nUNREAD\tSUBSCRIBER\tNAME\tSTATE\tFEED SERVER\tRANGE")
	}
	for _, s := range r.Subscribers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", s.Unread, text(s.Address), text(cmp.Or(s.Name, "-")), text(s.State), text(s.Server),
			keytext.Range(region.Range{Start: s.Start, End: s.End}))
	}
	fmt.Fprintln(w, "\nFEED SERVER\tALL KEYS BEHIND\tSUBSCRIBERS\tSOURCE")
	for _, s := range r.Servers {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", text(s.Address), s.Behind, s.Subscribers, text(cmp.Or(s.Error, s.Upstream, "the stores")))
	}
}
