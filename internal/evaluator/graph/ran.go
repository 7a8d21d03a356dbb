package graph

import "github.com/quarrylabs/quarry/internal/step"

// ranSteps lists the steps that a graph's Progress counts as having run. An heir has tens of thousands, nearly all
// members of fans, and those take a bit each.
type ranSteps struct {
	alone  []step.Ran
	inFans []ranMembers
}

// ranMembers are members of a fan whose futures have their results.
type ranMembers struct {
	in      *instance
	fan     *fan
	members step.Mask // by their numbers in the fan
}

const ranBytes = 24

func (r *ranSteps) addMembers(in *instance, f *fan, members step.Mask) {
	if members != 0 {
		r.inFans = append(r.inFans, ranMembers{in, f, members})
	}
}

// A RanMark is a place in a graph's list of the steps that ran. Its zero value is the start.
type RanMark struct{ alone, inFans int }

// RanMark returns the end of that list.
func (g *Graph) RanMark() RanMark { return RanMark{len(g.ran.alone), len(g.ran.inFans)} }

// RanSince returns the steps that Progress has counted as having run, from a mark on. Members that were waited for
// come only once their whole group has ended. A mark from before a restart may lead to any part of the list.
func (g *Graph) RanSince(mark RanMark) []step.Ran {
	alone := g.ran.alone[min(mark.alone, len(g.ran.alone)):]
	inFans := g.ran.inFans[min(mark.inFans, len(g.ran.inFans)):]
	count := len(alone)
	for _, some := range inFans {
		count += some.members.Len()
	}
	if count == len(alone) {
		return alone
	}
	all := append(make([]step.Ran, 0, count), alone...)
	for _, some := range inFans {
		for i := range some.members.Places {
			m := &some.fan.members[i]
			all = append(all, step.Ran{Name: m.name, Entry: &some.in.futureAt(m.at).result.Entry})
		}
	}
	return all
}
