package port

import (
	"encoding/binary"
	"errors"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// Part is some of an encoded message, for the SendMsg of a method of Services. gRPC holds what it is given
// until that is written, so a long message that is given whole stays in memory as long as the client likes.
//
// Nothing else may be sent between a message's parts. A handler that cannot send the last must Disconnect,
// since a client takes a call that ends within a message for a fault of the protocol.
type Part struct {
	// First says that it begins a message of Length bytes.
	First  bool
	Length int
	// Data is freed once it is written.
	Data mem.BufferSlice
}

func (p Part) send(stream grpc.ServerStream) error {
	defer p.Data.Free()
	var header []byte
	if p.First {
		header = binary.BigEndian.AppendUint32([]byte{0}, uint32(p.Length))
	}
	return WriterOf(stream)(header, p.Data)
}

// WriterOf returns the Write of gRPC's transport stream, whose last parameter has an internal type. It sends bytes
// as they are, so each message needs its five-byte prefix.
func WriterOf(stream grpc.ServerStream) func(header []byte, data mem.BufferSlice) error {
	write := reflect.ValueOf(grpc.ServerTransportStreamFromContext(stream.Context())).MethodByName("Write")
	if !write.IsValid() || write.Type().NumIn() != 3 {
		return func([]byte, mem.BufferSlice) error { return errors.New("its streams cannot write part of a message") }
	}
	options := reflect.Zero(write.Type().In(2))
	return func(header []byte, data mem.BufferSlice) error {
		err, _ := reflect.TypeAssert[error](write.Call([]reflect.Value{reflect.ValueOf(header), reflect.ValueOf(data), options})[0])
		return err
	}
}
