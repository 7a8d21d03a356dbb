package generator

// This file finds what only the generator can know of the project's tests.

import (
	"maps"
	"os"
	"regexp"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
)

var testedConfiguration = regexp.MustCompile(`ctest"? (?:.* )?-C (\S+)$`)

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
			} else if match := testedConfiguration.FindStringSubmatch(x.command(node.Producer)); match != nil {
				found.Configurations = append(found.Configurations, match[1])
			}
		}
		slices.Sort(found.Configurations)
		found.Configurations = slices.Compact(found.Configurations)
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
