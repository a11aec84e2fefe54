package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/probe"
)

type lagCmd struct {
	clusterFlags
	rangeFlags
	Limit uint32 `default:"5" positive:"" help:"Most causes, subscribers and named subscriptions to list."`
}

// lagReport gives every lag in milliseconds. Where nothing is resolved yet it is null.
type lagReport struct {
	Servers     []lagServer     `json:"servers"`
	Holders     []lagHolder     `json:"holders"`
	Subscribers []lagSubscriber `json:"subscribers"`
	Checkpoints []lagCheckpoint `json:"checkpoints"`
}

// lagCheckpoint is a named subscription, or a part of one. A sink whose destination is down shows here, though it still reads.
type lagCheckpoint struct {
	Name   string `json:"name"`
	Behind *lag   `json:"behind_ms"`
	Start  Key    `json:"start"`
	End    Key    `json:"end"`
	Worker string `json:"worker,omitempty"`
}

type lagServer struct {
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
	// Shard is null if the server holds none.
	Shard          *lagRange `json:"shard"`
	CapturedRanges uint32    `json:"captured_ranges"`
	RelayedStores  uint32    `json:"relayed_stores"`
	GivingWay      bool      `json:"giving_way"`
	Subscribers    uint32    `json:"subscribers"`
	Behind         *lag      `json:"behind_ms"`
}

type lagRange struct {
	Start Key `json:"start"`
	End   Key `json:"end"`
}

// describe says what the server captures, or why it does not.
func (s *lagServer) describe() string {
	switch {
	case s.Error != "":
		return text(s.Error)
	case s.GivingWay:
		return "stuck or cut off: giving way"
	case s.Shard == nil:
		return "none"
	default:
		return keytext.Range(region.Range{Start: s.Shard.Start, End: s.Shard.End})
	}
}

type lagHolder struct {
	Behind      *lag   `json:"behind_ms"`
	Cause       string `json:"cause"`
	Store       uint64 `json:"store,omitempty,string"`
	Region      uint64 `json:"region,omitempty,string"`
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

// atLeast takes in a feed server's own measure, which holds while timestamps are ahead of the clock.
func (l *lag) atLeast(millis uint64) *lag {
	if l == nil {
		return nil
	}
	return new(max(*l, lag(millis)))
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
	return cmd.withClock(ctx, env, func(c *client.Client, agreed clusterClock) error {
		addresses, err := c.FeedServers(ctx)
		if err != nil {
			return err
		}
		if len(addresses) == 0 {
			return errors.New(`no feed server is running; start one with "quarry feed"`)
		}
		now := region.TimestampAt(agreed.now())
		var report lagReport
		for _, feed := range probe.Feeds(ctx, addresses, env.TLS, &quarryv1.LagRequest{Range: wire.RangeToProto(keys), Limit: cmd.Limit}) {
			report.add(feed.Address, feed.Lag, feed.Err, now)
		}
		slices.SortStableFunc(report.Subscribers, func(a, b lagSubscriber) int { return cmp.Compare(*b.Unread, *a.Unread) })
		report.Subscribers = report.Subscribers[:min(len(report.Subscribers), int(cmd.Limit))]
		report.Holders = worstHolders(report.Holders, int(cmd.Limit))
		for i := range report.Holders {
			span, err := c.Locate(ctx, report.Holders[i].Start)
			if err != nil {
				return err
			}
			report.Holders[i].Region = span.ID
		}
		named, err := c.Subscriptions(ctx)
		if err != nil {
			return err
		}
		report.addCheckpoints(named, keys, int(cmd.Limit), now)
		if err := env.Print(report, report.write); err != nil {
			return err
		}
		if !slices.ContainsFunc(report.Servers, func(s lagServer) bool { return s.Error == "" }) {
			return errors.New("no feed server answers")
		}
		return nil
	})
}

func (r *lagReport) addCheckpoints(named []client.NamedSubscription, keys region.Range, limit int, now region.Timestamp) {
	type row struct {
		client.SubscriptionPart
		name string
	}
	var rows []row
	for _, s := range named {
		if len(s.Parts) == 0 {
			s.Parts = []client.SubscriptionPart{{Range: s.Range, Checkpoint: s.Checkpoint}}
		}
		for _, part := range s.Parts {
			rows = append(rows, row{part, s.Name})
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.Checkpoint, b.Checkpoint) })
	for _, s := range rows {
		if s.Range.Overlaps(keys) && len(r.Checkpoints) < limit {
			r.Checkpoints = append(r.Checkpoints, lagCheckpoint{s.name, behind(s.Checkpoint, now), s.Range.Start, s.Range.End, s.Worker})
		}
	}
}

