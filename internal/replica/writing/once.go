package writing

import (
	"bytes"
	"context"
	"errors"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/once"
)

// longestChange bounds a change of members, which goes on when its caller hangs up.
const longestChange = 30 * time.Second

// Call answers a request.
type Call = func(ctx context.Context, request []byte) (proto.Message, error)

// try is a call that came with a write ID.
type try struct {
	once.Write
	// response is the name of the method's response. The command that gives one is the write itself, and
	// any other that the handler runs is only a step towards it.
	response string
	// logged says that the handler's answer came from the log.
	logged bool
}

type tryKey struct{}

func tryOf(ctx context.Context) *try {
	t, _ := ctx.Value(tryKey{}).(*try)
	return t
}

func isOutcome(err error) bool {
	return err == nil || !refusal.Retryable(err) && !errors.Is(err, refusal.Forgotten) && !errors.Is(err, context.Canceled)
}

// Once runs a call of a method. If its metadata has a write ID, the write takes effect once, and each try
// gets that outcome. A handler need only return what WriteMessage gave it, or else refuse.
func (s *Service) Once(ctx context.Context, method string, call Call, request []byte) (proto.Message, error) {
	ids := metadata.ValueFromIncomingContext(ctx, wire.WriteIDHeader)
	if len(ids) == 0 {
		return call(ctx, request)
	}
	id, err := wire.ParseWriteID(ids[0])
	if err == nil {
		err = s.MayPropose(state.Once)
	}
	if err != nil {
		return nil, err
	}
	if id.After == 0 {
		return nil, once.ErrForgotten
	}
	t := &try{Write: once.NameWrite(security.PeerOf(ctx).Holder(), method, id), response: path.Base(method) + "Response"}
	response, err := call(context.WithValue(ctx, tryKey{}, t), request)
	if !t.logged && err != nil && isOutcome(err) {
		// What the handler found may be an earlier try's work. If not, no later try may find otherwise.
		response, err = s.settle(ctx, t, once.Outcome(nil, err))
	}
	if t.logged && isOutcome(err) {
		// Only gRPC has trailers.
		_ = grpc.SetTrailer(ctx, metadata.Pairs(wire.SettledTrailer, "true"))
	}
	return response, err
}

// writeAnswering is Write for a command that gives this kind of response.
func (s *Service) writeAnswering(ctx context.Context, kind state.Kind, payload []byte, response proto.Message) ([]byte, error) {
	if t := tryOf(ctx); t != nil && t.response == string(response.ProtoReflect().Descriptor().Name()) {
		return s.writeOnce(ctx, t, kind, payload)
	}
	return s.Write(ctx, kind, payload)
}

func (s *Service) writeOnce(ctx context.Context, t *try, kind state.Kind, payload []byte) ([]byte, error) {
	t.logged = true
	if err := s.MayPropose(kind); err != nil {
		return nil, err
	}
	return s.Write(ctx, state.Once, t.Try(kind, payload))
}

// settle gives a write an outcome unless it has one, and returns the one that it has.
func (s *Service) settle(ctx context.Context, t *try, outcome []byte) (proto.Message, error) {
	body, err := s.writeOnce(ctx, t, state.Settle, outcome)
	// It is only passed on, so its type need not be known.
	response := new(emptypb.Empty)
	response.ProtoReflect().SetUnknown(body)
	return response, err
}

// ChangingMembers readies for Once a call that works on the consensus node, and not by a command. Such a change
// must do nothing if it is already made, since a leader can be lost between making it and saving its outcome.
func (s *Service) ChangingMembers(change Call) Call {
	return func(ctx context.Context, request []byte) (proto.Message, error) {
		t := tryOf(ctx)
		if t == nil {
			return change(ctx, request)
		}
		t.logged = true
		// A try that comes meanwhile would be refused, for the very change that it asks for.
		shared, err, _ := s.changes.Do(t.Key(), func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestChange)
			defer cancel()
			return s.changeOnce(ctx, t, change, request)
		})
		response, _ := shared.(proto.Message)
		return response, err
	}
}

// BeganUnderAnotherLeader says whether an earlier try of this call's write asked the same of another replica.
func (s *Service) BeganUnderAnotherLeader(ctx context.Context) (bool, error) {
	t := tryOf(ctx)
	if t == nil {
		return false, nil
	}
	self := wire.AppendUints(nil, s.node.Status().ID)
	first, err := s.Write(ctx, state.Once, t.Note("leader").Try(state.Settle, once.Outcome(self, nil)))
	return err == nil && !bytes.Equal(first, self), err
}

func (s *Service) changeOnce(ctx context.Context, t *try, change Call, request []byte) (proto.Message, error) {
	if earlier, err := s.settle(ctx, t, nil); !errors.Is(err, once.ErrNoOutcome) {
		return earlier, err
	}
	response, refused := change(ctx, request)
	if !isOutcome(refused) {
		return nil, refused
	}
	answer, err := proto.Marshal(response)
	if err != nil {
		return nil, err
	}
	// A leader that has handed over cannot save this, so the caller tries its successor, who can.
	return s.settle(ctx, t, once.Outcome(answer, refused))
}
