package replay

import (
	"maps"
	"slices"
)

// A Run returns the settings of a replay, and whether that came to its end. It is asked again for the same options.
type Run func(Options) (fresh Settings, whole bool)

// Choose adds to the known options a smallest set of candidates with which a replay has the user's settings, or as many
// of them as options can give. Whatever follows from other options is left out, so that it can change with them.
func Choose(
	have Settings, known Options, candidates []string, ways func(string, Settings) []Option, run Run,
) Options {
	chosen, untried := maps.Clone(known), map[string][]Option{}
	fresh, whole := run(chosen)
	// A setting that a run has not reached may be behind one that it has.
	rank := func(name string) int {
		if _, reached := fresh[name]; !reached && have[name].Kind >= Choice {
			return 2*int(have[name].Kind) + 1
		}
		return 2 * int(have[name].Kind)
	}
	for {
		open := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
			if left, tried := untried[name]; tried {
				return !whole || len(left) == 0 || have.Agree(fresh, name)
			}
			_, reached := fresh[name]
			return have.Agree(fresh, name) || have[name].Kind == Answer && !reached || ways(name, fresh) == nil
		})
		if len(open) == 0 {
			break
		}
		first := rank(slices.MinFunc(open, func(a, b string) int { return rank(a) - rank(b) }))
		next := maps.Clone(chosen)
		for _, name := range open {
			if rank(name) == first {
				if untried[name] == nil {
					untried[name] = ways(name, fresh)
				}
				next[name], untried[name] = untried[name][0], untried[name][1:]
			}
		}
		if settings, ended := run(next); ended || !whole {
			chosen, fresh, whole = next, settings, ended
		}
	}
	var added []string
	for _, name := range slices.Sorted(maps.Keys(untried)) {
		if option, wasKnown := known[name]; have.Agree(fresh, name) {
			added = append(added, name)
		} else if delete(chosen, name); wasKnown {
			chosen[name] = option
		}
	}
	if fresh, whole = run(chosen); !whole {
		return known
	}
	return Shrink(chosen, added, func(fewer Options) bool {
		settings, whole := run(fewer)
		return whole && !slices.ContainsFunc(have.Differing(settings), func(name string) bool {
			return have.Agree(fresh, name)
		})
	})
}

// Shrink returns the options without those of the named ones that are not needed.
func Shrink(options Options, names []string, suffice func(Options) bool) Options {
	const few = 8 // that are mostly needed, and so are best tried one by one
	for part := range slices.Chunk(names, max(1, (len(names)+few-1)/few)) {
		if fewer := options.Without(part...); suffice(fewer) {
			options = fewer
		} else if len(part) > 1 {
			options = Shrink(options, part, suffice)
		}
	}
	return options
}
