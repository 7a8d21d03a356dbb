package dispatcher

import "slices"

// A step may fail because of its builder, in a way that no sandbox hides. A builder that fails steps quickly always
// has a free slot, so it would get all their attempts. So the next attempt waits for a builder on which the step has
// failed less often, if there is one. If it passes there, that counts against the builders on which it failed.

func (t *task) failuresOn(b *builder) (failures int) {
	for _, name := range t.failedOn {
		failures += count(name == b.Name)
	}
	return failures
}

// avoids reports whether another builder could run t, and has seen it fail less often than b has.
func (t *task) avoids(b *builder) bool {
	failures := t.failuresOn(b)
	return failures > 0 && t.hasBuilderBelow(failures)
}

// hasBuilderBelow reports whether some builder that is worth waiting for has seen t fail fewer times than that.
// One that has lost an attempt of t is not, or t could go back and forth between it and the line for ever.
func (t *task) hasBuilderBelow(failures int) bool {
	serves := func(b *builder) bool {
		return b.Size().Holds(t.size()) && !b.Sidelined() && t.failuresOn(b) < failures && t.lossesOn(b) == 0
	}
	for p := range t.hosts {
		if slices.ContainsFunc(p.Members, serves) {
			return true
		}
	}
	return false
}

// judgeFailures takes a run of t that has passed on b.
func (ep *epoch) judgeFailures(t *task, b *builder) {
	others := slices.Compact(slices.Sorted(slices.Values(t.failedOn)))
	others = slices.DeleteFunc(others, func(name string) bool { return name == b.Name })
	for _, name := range others {
		if other := ep.Fleet.Named(name); other != nil {
			ep.Fleet.Refute(other)
		} else if g := ep.guests[name]; g != nil {
			lender := g.Work.lender.message()
			lender.Refuted = append(lender.Refuted, name)
		}
	}
	// Only steps with several attempts can ever be refuted, so only those speak for a builder.
	if b.Refuted() && t.spec != nil && t.spec.Command.Handling().Retries > 0 {
		b.NotePassed(len(others) > 0)
	}
	t.failedOn = nil // its report may be sent again
}
