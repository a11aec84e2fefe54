package admin

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// onBehalf is a connection with the server's own certificate. It keeps each call to the limits of the HTTP caller that it is made for.
type onBehalf struct{ conn grpc.ClientConnInterface }

func (o onBehalf) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	wanted := response.(proto.Message)
	answer, err := security.Answer(security.PeerOf(ctx).Limits, request.(proto.Message), func(request proto.Message) (proto.Message, error) {
		answer := wanted.ProtoReflect().New().Interface()
		return answer, o.conn.Invoke(ctx, method, request, answer, options...)
	})
	if err == nil {
		proto.Merge(wanted, answer)
	}
	return security.LogIfDenied(ctx, method, err)
}

func (onBehalf) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, refusal.Denied.Because("this HTTP port carries no streams")
}
