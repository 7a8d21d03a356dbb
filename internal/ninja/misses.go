package ninja

// This file says why a step was no hit.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

// manyUnmapped is how many new compiles must be tied to the checkout before a build gives advice unasked.
const manyUnmapped = 20

// whyMissed takes a step that has run, before its record is committed.
func (b *build) whyMissed(o *offer, seen *sighting) string {
	t, tied := o.task, !o.Portability.Possible || seen.HoldsPath
	switch {
	case b.options.Submit.Check:
		return "--check tests it"
	case t.record != nil && t.record.Remote && t.doubt.level != verdict.None:
		return t.doubt.cause
	case tied && b.wouldMove(o):
		b.unmapped++
		return "its output holds the checkout's path, so no other checkout's result can serve"
	case tied:
		return "its output may hold the checkout's path, so no other checkout's result can serve"
	}
	return "nobody has run its command on the same files"
}

func (b *build) prefixMaps() (flags []string) {
	for _, mount := range b.layout.Mounts {
		flags = append(flags, "-ffile-prefix-map="+mount)
	}
	return flags
}

// wouldMove reports whether a compile lacks the maps of the checkout's paths, and nothing else ties it.
func (b *build) wouldMove(o *offer) bool {
	c, flags := o.compile(), b.prefixMaps()
	if c == nil || o.checkout.Holds == nil || len(o.job.Calls) > 1 ||
		!slices.ContainsFunc(flags, func(flag string) bool { return !slices.Contains(c.Mapped, flag) }) {
		return false
	}
	job, mapped := *o.job, *c
	mapped.Mapped, job.Calls = slices.Concat(c.Mapped, flags), []command.Call{{Compiler: &mapped}}
	return job.Portability(o.checkout).Possible
}

// adviseMaps comes once, at the end of a build.
func (b *build) adviseMaps() {
	if b.unmapped >= manyUnmapped || b.unmapped > 0 && b.options.Explain {
		b.report.Note(fmt.Sprintf("%d of the compiles that ran hold this checkout's path. "+
			"To share them with other checkouts, add %s=. to the compiler's flags",
			b.unmapped, strings.Join(b.prefixMaps(), "=. ")))
	}
}
