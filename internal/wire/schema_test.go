package wire

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quarrylabs/quarry/internal/version"
)

// Off, since a released schema must not change. Turn it on once, in a release's tree, before raising the protocol.
// See journal/upgrades.md.
var freeze = flag.Bool("freeze", false, "write this protocol's schema to testdata")

// A schema has the type of each field, by its message and number, and of each method.
type schema map[string]string

func keyOf(field protoreflect.FieldDescriptor) string {
	return fmt.Sprint(field.ContainingMessage().FullName(), " ", field.Number())
}

func collect(message protoreflect.MessageDescriptor, fields map[string]protoreflect.FieldDescriptor) {
	for i := range message.Fields().Len() {
		if field := message.Fields().Get(i); fields[keyOf(field)] == nil {
			if fields[keyOf(field)] = field; field.Message() != nil {
				collect(field.Message(), fields)
			}
		}
	}
}

func presentSchema() schema {
	all, fields := schema{}, map[string]protoreflect.FieldDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("quarry.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Messages().Len() {
			collect(file.Messages().Get(i), fields)
		}
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				m := methods.Get(j)
				all[string(m.FullName())] = fmt.Sprintf("%s %t %s %t",
					m.Input().Name(), m.IsStreamingClient(), m.Output().Name(), m.IsStreamingServer())
			}
		}
		return true
	})
	for key, field := range fields {
		if all[key] = fmt.Sprint(field.Cardinality(), field.Kind()); field.Message() != nil {
			all[key] += " " + string(field.Message().Name())
		}
	}
	return all
}

// breaches says what would keep a program with an earlier schema from working with this one.
func breaches(earlier schema) (found []string) {
	present, inFacts := presentSchema(), map[string]protoreflect.FieldDescriptor{}
	for key, kind := range earlier {
		if present[key] != kind {
			found = append(found, key+" has gone or changed")
		}
	}
	collect(new(Fact).ProtoReflect().Descriptor(), inFacts)
	for key, field := range inFacts {
		if earlier[key] == "" && earlier.hasFieldsOf(field.ContainingMessage()) && since(field) != version.Protocol {
			found = append(found, fmt.Sprintf("%s needs [(since) = %d]", key, version.Protocol))
		}
	}
	return found
}

func (s schema) hasFieldsOf(message protoreflect.MessageDescriptor) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(key string) bool {
		return strings.HasPrefix(key, string(message.FullName())+" ")
	})
}

func TestMessagesChangeOnlyByAdditionAndNewFactsAreGated(t *testing.T) {
	path := func(protocol int) string { return fmt.Sprintf("testdata/protocol-%d.json", protocol) }
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatalf("%v: in the last release's tree, run: go test ./internal/wire -freeze", err)
		}
	}
	if *freeze {
		data, err := json.MarshalIndent(presentSchema(), "", "")
		check(err)
		check(os.MkdirAll("testdata", 0o750))
		check(os.WriteFile(path(version.Protocol), data, 0o600))
	}
	if version.Oldest == version.Protocol {
		t.Skip("no earlier release works with this one")
	}
	var released schema
	data, err := os.ReadFile(path(version.Oldest))
	check(err)
	check(json.Unmarshal(data, &released))
	for _, breach := range breaches(released) {
		t.Error(breach)
	}
}

func TestABreachOfTheSchemaIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		key, was string
		breaches int
	}{
		"a new kind of fact":        {"quarry.v1.Fact 3", "", 1},
		"a new field deep in facts": {"quarry.v1.BuildRequest 4", "", 1},
		"a new field elsewhere":     {"quarry.v1.ProbeResponse 2", "", 0},
		"a deleted field":           {"quarry.v1.ProbeResponse 9999", "optional bool", 1},
		"another type":              {"quarry.v1.ProbeResponse 2", "optional string", 1},
		"a deleted method":          {"quarry.v1.Remedies.Gone", "A false B false", 1},
	} {
		earlier := presentSchema()
		if earlier[test.key] = test.was; test.was == "" {
			delete(earlier, test.key)
		}
		if found := breaches(earlier); len(found) != test.breaches {
			t.Errorf("%s: %q", name, found)
		}
	}
}
