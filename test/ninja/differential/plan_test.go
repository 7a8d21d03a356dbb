package differential

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"syscall"
)

const turnsInSeed = 6

// checkouts are the names of a seed's checkouts: two of one length, and one that is odd.
var checkouts = []string{"one", "two", "a third/é"}

// A turn is some edits to a checkout, and then a build.
type turn struct {
	// before is what the checkout held, or nil if it is new.
	before, project *project
	edits           []string
	style           editStyle
	byNinja         bool
	// damage is done to the build directory before Quarry builds.
	damage damage
	// interrupt, if set, ends a first try of Quarry's.
	interrupt interruption
}

type damage string

const (
	removeOutput    damage = "an output is removed"
	overwriteOutput damage = "an output is overwritten"
	removeState     damage = ".quarry is removed"
)

func (u turn) String() string {
	text := fmt.Sprintf("in %s, edits %q %s", filepath.Base(u.project.root), u.edits, u.style)
	if u.byNinja {
		return text + "; ninja builds"
	}
	if u.damage != "" {
		text += "; " + string(u.damage)
	}
	if u.interrupt.signal != 0 {
		text += fmt.Sprintf("; a build gets signal %d at point %d", u.interrupt.signal, u.interrupt.count)
	}
	return text + "; quarry builds"
}

func plan(seed uint64, dir string) []turn {
	random := rand.New(rand.NewPCG(seed, 0))
	var turns []turn
	holds := map[string]*project{}
	current, checkout := revision{}, oneOf(random, checkouts...)
	for i := range turnsInSeed {
		u := turn{style: oneOf(random, inPlace, inPlace, replaced, sameTime), byNinja: random.IntN(4) == 0 && i < turnsInSeed-1}
		switch kind := random.IntN(10); {
		case i == 0:
		case kind < 2:
			checkout = oneOf(random, checkouts...)
		case kind < 3:
			earlier := random.IntN(i)
			current, u.edits = turns[earlier].project.revision, []string{fmt.Sprint("back to turn ", earlier)}
		default:
			current = maps.Clone(current)
			for range 1 + random.IntN(3) {
				choice := oneOf(random, turns[i-1].project.choices...)
				current[choice]++
				u.edits = append(u.edits, choice)
			}
		}
		u.before, u.project = holds[checkout], newProject(seed, current, filepath.Join(dir, checkout))
		holds[checkout] = u.project
		if u.before != nil && random.IntN(5) == 0 {
			u.damage = oneOf(random, removeOutput, overwriteOutput, removeState)
		}
		if random.IntN(6) == 0 {
			u.interrupt = interruption{oneOf(random, syscall.SIGINT, syscall.SIGKILL), 1 + random.IntN(4)}
		}
		// These draws have a source of their own, so that a seed's edits do not depend on them.
		kills := rand.New(rand.NewPCG(seed, uint64(2+i)))
		if u.interrupt.signal == syscall.SIGKILL || kills.IntN(6) == 0 {
			u.interrupt = interruption{syscall.SIGKILL, 1 + kills.IntN(1+kills.IntN(80))}
		}
		if seed >= firstWiderSeed && kills.IntN(5) == 0 {
			u.interrupt = interruption{oneOf(kills, syscall.SIGINT, syscall.SIGTERM), 1 + kills.IntN(20)}
		}
		turns = append(turns, u)
	}
	return turns
}

func oneOf[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }
