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
		if f.oneof != nil {
			if set := m.WhichOneof(f.oneof); set != nil {
				f = f.members[set.Number()]
			}
		}
		field := f.field
		switch {
		case field == nil || !m.Has(field):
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

// A datedField may instead stand for a oneof, since a fact has dozens of kinds to ask about.
type datedField struct {
	oneof   protoreflect.OneofDescriptor
	members map[protoreflect.FieldNumber]datedField
	field   protoreflect.FieldDescriptor
	since   int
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
			field := message.Fields().Get(i)
			dated, oneof := datedField{field: field, since: since(field)}, field.ContainingOneof()
			switch {
			case field.Message() == nil && dated.since == 0:
			case oneof == nil:
				fields = append(fields, dated)
			default:
				if len(fields) == 0 || fields[len(fields)-1].oneof != oneof { // its members are adjacent
					fields = append(fields, datedField{oneof: oneof, members: map[protoreflect.FieldNumber]datedField{}})
				}
				fields[len(fields)-1].members[field.Number()] = dated
			}
		}
		datedFields.Store(message, fields)
	}
	return fields
}
