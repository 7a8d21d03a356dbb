package checkout

import (
	"errors"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAnEditThatIsUndoneBeforeGitAnswersIsAChange(t *testing.T) {
	root := testkit.GitScript(t, `mkdir bin p; cd p; git init -q; put a; git add a; git commit -qm a; echo edit >>a
		echo '{"steps": {"s": {"inputs": {".": "quarry:git:./", "project": "./"}}}, "outputs": {"s": "s^out"}}' >build.json
		printf '#!/bin/sh\ncase "$*" in *" status "*) echo a >a;; esac\nexec %s "$@"\n' "$(command -v git)" >../bin/git
		chmod +x ../bin/git`)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	if _, err := Seal(t.Context(), root+"/p/build.json"); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", root+"/bin:"+os.Getenv("PATH"))
	_, err := Seal(t.Context(), root+"/p/build.json")
	if changed, ok := errors.AsType[*content.ChangedError](err); !ok || changed.Origin != root+"/p/a" {
		t.Errorf("got %v", err)
	}
}
