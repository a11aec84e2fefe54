package reading

import (
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/budget"
)

// Message is a pointer to a protobuf message.
type Message[T any] interface {
	*T
	proto.Message
}

// Decode returns the request in body, or a refusal.
func Decode[T any, Request Message[T]](body []byte) (Request, error) {
	request := Request(new(T))
	return request, refusal.Invalid.If(proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, request))
}

// Append encodes a response.
func Append(out []byte, m proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(out, m)
}

// List makes an Open of a function that lists from the state's tables.
func List[T any, Request Message[T], Response proto.Message](answer func(Request) Response) Open {
	return Try(func(request Request) (Response, error) { return answer(request), nil })
}

// Try is List for a function that can refuse.
func Try[T any, Request Message[T], Response proto.Message](answer func(Request) (Response, error)) Open {
	return func(c Codec, body []byte) (Read, error) {
		request, err := Decode[T, Request](body)
		return Read{job: budget.Job{Large: true}, answer: func(out []byte) ([]byte, error) {
			response, err := security.Answer(c.limits(), request, answer)
			if err != nil {
				return out, err
			}
			return Append(out, response)
		}}, err
	}
}

// Small marks a read whose answer is a few numbers, so that it waits behind no watch or listing.
func Small(open Open) Open {
	return func(codec Codec, body []byte) (Read, error) {
		read, err := open(codec, body)
		read.job.Large = false
		return read, err
	}
}

// TrimPage ends a page of a list once it has pageBytes.
func TrimPage[T proto.Message](page []T, more bool) ([]T, bool) {
	size := 0
	for i, record := range page {
		if size >= pageBytes {
			return page[:i], true
		}
		size += proto.Size(record)
	}
	return page, more
}
