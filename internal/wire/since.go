package wire

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Every fact is checked on every scheduler. Reading its encoding takes a fifth of the time that reflection does.

// Fits reports whether a program of some protocol knows all that a message holds.
// It leaves the refusal of one that cannot be encoded to whoever encodes it.
func Fits(message proto.Message, protocol int) bool {
	data, err := proto.Marshal(message)
	return err != nil || len(Within(data, message, protocol)) == len(data)
}

// Within takes the encoding of a message of some kind. It returns that, or a shorter copy without the
// fields, at any depth, that came after a protocol or that this program lacks. It leaves out what is malformed.
func Within(data []byte, kind proto.Message, protocol int) []byte {
	descriptor := kind.ProtoReflect().Descriptor()
	cached, _ := layouts.Load(descriptor)
	s, known := cached.(*layout)
	if !known {
		s = layoutOf(descriptor, map[protoreflect.MessageDescriptor]*layout{})
		layouts.Store(descriptor, s)
	}
	return s.within(data, protocol)
}

// A layout has the fields of a message, by their numbers. None of ours has a number above a few hundred.
type layout struct{ fields []datedField }

type datedField struct {
	known   bool
	since   int
	message *layout // nil for a scalar
}

var layouts sync.Map // by protoreflect.MessageDescriptor

func since(field protoreflect.FieldDescriptor) int {
	protocol, _ := proto.GetExtension(field.Options(), E_Since).(int32)
	return int(protocol)
}

func layoutOf(message protoreflect.MessageDescriptor, met map[protoreflect.MessageDescriptor]*layout) *layout {
	if message != nil && met[message] == nil {
		s := new(layout)
		met[message] = s
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			s.fields = append(s.fields, make([]datedField, max(int(field.Number())+1-len(s.fields), 0))...)
			s.fields[field.Number()] = datedField{true, since(field), layoutOf(field.Message(), met)}
		}
	}
	return met[message]
}

func (s *layout) field(number protowire.Number) datedField {
	if int(number) < len(s.fields) {
		return s.fields[number]
	}
	return datedField{}
}

func (s *layout) within(data []byte, protocol int) []byte {
	var kept []byte // of data[:from]
	from, at := 0, 0
	for at < len(data) {
		number, kind, length := protowire.ConsumeField(data[at:])
		if length < 0 {
			break
		}
		if field := s.field(number); !field.known || field.since > protocol {
			kept, from = append(kept, data[from:at]...), at+length
		} else if field.message != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data[at:])
			whole, _ := protowire.ConsumeBytes(data[at+tag:])
			if part := field.message.within(whole, protocol); len(part) < len(whole) {
				kept, from = protowire.AppendBytes(append(kept, data[from:at+tag]...), part), at+length
			}
		}
		at += length
	}
	if from == 0 {
		return data[:at]
	}
	return append(kept, data[from:at]...)
}
