package client

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// A page of an answer ends at answerPageBytes, and a report names up to maxTakers.
const answerPageBytes, maxTakers = 256 << 10, 256

// ClaimFirst has the cluster's first plan grant every key to a store that this client has registered, if the cluster has
// never had a region, a plan or a restore. Otherwise it does nothing, so a store with no plan may call it at every start.
// The grant arrives as any other does, by [Client.AdoptPlan] or [Client.RunStore].
func (c *Client) ClaimFirst(ctx context.Context, store uint64) error {
	request := &quarryv1.ClaimFirstRequest{Store: store, Session: c.timestamps.session.Load()}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.ClaimFirst, request)
	return err
}

// AdoptPlan has a store adopt the cluster's last plan, if there is one that it lacks. RunStore does so too: call this before
// that, and before the store serves anything.
func (c *Client) AdoptPlan(ctx context.Context, store uint64, holder Holder) error {
	var plan Plan
	for page := uint32(0); ; page++ {
		request := &quarryv1.GetPlanRequest{Store: store, Page: page}
		response, err := unary(ctx, c, anyReplica, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.GetPlan, request)
		name := response.GetPlan()
		if err != nil || name == nil || holder.Standing().Plan.is(name.GetCluster(), name.GetGeneration()) {
			return err
		}
		if page > 0 && !plan.is(name.GetCluster(), name.GetGeneration()) {
			return c.AdoptPlan(ctx, store, holder)
		}
		plan.PlanName, plan.LostBefore = PlanName{name.GetCluster(), name.GetGeneration(), name.GetRoster()}, region.Timestamp(response.GetLostBefore())
		for _, keys := range response.GetPage().GetOutranked() {
			plan.Outranked = append(plan.Outranked, wire.RangeFromProto(keys))
		}
		for _, grant := range response.GetPage().GetGrants() {
			plan.Grants = append(plan.Grants, Grant{wire.RegionFromProto(grant.GetRegion()), grant.GetSpare()})
		}
		if response.GetMore() {
			continue
		}
		// Without marks, this may be an empty or older disk of a store that has carried its grants out.
		standing := holder.Standing()
		answered, _ := c.answered.Load(store)
		if !standing.KeepsClaims && !c.timestamps.marked.Load() && (answered != plan.Generation || !plan.is(standing.Cluster, standing.Survey)) {
			plan.Grants = nil
		}
		// Whoever has the plan knows which stores were removed before it.
		if err := c.keepRoll(ctx, store, holder); err != nil {
			return err
		}
		return holder.Adopt(ctx, plan)
	}
}

func (p PlanName) is(cluster, generation uint64) bool {
	return p.Cluster == cluster && p.Generation == generation
}

// respondent keeps one store in step with surveys.
type respondent struct {
	client *Client
	store  uint64
	holder Holder
	// listed is the survey for which claims were listed. Every page of an answer comes from that one list.
	listed uint64
	claims []Claim
}

// run follows the newest state whenever it is told, until ctx ends.
func (r *respondent) run(ctx context.Context, told wake.Signal, newest *atomic.Pointer[quarryv1.SurveyState]) {
	for {
		select {
		case <-told:
			// What fails is tried again after the next report. The leader shows the operator why it refused an answer.
			if state := newest.Load(); r.client.refreshRoll(ctx, r.store, r.holder) == nil {
				_ = r.follow(ctx, state)
			}
		case <-ctx.Done():
			return
		}
	}
}

// follow acts on what the cluster last told the store. Each call must be given a later state than the last.
func (r *respondent) follow(ctx context.Context, state *quarryv1.SurveyState) error {
	cluster := r.client.ClusterID()
	if state.GetGeneration() != 0 && !r.holder.Standing().Plan.is(cluster, state.GetGeneration()) {
		// The plan that this fetches may be newer than the state, whose survey is then over.
		return r.client.AdoptPlan(ctx, r.store, r.holder)
	}
	if state.GetSurvey() != r.listed {
		r.listed, r.claims = 0, nil
	}
	switch standing := r.holder.Standing(); {
	case state.GetSurvey() != 0:
		return r.answer(ctx, cluster, state.GetSurvey(), standing)
	case standing.Paused && (standing.Cluster == cluster || !standing.KeepsClaims):
		// Only a cluster without claims can follow a restore and ask no survey.
		return r.holder.Resume(ctx)
	default:
		return nil
	}
}

// answer sends the pages that the leader lacks.
func (r *respondent) answer(ctx context.Context, cluster, survey uint64, standing Standing) error {
	request := &quarryv1.AnswerSurveyRequest{Store: r.store, Session: r.client.timestamps.session.Load(), Survey: survey}
	if joined := max(standing.Survey, standing.Plan.Generation); joined > survey || joined == survey && standing.Cluster != cluster {
		request.Joined = joined
	}
	for {
		held, err := unary(ctx, r.client, leaderOnly, quarryv1.NewSurveyServiceClient, quarryv1.SurveyServiceClient.AnswerSurvey, request)
		if err != nil || held.GetComplete() || request.GetJoined() != 0 {
			return err
		}
		if r.listed != survey {
			if r.claims, err = r.holder.Join(ctx, cluster, survey); err != nil {
				return err
			}
			r.client.answered.Store(r.store, survey)
			// A second RunStore of one process may find a list that the first began.
			r.listed, held.Offset = survey, 0
		}
		request.Page = answerPage(r.claims, held.GetOffset(), standing)
	}
}

func answerPage(claims []Claim, offset uint64, standing Standing) *quarryv1.AnswerPage {
	page, size := &quarryv1.AnswerPage{Offset: offset}, 0
	for _, claim := range claims[min(offset, uint64(len(claims))):] {
		if size >= answerPageBytes {
			return page
		}
		r := &claim.Region
		listed := &quarryv1.Claim{
			Region: wire.CopyToProto(r), Released: uint64(claim.Released), Taker: claim.Taker, Spare: claim.Spare, Generation: claim.Generation, Doubted: claim.Doubted,
		}
		if listed.Region.Id = r.ID; claim.Doubted && !standing.KeepsClaims {
			listed.Region.Peers, listed.Swapping = r.Peers, claim.Swapping
		}
		if claim.Rejoined != (region.Mark{}) {
			listed.Rejoined = wire.MarkToProto(claim.Rejoined)
		}
		page.Claims, size = append(page.Claims, listed), size+proto.Size(listed)
	}
	page.Last = true
	page.Plan = &quarryv1.PlanName{Cluster: standing.Plan.Cluster, Generation: standing.Plan.Generation, Roster: standing.Plan.Roster}
	return page
}
