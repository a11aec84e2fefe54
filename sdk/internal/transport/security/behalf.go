package security

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"strings"

	"google.golang.org/grpc/metadata"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// behalfHeader has the Holder for whom a feed server calls. longestBehalf keeps it within a call's metadata.
const behalfHeader, longestBehalf = "quarry-on-behalf-of-bin", 10 << 10

// OnBehalfOf returns a context whose calls about named subscriptions are judged as the caller's own, if a feed server makes them.
// Replicas before cluster version 8 would take them for the feed server's.
func OnBehalfOf(ctx context.Context, caller Identity) (context.Context, error) {
	switch holder := caller.Holder(); {
	case caller.unchecked:
		return ctx, nil
	case len(holder) > longestBehalf:
		return nil, refusal.Denied.Because("this certificate's prefixes are too long for a feed server to act for it: use one with fewer")
	default:
		return metadata.AppendToOutgoingContext(ctx, behalfHeader, holder), nil
	}
}

// AsPrincipal returns a context in which PeerOf is whoever a feed server calls for, if it does. A feed server is trusted with
// every change, and so with named subscriptions, but it can speak for nobody in any other call.
func AsPrincipal(ctx context.Context, method string) context.Context {
	if method != pb.FeedRegistryService_SaveSubscription_FullMethodName && method != pb.FeedRegistryService_ListSubscriptions_FullMethodName {
		return ctx
	}
	named := metadata.ValueFromIncomingContext(ctx, behalfHeader)
	if len(named) == 0 || PeerOf(ctx).Role != Feed {
		return ctx
	}
	role, name, _ := strings.Cut(named[0], " ")
	uri, err := url.Parse(role)
	if err != nil {
		return WithCaller(ctx, Identity{})
	}
	return WithCaller(ctx, IdentityIn(&x509.Certificate{URIs: []*url.URL{uri}, Subject: pkix.Name{CommonName: name}}))
}
