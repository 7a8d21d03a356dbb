package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
)

// mostLeftOut is how many ignored paths a message lists.
const mostLeftOut = 25

// mayLackASource reports whether an absent file could have caused one of a failed build's failures.
func mayLackASource(result *client.Result) bool {
	names := []step.FailureName{step.StepFailed, step.MissingOutput, step.Timeout, step.InvalidRecipe, step.NoSuchPath,
		step.NoSuchOutput}
	return slices.ContainsFunc(append([]*step.Failure{result.Failure}, result.LaterFailures...),
		func(f *step.Failure) bool {
			return slices.Contains(names, f.Name)
		})
}

// describeLeftOut lists paths that git ignores. Those whose names are in the failure's text come first, and then those
// with the rarest endings, so that a thousand objects hide no file of settings.
func describeLeftOut(paths []string, failure string) string {
	alike, rank := map[string]int{}, map[string]int{}
	for _, path := range paths {
		alike[ending(path)]++
	}
	for _, path := range paths {
		if !strings.Contains(failure, filepath.Base(path)) {
			rank[path] = alike[ending(path)]
		}
	}
	paths = slices.SortedStableFunc(slices.Values(paths), func(a, b string) int { return cmp.Compare(rank[a], rank[b]) })
	here, _ := os.Getwd() // without it, the paths stay absolute
	if resolved, err := filepath.EvalSymlinks(here); err == nil {
		here = resolved
	}
	text := "These paths were left out, since git ignores them:"
	for _, path := range paths[:min(len(paths), mostLeftOut)] {
		text += "\n  " + safe.Name(strings.TrimPrefix(path, here+"/"))
	}
	if more := len(paths) - mostLeftOut; more > 0 {
		text += fmt.Sprintf("\n  and %d more, which 'git status --ignored' lists", more)
	}
	return text
}

// ending returns the extension of a file, or the whole name of a directory or of a file that has none.
func ending(path string) string { return cmp.Or(filepath.Ext(path), filepath.Base(path)) }
