package replica

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// shortAnswerBytes is more than an answer with no page takes. Only such a one has reason to wait for the log.
const shortAnswerBytes = 1 << 10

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

// answerSurvey decodes one page at a time. Every store sends its own at once, and they would take every core, and ten times their length in memory.
func (s surveyService) answerSurvey() func(context.Context, []byte) (proto.Message, error) {
	turn := semaphore.NewWeighted(1)
	answer := call(func(ctx context.Context, request *quarryv1.AnswerSurveyRequest) (*quarryv1.AnswerSurveyResponse, error) {
		return s.surveyor.Answer(ctx, request)
	})
	return func(ctx context.Context, body []byte) (proto.Message, error) {
		if err := s.writes.Lead(ctx); err != nil {
			return nil, err
		}
		if len(body) > shortAnswerBytes {
			if err := turn.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer turn.Release(1)
		}
		return answer(ctx, body)
	}
}

func (s surveyService) GetPlan(request *quarryv1.GetPlanRequest) *quarryv1.GetPlanResponse {
	return s.state.PlanPage(s.node.ClusterID(), request.GetStore(), int(request.GetPage()))
}

func (s surveyService) ClaimFirst(ctx context.Context, request *quarryv1.ClaimFirstRequest) (*quarryv1.ClaimFirstResponse, error) {
	return writing.WriteMessage(ctx, s.writes, state.ClaimFirst, request, new(quarryv1.ClaimFirstResponse))
}
