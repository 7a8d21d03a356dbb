package generator

// This file finds what only the generator can know of the project's tests.

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
)

var callsCTest = regexp.MustCompile(`/ctest\d*"? (.*)$`)

// describeSuite must come before offline.Settle.
func (x *Translation) describeSuite() (found offline.Suite) {
	if found.OfMeson = x.exists(suite.MesonListing); found.OfMeson {
		var err error
		if found.Tests, err = suite.OfMeson(x.Dir); err != nil {
			found.Error = err.Error()
		}
	} else if target := x.Graph.Nodes["test"]; target != nil {
		for _, node := range manifest.Files([]*manifest.Node{target}) {
			if node.Producer == nil {
				continue
			} else if match := callsCTest.FindStringSubmatch(x.command(node.Producer)); match != nil {
				split := exec.Command("/bin/sh", "-c", `printf '%s\0' ctest `+match[1])
				split.Dir = x.Dir
				words, err := split.Output()
				if err != nil {
					found.Error = fmt.Sprintf("cannot read CTest's arguments %s: %v", match[1], err)
				}
				found.Calls = append(found.Calls, strings.Split(strings.TrimSuffix(string(words), "\x00"), "\x00")[1:])
			}
		}
		slices.SortFunc(found.Calls, slices.Compare)
		found.Calls = slices.CompactFunc(found.Calls, slices.Equal)
	}
	return found
}

// testsEnv returns the generator's own variables. No two tests share a tree, so each may write Python's caches.
func (x *Translation) testsEnv() map[string]string {
	env := maps.Clone(x.env)
	if _, own := os.LookupEnv(noBytecode); !own {
		delete(env, noBytecode)
	}
	return env
}
