package port

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"reflect"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"quarry.example/quarry/internal/transport/refusal"
)

// messageReader is the part of gRPC's transport stream that RecvMsg calls. RecvMsg itself takes in a
// whole message, of up to 16 MiB on each of a thousand streams, before a handler can learn its length.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(length int) (mem.BufferSlice, error)
}

// checkGRPC says why readerOf or a Part would fail, if it would. The stream's type is internal to gRPC, so
// the compiler cannot tell.
var checkGRPC = sync.OnceValue(checkStreamsAre[messageReader])

// checkStreamsAre makes one call, in memory, to see gRPC's stream.
func checkStreamsAre[T any]() error {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if _, ok := grpc.ServerTransportStreamFromContext(stream.Context()).(T); !ok {
			return fmt.Errorf("its streams are no %v", reflect.TypeFor[T]())
		}
		return Part{First: true}.send(stream)
	}))
	defer server.Stop()
	listener := bufconn.Listen(1 << 10)
	go func() { _ = server.Serve(listener) }()
	conn, err := grpc.NewClient("passthrough:///self", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err == nil {
		defer conn.Close()
		err = conn.Invoke(context.Background(), "/self/Check", new(emptypb.Empty), new(emptypb.Empty), grpc.WaitForReady(true))
	}
	if err != nil {
		return fmt.Errorf("this program was built with gRPC %s, with which it cannot serve: %w", grpc.Version, err)
	}
	return nil
}

func readerOf(stream grpc.ServerStream) messageReader {
	return grpc.ServerTransportStreamFromContext(stream.Context()).(messageReader)
}

// NextLength waits for the next message of a stream, and returns its length or io.EOF. Until Receive
// is called, the client can send no more of it than the stream's window.
func NextLength(stream grpc.ServerStream) (int, error) {
	var header [5]byte // whether it is compressed, and its length
	if err := readerOf(stream).ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	if header[0] != 0 {
		return 0, refusal.Invalid.Because("messages must not be compressed")
	}
	return int(binary.BigEndian.Uint32(header[1:])), nil
}

// Receive returns the message that NextLength found, undecoded, for the caller to free. If it must be
// the last, Receive also waits for the client to say so.
func Receive(stream grpc.ServerStream, length int, last bool) (mem.BufferSlice, error) {
	message, err := readerOf(stream).Read(length)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, refusal.Invalid.Because("the call ends within a message")
	}
	if err != nil || !last {
		return message, err
	}
	if _, err = NextLength(stream); errors.Is(err, io.EOF) {
		return message, nil
	}
	message.Free()
	if err == nil {
		err = refusal.Invalid.Because("the call takes one request")
	}
	return nil, err
}

// RawCodec is the protobuf codec, except that it sends a mem.BufferSlice as it is, and frees it.
func RawCodec() encoding.CodecV2 { return rawCodec{encoding.GetCodecV2(proto.Name)} }

type rawCodec struct{ encoding.CodecV2 }

func (c rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, ok := message.(mem.BufferSlice); ok {
		return encoded, nil
	}
	return c.CodecV2.Marshal(message)
}
