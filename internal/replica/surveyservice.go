package replica

import (
	"context"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// surveyService holds the operations of surveys. It is also the surveyor's way to the log.
type surveyService struct{ *Server }

func (s surveyService) Write(ctx context.Context, kind state.Kind, payload []byte) ([]byte, error) {
	return s.writes.Write(ctx, kind, payload)
}

func (s surveyService) ClusterID() uint64 { return s.node.ClusterID() }

func (s surveyService) Leads() bool { return s.writes.MayPropose(state.CommitPlan) == nil }

func (s surveyService) BeginSurvey(ctx context.Context, request *quarryv1.BeginSurveyRequest) (*quarryv1.BeginSurveyResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.BeginSurvey, request, new(quarryv1.BeginSurveyResponse))
}

func (s surveyService) AbandonSurvey(ctx context.Context, request *quarryv1.AbandonSurveyRequest) (*quarryv1.AbandonSurveyResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.AbandonSurvey, request, new(quarryv1.AbandonSurveyResponse))
}

func (s surveyService) GetSurvey(ctx context.Context, _ *quarryv1.GetSurveyRequest) (*quarryv1.GetSurveyResponse, error) {
	if err := s.writes.Lead(ctx); err != nil {
		return nil, err
	}
	return s.surveyor.Status(), nil
}

func (s surveyService) FinishSurvey(ctx context.Context, request *quarryv1.FinishSurveyRequest) (*quarryv1.FinishSurveyResponse, error) {
	if err := s.writes.Lead(ctx); err != nil {
		return nil, err
	}
	if err := s.door.GuardPlan(ctx, request); err != nil {
		return nil, err
	}
	return &quarryv1.FinishSurveyResponse{}, s.surveyor.Finish(request)
}

func (s surveyService) AnswerSurvey(ctx context.Context, request *quarryv1.AnswerSurveyRequest) (*quarryv1.AnswerSurveyResponse, error) {
	if err := s.writes.Lead(ctx); err != nil {
		return nil, err
	}
	return s.surveyor.Answer(ctx, request)
}

func (s surveyService) GetPlan(request *quarryv1.GetPlanRequest) *quarryv1.GetPlanResponse {
	return s.state.PlanPage(s.node.ClusterID(), request.GetStore(), int(request.GetPage()))
}

func (s surveyService) ClaimFirst(ctx context.Context, request *quarryv1.ClaimFirstRequest) (*quarryv1.ClaimFirstResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ClaimFirst, request, new(quarryv1.ClaimFirstResponse))
}
