package step

import (
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestHandlingIsNoPartOfAnIdentity(t *testing.T) {
	for _, plain := range []Command{
		{Platform: "arm", CPUs: 2, Run: []string{"x"}, Outputs: []Output{{Name: "o", Path: "o"}}},
		{Platform: "arm", CPUs: 2, Run: []string{"x"}, Workspace: &Workspace{Dir: DefaultDir, Portable: true}},
		{Platform: "arm", CPUs: 2, Run: []string{"x"}, Traits: Traits{Unreproducible: true, Reports: []Report{{"r", "r.xml"}}}},
	} {
		retried := plain
		retried.Retries, retried.Memory = MaxAttempts-1, 20<<30
		names := func(e EncodedCommand) [6]any {
			exact, portable := Families(e, content.Digest{1})
			platform, cpus := e.Placement()
			return [6]any{Identify(e, content.Digest{2}, content.Digest{1}), exact, portable, platform, cpus, e.HasWorkspace()}
		}
		if got, want := names(retried.Encode()), names(plain.Encode()); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
		if got, err := retried.Encode().Decode(); err != nil || !reflect.DeepEqual(*got, retried) {
			t.Errorf("got %+v, %v", got, err)
		}
		retried.Retries++
		if _, err := retried.Encode().Decode(); err == nil || retried.Encode().Handling().Retries >= MaxAttempts {
			t.Error("too many attempts were taken")
		}
	}
}

func TestAttemptsAloneKeepTheirEncoding(t *testing.T) {
	if got := string(Handling{Retries: 2}.appendHandling(nil)); got != "\x80\x00\x01\x02" {
		t.Errorf("got %q", got)
	}
}

func TestTraitsArePartOfAnIdentity(t *testing.T) {
	seen := map[ID]bool{}
	for _, traits := range []Traits{
		{}, {Unreproducible: true}, {Reports: []Report{{"r", "a"}}}, {Reports: []Report{{"r", "b"}}},
	} {
		c := Command{Platform: "arm", CPUs: 2, Run: []string{"x"}, Traits: traits}
		e := c.Encode()
		seen[Identify(e, content.Digest{2}, content.Digest{1})] = true
		if got, err := e.Decode(); err != nil || !reflect.DeepEqual(*got, c) {
			t.Errorf("got %+v, %v", got, err)
		}
		platform, cpus := e.Placement()
		got := [...]any{platform, cpus, e.HasWorkspace(), e.Unreproducible(), e.HasReports()}
		if want := [...]any{"arm", 2, false, traits.Unreproducible, traits.Reports != nil}; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if len(seen) != 4 {
		t.Errorf("%d identities", len(seen))
	}
}
