package differential

import (
	"path"
	"slices"
	"strings"
	"testing"
)

// checkAgainstNinja compares a build of Quarry's, however it ended, with what ninja would have done in its place.
func checkAgainstNinja(t *testing.T, p *project, before tree, got, ninjas outcome) {
	t.Helper()
	checkNothingIsLost(t, p, before, got, ninjas)
	if ninjas.code != 0 { // Quarry may have mended what ninja fails on, and gone further.
		return
	}
	beyond := slices.ContainsFunc(got.ran, func(name string) bool { return !slices.Contains(ninjas.ran, name) })
	twice := len(slices.Compact(slices.Clone(got.ran))) < len(got.ran)
	if beyond || twice || got.code == 0 && !slices.Equal(got.ran, ninjas.ran) {
		t.Fatalf("these scripts really ran: %q, but ninja runs %q\n%s", got.ran, ninjas.ran, got.output)
	}
	for _, name := range got.named(hereLine) {
		if !p.declares(name) { // the generator
			continue
		}
		if !slices.Contains(ninjas.edges(), name) && !got.followsASwap(p, name) {
			t.Fatalf("%s ran on the user's disk, but ninja runs %q\n%s", name, ninjas.edges(), got.output)
		}
	}
}

// checkNothingIsLost demands that each file which ninja would not have touched is still there, or has been kept.
func checkNothingIsLost(t *testing.T, p *project, before tree, got, ninjas outcome) {
	t.Helper()
	for name, was := range before {
		untouched := ninjas.files[name].content == was.content && ninjas.files[name].written.Equal(was.written)
		switch now := got.files[name]; {
		case !untouched || now.content == was.content:
		case strings.HasPrefix(name, "../"):
			t.Fatalf("%s, outside the build directory, was %v and is %v\n%s", name, was, now, got.output)
		case got.followsASwap(p, name) && !strings.Contains(was.content, "damaged"):
		case was.mode.IsRegular() && was.content != unstableContent && !slices.Contains(got.kept, was.content):
			t.Fatalf("%s was %v, which ninja keeps, and is lost\n%s", name, was, got.output)
		}
	}
}

// followsASwap reports whether a file may be that of an edge which is no script, and which a swap has made due.
// An edge's depfile and side outputs are named after its output.
func (o outcome) followsASwap(p *project, name string) bool {
	return len(o.kept) > 0 && slices.ContainsFunc(p.plain, func(output string) bool {
		return (name == output || strings.HasPrefix(name, strings.TrimSuffix(output, path.Ext(output))+".")) &&
			!strings.Contains(o.output, "quarry: "+output+" is replaced")
	})
}

// isRefusal reports whether a build has failed because it could not bring one of the project's edges up to date.
func (o outcome) isRefusal(p *project) bool {
	failure := o.report.Failure
	return o.code == 1 && failure.Name == "stale" && p.declares(failure.Step) &&
		strings.Contains(o.output, "quarry: "+failure.Step+" is out of date")
}
