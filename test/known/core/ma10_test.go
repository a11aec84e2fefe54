//go:build known

package cases

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// crawlingLink carries about 32 KiB a second.
type crawlingLink struct{ net.Conn }

func (l crawlingLink) Write(p []byte) (int, error) {
	defer time.Sleep(time.Duration(len(p)) * time.Second / (32 << 10))
	return l.Conn.Write(p)
}

// longReportBeside sends a message of 2 MiB while each of some hosts sends one of the longest over a slow link.
func longReportBeside(t *testing.T, slowHosts byte) {
	k := newCluster(t, 1)
	send := func(ctx context.Context, bytes int, options ...grpc.DialOption) quarryv1.MapService_ReportClient {
		conn, err := grpc.NewClient(k.replicas[0].address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		stream, err := quarryv1.NewMapServiceClient(conn).Report(ctx)
		must(t, err)
		padded := new(quarryv1.ReportRequest)
		padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, bytes)))
		must(t, stream.Send(padded))
		return stream
	}
	for host := range slowHosts {
		send(t.Context(), region.MaxMessageBytes-1024, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 11, 255, 1+host)}}).DialContext(ctx, "tcp", address)
			return crawlingLink{conn}, err
		}))
	}
	time.Sleep(2 * time.Second)

	// The slow ones are cut off after 18 s.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := send(ctx, 2<<20).Recv(); err != nil {
		t.Fatalf("a store on a good link got no answer: %v", err)
	}
}

func TestMA10_TwoSlowHostsDoNotHoldUpAnothersLongReport(t *testing.T) { longReportBeside(t, 2) }

func TestMA10_Control(t *testing.T) { longReportBeside(t, 1) }
