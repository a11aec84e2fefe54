package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

const surveyPoll = 100 * time.Millisecond

// The causes for which Survey ends with no plan.
var (
	// ErrUnanswered means that some stores have not answered in time, or cannot.
	ErrUnanswered = errors.New("not every store has answered")
	// ErrKeysLost means that some keys have no owner, and GiveUpKeys was not set.
	ErrKeysLost = errors.New("some keys have no owner")
	// ErrUnidentified means that a server listens where the cluster that this one was restored from had a replica, and may be that replica.
	ErrUnidentified error = refusal.ErrUnidentified
)

// SurveyConfig is for Survey.
type SurveyConfig struct {
	// Wait is how long a cluster that serves waits for the answers: a minute if it is 0, and at most an hour. No region
	// moves meanwhile. A closed cluster waits for good.
	Wait time.Duration
	// GiveUpKeys accepts the loss of the keys that have no owner. They are granted anew, from a spare or empty, and their feeds expire.
	GiveUpKeys bool
	// Prefer picks among copies: each lost key starts from the first of these that has it. If several stores have copies
	// of a key, and none of those is listed, Survey is ErrInvalid, and describes them.
	Prefer []PreferredCopy
	// Unrelated are addresses for which ErrUnidentified is not returned, on the caller's word that no store can use an old replica there.
	Unrelated []string
	// OnStatus, if set, is called ten times a second.
	OnStatus func(SurveyStatus)
}

// PreferredCopy is a store's copy of a region, or with Region 0, all its copies.
type PreferredCopy struct{ Store, Region uint64 }

// SurveyStatus says where the cluster stands in surveys.
type SurveyStatus struct {
	// Survey is the number of the one under way, and Generation that of the last whose plan this cluster committed. Either may be 0.
	Survey, Generation uint64
	// HasClaims says that the cluster's stores keep claims.
	HasClaims bool
	// Due says why a survey is needed, if the cluster can tell.
	Due string
	// Refused are the stores that are up, and say that the map keeps refusing a region that they serve.
	Refused []uint64
	// Stores is how many the survey asks. Awaited have yet to answer, and Unable are those of them whose program answers no surveys.
	Stores          int
	Awaited, Unable []uint64
	// Obstacle says why there can be no plan until the operator acts.
	Obstacle string
	// Plan is set soon after every store has answered.
	Plan *PlanSummary
	// last is the plan of Generation.
	last *PlanSummary
}

// PlanSummary says what a plan does.
type PlanSummary struct {
	// Kept is how many claims or copies stay as they are, Outranked how many claims become spares, and Lost how many ranges have no owner.
	Kept, Outranked, Lost int
	// FirstLost has up to 100 of those.
	FirstLost []LostKeys
	// Stuck is how many replicated copies have keys for which no copy had a leader, or enough peers left to elect one.
	// FirstStuck has up to 100 of them. Such keys are lost only once those stores have been given up too.
	Stuck      int
	FirstStuck []StuckKeys
	// Choice, unless it is empty, describes the copies among which Prefer must pick.
	Choice string
	id     uint64
}

// StuckKeys are served by nobody, though Store has a copy.
type StuckKeys struct {
	Range region.Range
	Store uint64
}

// LostKeys have no owner.
type LostKeys struct {
	Range region.Range
	// Store is granted them. FromSpare says that it has a copy to start from, which may be old.
	Store     uint64
	FromSpare bool
	// Contested says that other stores have copies too, so that Store is not settled yet.
	Contested bool
}

// SurveyStatus asks the leader.
func (c *Client) SurveyStatus(ctx context.Context) (SurveyStatus, error) {
	r, err := unary(ctx, c, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.GetSurvey, new(quarryv1.GetSurveyRequest))
	status := SurveyStatus{
		Survey: r.GetState().GetSurvey(), Generation: r.GetState().GetGeneration(), HasClaims: r.GetHasClaims(), Due: r.GetDue(), Refused: r.GetRefused(),
		Stores: int(r.GetStores()), Awaited: r.GetAwaited(), Unable: r.GetUnable(), Obstacle: r.GetObstacle(),
	}
	status.Plan, status.last = summaryFromProto(r.GetPlan()), summaryFromProto(r.GetLastPlan())
	return status, err
}

