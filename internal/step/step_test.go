package step_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

var sample = &step.Command{
	Platform: "arm", CPUs: 2, Timeout: time.Microsecond, Run: []string{"cc", ""},
	Env:     []step.Variable{{Name: "A", Value: "b"}},
	Outputs: []step.Output{{Name: "o", Path: "a.o"}, {Name: "r", Path: "r", Recipe: true}},
}

// A change here would orphan every trace entry that users have.
func TestIdentityIsPinned(t *testing.T) {
	const encoding = "\x03arm\x02\xe8\x07\x02\x02cc\x00\x01\x01A\x01b\x02\x01o\x03a.o\x00\x01r\x01r\x01"
	if got := sample.Encode(); got != encoding {
		t.Fatalf("the command is encoded as %q", got)
	}
	tree, image := content.Sum([]byte("tree")), content.Sum([]byte("image"))
	want := content.Sum([]byte("quarry step 1\n" + string(tree[:]) + string(image[:]) + encoding))
	if got := step.Identify(encoding, tree, image); got != want {
		t.Fatalf("the identity is %s, want %s", got, want)
	}
}

func TestCommandSurvivesEncoding(t *testing.T) {
	if got, err := sample.Encode().Decode(); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatal(got, err)
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(string(sample.Encode()))
	f.Fuzz(func(t *testing.T, text string) {
		encoded := step.EncodedCommand(text)
		platform, cpus := encoded.Placement()
		if command, err := encoded.Decode(); err == nil && (command.Platform != platform || command.CPUs != cpus) {
			t.Fatalf("%q is placed as %q, %d", text, platform, cpus)
		}
	})
}
