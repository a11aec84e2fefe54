package port

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

const (
	// requestBytes is the longest request of a method that asks for no more. It holds three keys.
	requestBytes = 64 << 10
	// callBytes is about what an open call's goroutine takes. One with a stream of requests can also
	// have a window's worth unread, and as much of its answers unwritten.
	callBytes, streamingBytes = 16 << 10, 2 * StreamWindowBytes
	// A request costs the budget callCost. Past callPatience it takes a spare turn, since a refused health check would pass for a failed server.
	callCost, callPatience = 120 * time.Microsecond, time.Second
)

// Services is a gRPC server whose methods are bounded unless they ask for more. The caller's role
// and the request's length are checked before that is received, and an open call is charged to its connection.
// On a port that has a budget, each request waits for a turn.
type Services struct {
	// Server takes the simulator's services, of which only the caller's role is checked.
	*grpc.Server
	allowances map[string]Allowance
	served     map[string]bool
}

// Allowance is what a method has beyond the default.
type Allowance struct {
	// RequestBytes, if set, is its longest request.
	RequestBytes int
	// OwnAccount says that its handler bounds the calls whose request has been received.
	OwnAccount bool
}

// Allow must be called before the method's service is registered.
func (s *Services) Allow(method string, more Allowance) { s.allowances[method] = more }

// RegisterService serves every method as a stream, since gRPC receives the request of any other by itself.
func (s *Services) RegisterService(service *grpc.ServiceDesc, server any) {
	methods, own := slices.Clone(service.Streams), !strings.HasPrefix(service.ServiceName, "grpc.")
	for _, unary := range service.Methods {
		methods = append(methods, grpc.StreamDesc{StreamName: unary.MethodName, Handler: func(server any, stream grpc.ServerStream) error {
			var limit grpc.UnaryServerInterceptor
			if own {
				limit = withinLimits
			}
			response, err := unary.Handler(server, stream.Context(), stream.RecvMsg, limit)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}})
	}
	for i, method := range methods {
		name := "/" + service.ServiceName + "/" + method.StreamName
		allowed := s.allowances[name]
		allowed.RequestBytes = cmp.Or(allowed.RequestBytes, requestBytes)
		methods[i].Handler = func(server any, stream grpc.ServerStream) error {
			// gRPC calls no interceptor for a stream with one request and one answer.
			if err := security.PeerOf(stream.Context()).May(name); err != nil {
				return err
			}
			call := &boundedCall{ServerStream: stream, allowed: allowed, oneRequest: !method.ClientStreams, own: own, charge: charge{conn: connOf(stream.Context())}}
			defer call.charge.set(0)
			call.hold(0)
			return method.Handler(server, call)
		}
	}
	s.RegisterRaw(service, methods, server)
}

// withinLimits runs a call under the rule for its caller's limits, if it has any.
func withinLimits(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	return security.Answer(security.PeerOf(ctx).Limits, request.(proto.Message), func(request proto.Message) (proto.Message, error) {
		answer, err := handle(ctx, request)
		response, _ := answer.(proto.Message)
		return response, err
	})
}

// RegisterRaw serves a service by handlers that check the caller's role, receive with NextLength and
// Receive, and bound their open calls. It charges only for metadata, and logs their denials.
func (s *Services) RegisterRaw(service *grpc.ServiceDesc, methods []grpc.StreamDesc, server any) {
	for i, method := range methods {
		name := "/" + service.ServiceName + "/" + method.StreamName
		methods[i].Handler = func(server any, stream grpc.ServerStream) error {
			metadata := charge{conn: connOf(stream.Context())}
			metadata.set(unusualMetadataBytes(stream.Context()))
			defer metadata.set(0)
			return security.LogIfDenied(stream.Context(), name, method.Handler(server, stream))
		}
	}
	s.Server.RegisterService(&grpc.ServiceDesc{ServiceName: service.ServiceName, HandlerType: service.HandlerType, Streams: methods, Metadata: service.Metadata}, server)
}

// guard lets a stream through to its method if the caller's role allows that, and answers for a method that is not served.
func (s *Services) guard(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !s.served[info.FullMethod] {
		return refuseUnknown(server, stream)
	}
	if err := security.PeerOf(stream.Context()).May(info.FullMethod); err != nil {
		return security.LogIfDenied(stream.Context(), info.FullMethod, err)
	}
	return handle(server, stream)
}

// listServed must follow the last registration.
func (s *Services) listServed() {
	s.served = map[string]bool{}
	for name, service := range s.GetServiceInfo() {
		for _, method := range service.Methods {
			s.served["/"+name+"/"+method.Name] = true
		}
	}
}

// refuseUnknown is gRPC's own answer, after a turn.
func refuseUnknown(_ any, stream grpc.ServerStream) error {
	call := &boundedCall{ServerStream: stream, charge: charge{conn: connOf(stream.Context())}}
	defer call.charge.set(0)
	call.hold(0)
	call.pace()
	method, _ := grpc.MethodFromServerStream(stream)
	return status.Errorf(codes.Unimplemented, "unknown method %s", method)
}

type boundedCall struct {
	grpc.ServerStream
	allowed    Allowance
	oneRequest bool
	charge     charge
	// own says that the method is Quarry's.
	own bool
}

// hold charges for the call, and for a request of this length.
func (c *boundedCall) hold(length int) {
	if !c.oneRequest {
		length += streamingBytes
	}
	c.charge.set(callBytes + length)
}

func (c *boundedCall) SendMsg(message any) error {
	if part, ok := message.(Part); ok {
		return part.send(c)
	}
	return c.ServerStream.SendMsg(message)
}

// pace waits for the connection's turn in the budget, or else for a spare one. It refuses nothing. A connection's calls
// wait one after another, or it would gain a turn for each that it kept open.
func (c *boundedCall) pace() {
	conn := c.charge.conn
	if conn.client == nil && c.own || conn.pacing.Acquire(c.Context(), 1) != nil {
		return
	}
	defer conn.pacing.Release(1)
	if !hadTurn(c.Context(), conn.client, callCost, callPatience) && conn.passed.Swap(true) {
		awaitSpareTurn(c.Context())
	}
}

func (c *boundedCall) RecvMsg(request any) error {
	defer c.pace()
	length, err := NextLength(c)
	switch {
	case c.oneRequest && errors.Is(err, io.EOF):
		return refusal.Invalid.Because("the call has no request")
	case err != nil:
		return err
	case length > c.allowed.RequestBytes:
		c.hold(StreamWindowBytes)
		return refusal.Invalid.Because("a request of %d bytes is past the limit of %d", length, c.allowed.RequestBytes)
	}
	// It is held as it came, and then as it was decoded.
	c.hold(2 * length)
	pieces, err := Receive(c, length, c.oneRequest)
	if err != nil {
		return err
	}
	defer pieces.Free()
	if err := proto.Unmarshal(pieces.Materialize(), request.(proto.Message)); err != nil {
		return refusal.Invalid.Because("the request cannot be decoded: %v", err)
	}
	if c.allowed.OwnAccount {
		c.charge.set(0)
	}
	return nil
}