func (r *lagReport) add(address string, answer *quarryv1.LagResponse, err error, now region.Timestamp) {
	if err != nil {
		r.Servers = append(r.Servers, lagServer{Address: address, Error: err.Error()})
		return
	}
	status := answer.GetStatus()
	server := lagServer{
		Address: address, Subscribers: status.GetSubscribers(), Behind: behind(region.Timestamp(status.GetResolved()), now).atLeast(status.GetOvertakenMillis()),
		CapturedRanges: status.GetCapturedRanges(), RelayedStores: status.GetRelayedStores(), GivingWay: status.GetGivingWay(),
	}
	if shard := status.GetShard(); shard != nil {
		server.Shard = &lagRange{Start: shard.GetStart(), End: shard.GetEnd()}
	}
	r.Servers = append(r.Servers, server)
	for _, h := range answer.GetHolders() {
		r.Holders = append(r.Holders, lagHolder{
			Behind: behind(region.Timestamp(h.GetResolved()), now).atLeast(h.GetOvertakenMillis()), Cause: h.GetCause(), Store: h.GetStore(),
			Transaction: h.GetTransaction(), Start: h.GetRange().GetStart(), End: h.GetRange().GetEnd(),
		})
	}
	for _, s := range answer.GetSubscribers() {
		r.Subscribers = append(r.Subscribers, lagSubscriber{
			Unread: behind(max(region.Timestamp(s.GetResolved()), 1), region.Timestamp(s.GetAvailable())).atLeast(s.GetUnreadMillis()), State: s.GetState(),
			Name: s.GetLabel(), Address: s.GetAddress(), Server: address, Start: s.GetRange().GetStart(), End: s.GetRange().GetEnd(),
		})
	}
}

// worstHolders returns the holders that are furthest behind. Servers that capture the same keys see
// the same causes, and each is kept once.
func worstHolders(all []lagHolder, limit int) (worst []lagHolder) {
	slices.SortStableFunc(all, func(a, b lagHolder) int { return cmp.Compare(b.Behind.orForever(), a.Behind.orForever()) })
	for _, h := range all {
		seen := slices.ContainsFunc(worst, func(kept lagHolder) bool {
			return kept.Cause == h.Cause && kept.Store == h.Store && kept.Transaction == h.Transaction && bytes.Equal(kept.Start, h.Start)
		})
		if !seen && len(worst) < limit {
			worst = append(worst, h)
		}
	}
	return worst
}

func (l *lag) orForever() lag {
	if l == nil {
		return math.MaxInt64
	}
	return *l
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
	if len(r.Checkpoints) > 0 {
		fmt.Fprintln(w, "\nCHECKPOINT BEHIND\tSUBSCRIPTION\tRANGE\tWORKER")
	}
	for _, s := range r.Checkpoints {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", s.Behind, text(s.Name), keytext.Range(region.Range{Start: s.Start, End: s.End}), text(cmp.Or(s.Worker, "-")))
	}
	fmt.Fprintln(w, "\nFEED SERVER\tBEHIND\tSUBSCRIBERS\tRELAYED STORES\tSHARD")
	for _, s := range r.Servers {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", text(s.Address), s.Behind, s.Subscribers, s.RelayedStores, s.describe())
	}
}
