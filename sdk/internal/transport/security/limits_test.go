package security

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// words returns, in order, every key of up to so many bytes from a small alphabet.
func words(length int) []string {
	all := []string{""}
	for i := 0; len(all[i]) < length; i++ {
		for _, letter := range []string{"\x00", "a", "b", "c", "d", "\xff"} {
			all = append(all, all[i]+letter)
		}
	}
	return slices.Sorted(slices.Values(all))
}

func TestLimitsAgreeWithAskingOfEachKeyWhetherItHasAPrefix(t *testing.T) {
	random, ends, keys := rand.New(rand.NewPCG(1, 2)), words(2), words(3)
	for range 3000 {
		var prefixes [][]byte
		for range 1 + random.IntN(3) {
			prefixes = append(prefixes, []byte([]string{"a", "b", "c", "aa", "ab", "b\xff", "\xff", "\xff\xff"}[random.IntN(8)]))
		}
		limits, err := NewLimits(prefixes...)
		require.NoError(t, err)
		isOwn := func(key string) bool {
			return slices.ContainsFunc(prefixes, func(prefix []byte) bool { return strings.HasPrefix(key, string(prefix)) })
		}
		in := func(r region.Range) (all, own []string) {
			all = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !r.Contains([]byte(key)) })
			return all, slices.DeleteFunc(slices.Clone(all), func(key string) bool { return !isOwn(key) })
		}
		end := func() []byte { return []byte(ends[max(0, random.IntN(len(ends)+8)-8)]) }
		asked := region.Range{Start: end(), End: end()}
		if asked.Validate() != nil {
			continue
		}
		all, own := in(asked)
		require.Equal(t, len(all) == len(own), limits.Holds(asked), "%q %q", prefixes, asked)
		require.Equal(t, isOwn(string(asked.Start)), limits.CheckQueries([]region.Query{{Key: asked.Start}}) == nil)

		clipped, found := limits.Clip(asked)
		require.Equal(t, len(own) > 0, found)
		if shown, shownOwn := in(clipped); found {
			require.Equal(t, own, shownOwn)
			require.True(t, isOwn(shown[0]) && isOwn(shown[len(shown)-1]), "%q %q %q", prefixes, asked, clipped)
		}

		narrowed, err := limits.Narrow(asked)
		if given, _ := in(narrowed); err != nil {
			require.ErrorIs(t, err, refusal.Denied)
			require.NotEqual(t, all, own)
		} else if require.Equal(t, own, given); len(asked.Start) > 0 && len(asked.End) > 0 {
			require.Equal(t, asked, narrowed, "only open ends are moved")
		}
	}
}

func holderOf(t *testing.T, uris ...string) Identity {
	certificate := new(x509.Certificate)
	for _, text := range uris {
		uri, err := url.Parse(text)
		require.NoError(t, err)
		certificate.URIs = append(certificate.URIs, uri)
	}
	return IdentityIn(certificate)
}

func TestLimitsComeBackFromACertificateOrGiveItNoRole(t *testing.T) {
	limits, err := NewLimits([]byte("t/a b&prefix=+%/"), []byte("\x00\xff"))
	require.NoError(t, err)
	for _, role := range []Role{Reader, Subscriber} {
		id := Identity{Role: role, Limits: limits}
		require.Equal(t, id, holderOf(t, "spiffe://other", id.URI().String()))
	}
	for _, uris := range [][]string{
		{"quarry://reader?prefix=a"}, {"quarry://limited-reader"}, {"quarry://limited-reader?prefix="}, {"quarry://limited-reader?prefix=a&prefix="},
		{"quarry://limited-reader?prefixes=a"}, {"quarry://limited-reader?prefix=a&except=ab"}, {"quarry://limited-reader?prefix=a;b"},
		{"quarry://limited-admin?prefix=a"}, {"quarry://limited-feed?prefix=a"},
		{"quarry://limited-reader?prefix=org#acme/"}, {"quarry://limited-reader?prefix=org&"}, {"quarry://limited-reader/t/acme?prefix=t"},
		{"quarry://reader#prefix=a"}, {"quarry://reader?Prefix=a"}, {"quarry://reader/t/acme/"}, {"quarry://limited@reader"}, {"quarry://store/1-9#5"},
		{"quarry://reader", "quarry://limited-reader?prefix=a"}, {"quarry://limited-reader?prefix=a", "quarry://admin"},
	} {
		require.False(t, holderOf(t, uris...).HasRole(), uris)
	}
}

func TestAPrefixThatEndsInAHashIsNotCutShort(t *testing.T) {
	const written = "quarry://limited-reader?prefix=org#"
	names, err := asn1.Marshal([]asn1.RawValue{{Class: asn1.ClassContextSpecific, Tag: 6, Bytes: []byte(written)}})
	require.NoError(t, err)
	uri, err := url.Parse(written)
	require.NoError(t, err)
	require.False(t, IdentityIn(&x509.Certificate{URIs: []*url.URL{uri}, Extensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}}).HasRole())
}

func TestLimitsAddNothingToARoleAndRefuseWhatHasNoRule(t *testing.T) {
	subscriber, reader := holderOf(t, "quarry://limited-subscriber?prefix=a"), holderOf(t, "quarry://limited-reader?prefix=a")
	require.NoError(t, subscriber.May(OpSubscribe))
	require.ErrorIs(t, reader.May(OpSubscribe), refusal.Denied)
	for _, operation := range []string{OpRaft, OpRead, OpCapture, OpGateway, OpReadKeys, OpWriteKeys, OpProfile, "/quarry.v1.SimStoreService/Put", "new"} {
		require.ErrorIs(t, subscriber.May(operation), refusal.Denied, operation)
	}
	_, err := Answer(reader.Limits, new(pb.GetRiskRequest), func(*pb.GetRiskRequest) (*pb.GetRiskResponse, error) { panic("it was called") })
	require.ErrorIs(t, err, refusal.Denied)
}

func TestAKeyThatARuleKnowsNothingOfIsNotShown(t *testing.T) {
	limits := holderOf(t, "quarry://limited-reader?prefix=a").Limits
	for key, shown := range map[string]bool{"a1": true, "b": true, "b1": false} {
		stores := &pb.ListStoresResponse{Stores: []*pb.Store{{}, {Kept: []*pb.Region{{Range: &pb.KeyRange{End: []byte(key)}}}}}}
		answer, err := Answer(limits, new(pb.ListStoresRequest), func(*pb.ListStoresRequest) (*pb.ListStoresResponse, error) { return stores, nil })
		require.Equal(t, shown, err == nil, key)
		require.Equal(t, shown, answer != nil, key)
	}
}
