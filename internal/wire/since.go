package wire

import (
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Fits reports whether a program of some protocol knows all that a message holds.
func Fits(message proto.Message, protocol int) bool {
	fits := true
	eachNewer(message.ProtoReflect(), protocol, func(protoreflect.Message, protoreflect.FieldDescriptor) { fits = false })
	return fits
}

// Within returns the message if it Fits, and otherwise a copy of the part that does.
func Within[M proto.Message](message M, protocol int) M {
	if Fits(message, protocol) {
		return message
	}
	message = proto.CloneOf(message)
	eachNewer(message.ProtoReflect(), protocol, func(holder protoreflect.Message, field protoreflect.FieldDescriptor) {
		if field == nil {
			holder.SetUnknown(nil)
		} else {
			holder.Clear(field)
		}
	})
	return message
}

// eachNewer visits the fields that came after a protocol, at any depth. nil stands for those that this program lacks.
func eachNewer(m protoreflect.Message, protocol int, visit func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	if len(m.GetUnknown()) > 0 {
		visit(m, nil)
	}
	for _, f := range worthALook(m.Descriptor()) {
		field := f.field
		switch {
		case !m.Has(field):
		case f.since > protocol:
			visit(m, field)
		case field.Message() == nil || field.IsMap() && field.MapValue().Message() == nil:
		case field.IsMap():
			for _, value := range m.Get(field).Map().Range {
				eachNewer(value.Message(), protocol, visit)
			}
		case field.IsList():
			list := m.Get(field).List()
			for i := range list.Len() {
				eachNewer(list.Get(i).Message(), protocol, visit)
			}
		default:
			eachNewer(m.Get(field).Message(), protocol, visit)
		}
	}
}

type datedField struct {
	field protoreflect.FieldDescriptor
	since int
}

var datedFields sync.Map // of []datedField, by protoreflect.MessageDescriptor

func since(field protoreflect.FieldDescriptor) int {
	protocol, _ := proto.GetExtension(field.Options(), E_Since).(int32)
	return int(protocol)
}

// worthALook returns the fields that have a `since`, or hold messages.
func worthALook(message protoreflect.MessageDescriptor) []datedField {
	cached, known := datedFields.Load(message)
	fields, _ := cached.([]datedField)
	if !known {
		for i := range message.Fields().Len() {
			if field := message.Fields().Get(i); field.Message() != nil || since(field) > 0 {
				fields = append(fields, datedField{field, since(field)})
			}
		}
		datedFields.Store(message, fields)
	}
	return fields
}
