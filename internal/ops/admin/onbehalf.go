package admin

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// onBehalf is a connection with the server's own certificate. It keeps each call to the limits of the HTTP caller that it is made for.
type onBehalf struct {
	conn grpc.ClientConnInterface
	// feed is nil unless that is what the server is.
	feed quarryv1.FeedServiceServer
}

func (o onBehalf) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	err := security.PeerOf(ctx).Limits.Invoke(request.(proto.Message), response.(proto.Message), func(request, response proto.Message) error {
		// Which subscribers a caller may know of is for the server to say, and over the connection it would see only itself.
		if asked, isLag := request.(*quarryv1.LagRequest); isLag && o.feed != nil {
			lag, err := o.feed.Lag(ctx, asked)
			proto.Merge(response, lag)
			return err
		}
		return o.conn.Invoke(ctx, method, request, response, options...)
	})
	return security.LogIfDenied(ctx, method, err)
}

func (onBehalf) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, refusal.Denied.Because("this HTTP port carries no streams")
}
