package message_test

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/message"
)

func TestMessagesArePlainData(t *testing.T) {
	seen := map[reflect.Type]bool{reflect.TypeFor[time.Time](): true}
	var check func(path string, kind reflect.Type)
	check = func(path string, kind reflect.Type) {
		if seen[kind] || kind.Implements(reflect.TypeFor[proto.Message]()) {
			return
		}
		switch seen[kind] = true; kind.Kind() {
		case reflect.Func, reflect.Chan, reflect.Interface, reflect.UnsafePointer, reflect.Map:
			t.Errorf("%s is a %v, which could not cross a network as it is", path, kind)
		case reflect.Pointer, reflect.Slice, reflect.Array:
			check(path, kind.Elem())
		case reflect.Struct:
			for field := range kind.Fields() {
				if field.IsExported() {
					check(path+"."+field.Name, field.Type)
				} else if name := kind.Name() + "." + field.Name; name != "Task.label" && name != "Group.labels" {
					// Those two are made from the other fields.
					t.Errorf("%s hides the field %s", path, field.Name)
				}
			}
		default:
		}
	}
	for _, each := range []any{
		message.Requests{}, message.Answers{}, message.Orders{}, message.Report{}, message.Loans{},
	} {
		check(reflect.TypeOf(each).Name(), reflect.TypeOf(each))
	}
}
