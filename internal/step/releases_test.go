package step_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
)

func TestThisProtocolHasThisBehaviourAsItsFloor(t *testing.T) {
	if got := step.BehaviourAt[version.Protocol]; got != step.Behaviour {
		t.Errorf("its floor is %d, so the last release's entries could be hits again", got)
	}
}

func fieldsOf(kind reflect.Type) (names []string) {
	for kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice {
		kind = kind.Elem()
	}
	if kind.Kind() != reflect.Struct || kind == reflect.TypeFor[step.Handling]() {
		return nil
	}
	for field := range kind.Fields() {
		names = append(append(names, field.Name), fieldsOf(field.Type)...)
	}
	return names
}

func TestEachFieldOfACommandIsKnownToTheLastReleasesBuilders(t *testing.T) {
	const known = "[Platform CPUs Timeout Run Env Name Value Outputs Name Path Recipe Workspace Mounts Name Path " +
		"Dir Portable Root Directories Discard Wrapper Run IfPresent IfTwins Traits Unreproducible " +
		"Reports Name Path Seals Action Key Dir Paths Unrecorded Asker Enclosed Fetch Integrity Hash Sum URLs Handling]"
	if got := fmt.Sprint(fieldsOf(reflect.TypeFor[step.Command]())); got != known {
		t.Errorf("the last release's builders refuse a new field. Keep it from their leases, and then list it:\n%s", got)
	}
}