func summaryFromProto(p *quarryv1.PlanSummary) *PlanSummary {
	if p == nil {
		return nil
	}
	summary := &PlanSummary{Kept: int(p.GetKept()), Outranked: int(p.GetOutranked()), Lost: int(p.GetLost()), Stuck: int(p.GetStuck()), Choice: p.GetChoice(), id: p.GetId()}
	for _, lost := range p.GetFirstLost() {
		summary.FirstLost = append(summary.FirstLost, LostKeys{wire.RangeFromProto(lost.GetRange()), lost.GetStore(), lost.GetFromSpare(), lost.GetContested()})
	}
	for _, stuck := range p.GetFirstStuck() {
		summary.FirstStuck = append(summary.FirstStuck, StuckKeys{wire.RangeFromProto(stuck.GetRange()), stuck.GetStore()})
	}
	return summary
}

// Survey asks every store what it holds, and commits the plan, which opens a closed cluster. It takes up a survey that is
// under way, and outlasts a change of leader. It is for administrators.
//
// It returns the survey's last status, with the plan that was committed. That is nil only if a replica of an earlier
// release committed it for another caller. After an error it has tried to abandon the survey, unless the cluster is closed. An
// Obstacle is ErrInvalid, and so is an old cluster that still answers, as for Name. The stores adopt the plan within one of their reports.
func (c *Client) Survey(ctx context.Context, config SurveyConfig) (SurveyStatus, error) {
	if len(config.Prefer) > 0 {
		if err := c.refuseOldCluster(ctx); err != nil {
			return SurveyStatus{}, err
		}
	}
	request := &quarryv1.BeginSurveyRequest{WaitMillis: config.Wait.Milliseconds()}
	begun, err := unary(ctx, c, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.BeginSurvey, request)
	if err != nil {
		return SurveyStatus{}, err
	}
	last := SurveyStatus{Survey: begun.GetSurvey()}
	if err = c.conduct(ctx, config, &last); err != nil {
		// Its deadline ends it otherwise.
		request := &quarryv1.AbandonSurveyRequest{Survey: last.Survey}
		_, _ = unary(context.WithoutCancel(ctx), c, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.AbandonSurvey, request)
	}
	return last, err
}

// conduct keeps in last the survey's status from before it ended.
func (c *Client) conduct(ctx context.Context, config SurveyConfig, last *SurveyStatus) error {
	for {
		status, err := c.SurveyStatus(ctx)
		switch {
		case err != nil:
			return err
		case status.Generation >= last.Survey:
			last.Generation, last.HasClaims, last.Awaited, last.Unable = status.Generation, status.HasClaims, nil, nil
			last.Plan = cmp.Or(status.last, last.Plan)
			return nil
		case status.Survey == 0:
			return ErrUnanswered
		}
		if *last = status; config.OnStatus != nil {
			config.OnStatus(status)
		}
		switch {
		case status.Obstacle != "":
			return fmt.Errorf("%w: %s", ErrInvalid, status.Obstacle)
		case len(status.Unable) > 0 && len(status.Unable) == len(status.Awaited):
			return ErrUnanswered
		case status.Plan == nil:
		case status.Plan.Lost > 0 && !config.GiveUpKeys:
			return ErrKeysLost
		default:
			request := &quarryv1.FinishSurveyRequest{Plan: status.Plan.id, GiveUpKeys: config.GiveUpKeys, Unrelated: config.Unrelated}
			for _, preferred := range config.Prefer {
				request.Preferred = append(request.Preferred, &quarryv1.PreferredCopy{Store: preferred.Store, Region: preferred.Region})
			}
			_, err := unary(ctx, c, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.FinishSurvey, request)
			if err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
		}
		if !wake.Sleep(ctx, surveyPoll) {
			return context.Cause(ctx)
		}
	}
}
