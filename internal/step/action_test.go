package step

import (
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAnActionSurvivesItsEncoding(t *testing.T) {
	action := &Action{Key: content.Digest{1}, Dir: "w", Paths: []string{"d", "d/f"}, Unrecorded: true}
	action.Enclosed = []string{"\x00\xff", "text"}
	command := &Command{Platform: "p", CPUs: 1, Run: []string{"true"}, Traits: Traits{Action: action}}
	encoded := command.Encode()
	if decoded, err := encoded.Decode(); err != nil || !reflect.DeepEqual(decoded, command) {
		t.Fatalf("got %+v, %v", decoded, err)
	}
	if encoded.Seals() || encoded.HasWorkspace() || encoded.HasReports() {
		t.Error("it passes for another kind of step")
	}
}
