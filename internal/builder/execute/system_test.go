package execute

import (
	"context"
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestRotInASystemFileSpoilsAnObservedRun(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Verify = func(_ context.Context, paths []string) (bool, error) {
		if slices.Contains(paths, "/etc/passwd") || slices.Contains(paths, "/dev/null") {
			t.Errorf("not all of %q are the image's", paths)
		}
		return !slices.ContainsFunc(paths, func(file string) bool { return path.Base(file) == "od" }), nil
	}
	tree := files{"b": "/", "s": "/"}
	r.observed(inWorkspace("cat /etc/passwd >/dev/null"), tree)
	for _, script := range []string{"od </dev/null", "od </dev/null; false"} {
		if _, err := r.try(inWorkspace(script), r.mount(content.LayerPath, tree)); !errors.Is(err, ErrImageChanged) {
			t.Errorf("%s: got %v", script, err)
		}
	}
}
