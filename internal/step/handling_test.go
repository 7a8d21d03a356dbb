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
	} {
		retried := plain
		retried.Retries = MaxAttempts - 1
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
