package generator

// This file finds what only the generator can know of the project's tests.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
)

// endsCall matches a word of the shell's that is no argument.
var endsCall = lazy.Regexp(`^([&|;]+$|\d?[<>])`)

// ctestCalls returns the arguments of each call of ctest in a command, as from the build directory.
func (x *Translation) ctestCalls(command string) (calls [][]string, _ error) {
	words, err := shellquote.Split(command)
	for dir := x.Dir; len(words) > 0; {
		end := slices.IndexFunc(append(words, ";"), endsCall().MatchString)
		call := words[:end]
		if words = words[min(end+1, len(words)):]; len(call) == 2 && call[0] == "cd" {
			dir = call[1]
		} else if len(call) > 0 && strings.TrimRight(path.Base(call[0]), "0123456789") == "ctest" {
			arguments := slices.Clone(call[1:])
			if at := slices.Index(arguments, "--test-dir") + 1; at == 0 && dir != x.Dir {
				arguments = append([]string{"--test-dir", dir}, arguments...)
			} else if at > 0 && at < len(arguments) && !path.IsAbs(arguments[at]) {
				arguments[at] = path.Join(dir, arguments[at])
			}
			if calls = append(calls, arguments); slices.ContainsFunc(arguments, expands().MatchString) {
				err = errors.New("only a shell could expand them")
			}
		}
	}
	return calls, err
}

var expands = lazy.Regexp("`|[$][\\w({]")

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
			}
			// The output of CMake's own call of CTest is test.util. A program that is named "test" has another rule.
			if node.Producer.Rule == "CUSTOM_COMMAND" && path.Base(node.Path) != "test.util" {
				return offline.Suite{HasOwnTarget: true}
			}
			calls, err := x.ctestCalls(x.command(node.Producer))
			if found.Calls = append(found.Calls, calls...); err != nil {
				found.Error = fmt.Sprintf("cannot read CTest's arguments in %q: %v", x.command(node.Producer), err)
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
