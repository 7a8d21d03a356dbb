package filetree_test

import (
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestRecheckNoticesWhatChangesGitsAnswers(t *testing.T) {
	for script, matters := range map[string]bool{
		`:`:                                   false,
		`put d/new.log; echo more >>d/loose`:  false,
		`git status >/dev/null`:               false,
		`git restore d/edited`:                true,
		`git restore d/deleted`:               true,
		`git restore gone`:                    true,
		`git restore d/link`:                  true,
		`rm d/loose`:                          true,
		`git stash -q; git stash pop -q`:      true,
		`git -C d/inner restore also/deleted`: true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			root := testkit.GitScript(t, `git init -q; put d/edited d/deleted gone/a; echo '*.log' >.gitignore; ln -s a d/link
				git add .; git commit -qm a; echo more >>d/edited; rm -r d/deleted gone; ln -sf b d/link; put d/loose d/a/a.log
				git init -q d/inner; cd d/inner; put also/deleted; git add .; rm also/deleted
				sleep 0.02 # the next write falls in another tick of the clock`)
			scanner := filetree.NewScanner(new(content.Bundle), filetree.Options{HeedGit: true})
			_, err := scanner.Resolve(t.Context(), []string{root})
			succeed(t, err)
			testkit.GitScriptIn(t, root, script)
			err = scanner.Recheck(t.Context(), root)
			if _, changed := errors.AsType[*content.ChangedError](err); changed != matters || err != nil && !changed {
				t.Errorf("got %v", err)
			}
		})
	}
}
