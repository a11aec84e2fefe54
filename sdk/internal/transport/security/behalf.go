package security

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// behalfHeader has the Holder for whom a feed server calls. longestBehalf keeps it within a call's metadata.
	behalfHeader, longestBehalf = "quarry-on-behalf-of-bin", 10 << 10
	// issuedHeader has when that holder's certificate was issued, in Unix milliseconds.
	issuedHeader = "quarry-on-behalf-issued"
)

// unsentLimits is the context key of a principal's limits that were too long for the header.
type unsentLimits struct{}

// OnBehalfOf returns a context whose calls about named subscriptions are judged as the caller's own, if a feed server makes them
// through KeepToPrincipal. Replicas before cluster version 8 would take them for the feed server's.
func OnBehalfOf(ctx context.Context, caller Identity) context.Context {
	if caller.unchecked {
		return ctx
	}
	if len(caller.Holder()) > longestBehalf {
		ctx, caller.Limits = context.WithValue(ctx, unsentLimits{}, caller.Limits), nil
	}
	if caller.certificate != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, issuedHeader, strconv.FormatInt(Issued(caller.certificate).UnixMilli(), 10))
	}
	return metadata.AppendToOutgoingContext(ctx, behalfHeader, caller.Holder())
}

// KeepToPrincipal is a gRPC client's interceptor. It applies the limits that OnBehalfOf could not pass on to the replica.
func KeepToPrincipal(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	limits, _ := ctx.Value(unsentLimits{}).(*Limits)
	if limits == nil || !mayBeOnBehalf(method) {
		return invoke(ctx, method, request, response, conn, options...)
	}
	err := limits.Invoke(proto.Clone(request.(proto.Message)), response.(proto.Message), func(request, response proto.Message) error {
		return invoke(ctx, method, request, response, conn, options...)
	})
	if err != nil {
		return limits.ScreenRefusal(refusal.From(err))
	}
	return nil
}

func mayBeOnBehalf(method string) bool {
	return method == pb.FeedRegistryService_SaveSubscription_FullMethodName || method == pb.FeedRegistryService_ListSubscriptions_FullMethodName
}

// agency says that an Identity is only a feed server's word.
type agency struct {
	server Identity
	// issued is when the holder's certificate was, or zero if the server did not say.
	issued time.Time
}

// AsPrincipal returns a context in which PeerOf is whoever a feed server calls for, if it does. A feed server is trusted with
// every change, and so with consuming named subscriptions, but it can speak for nobody in any other call.
func AsPrincipal(ctx context.Context, method string) context.Context {
	if !mayBeOnBehalf(method) {
		return ctx
	}
	named := metadata.ValueFromIncomingContext(ctx, behalfHeader)
	if len(named) == 0 || PeerOf(ctx).Role != Feed {
		return ctx
	}
	var principal Identity
	role, name, _ := strings.Cut(named[0], " ")
	if uri, err := url.Parse(role); err == nil {
		principal = IdentityIn(&x509.Certificate{URIs: []*url.URL{uri}, Subject: pkix.Name{CommonName: name}})
	}
	principal.agent = &agency{server: PeerOf(ctx)}
	for _, text := range metadata.ValueFromIncomingContext(ctx, issuedHeader) {
		millis, _ := strconv.ParseInt(text, 10, 64) // What cannot be read is the earliest.
		principal.agent.issued = time.UnixMilli(millis)
	}
	return WithCaller(ctx, principal)
}

// CheckAgency refuses a save that a feed server makes for another, unless it only consumes. revocationOf is the cluster's, of which the server may have yet to hear.
func (id Identity) CheckAgency(save *pb.SaveSubscriptionRequest, revocationOf func(name string) *pb.Revocation) error {
	switch given := save.GetSubscription(); {
	case id.agent == nil:
		return nil
	case save.GetResumeToken() == 0 && given.GetFencingToken() == 0, save.GetWorker() != nil, given.GetOwner() != "", given.GetTtlMillis() != 0:
		return refusal.Denied.Because("a feed server may resume a subscription for its caller and save its checkpoint, and nothing else")
	case !id.agent.issued.IsZero() && id.agent.issued.UnixMilli() < revocationOf(id.name).GetBeforeMillis():
		return refusal.Revoked(id.name)
	default:
		return nil
	}
}
