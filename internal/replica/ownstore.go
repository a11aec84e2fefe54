package replica

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// storesRequest returns the type of a method's request if a store makes it in its own name, and otherwise nil.
// That is so of every request that names a store, and that a store may make but a reader may not.
func storesRequest(method string) protoreflect.MessageType {
	if (security.Identity{Role: security.Store}).May(method) != nil || (security.Identity{Role: security.Reader}).May(method) == nil {
		return nil
	}
	request := typeOf(describe(method).Input())
	if _, named := storeNamedBy(request.Zero().Interface()); !named {
		return nil
	}
	return request
}

func describe(method string) protoreflect.MethodDescriptor {
	described, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	if err != nil {
		panic(err)
	}
	return described.(protoreflect.MethodDescriptor)
}

func typeOf(message protoreflect.MessageDescriptor) protoreflect.MessageType {
	found, err := protoregistry.GlobalTypes.FindMessageByName(message.FullName())
	if err != nil {
		panic(err)
	}
	return found
}

func storeNamedBy(request proto.Message) (store uint64, named bool) {
	switch request := request.(type) {
	case interface{ GetStore() uint64 }:
		return request.GetStore(), true
	case interface{ GetStore() *quarryv1.Store }:
		return request.GetStore().GetId(), true
	default:
		return 0, false
	}
}

// checkStore refuses a request in the name of a store that the caller does not speak for.
func (o *operation) checkStore(caller security.Identity, body []byte) error {
	if o.storesRequest == nil {
		return nil
	}
	request := o.storesRequest.New().Interface()
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, request); err != nil {
		return refusal.Invalid.If(err)
	}
	store, _ := storeNamedBy(request)
	return caller.SpeaksFor(store)
}
