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
	if ninjas.code != 0 && !strings.Contains(ninjas.output, "FAILED: ") { // A damaged dyndep file has stopped it.
		return
	}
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
		if !slices.Contains(p.plain, name) { // A script has a witness, and ninja may leave out its line.
			continue
		}
		if !slices.Contains(ninjas.edges(), name) && !got.isDueLater(p, name, ninjas) {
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
		case got.isDueLater(p, name, ninjas) && !strings.Contains(was.content, "damaged"):
		case was.mode.IsRegular() && was.content != unstableContent && !slices.Contains(got.kept, was.content):
			t.Fatalf("%s was %v, which ninja keeps, and is lost\n%s", name, was, got.output)
		}
	}
}

// isDueLater reports whether a file may be that of an edge which is no script, and which has become due in the course
// of the build: by a swap, or by an undeclared header, which ninja heeds only in its next build.
func (o outcome) isDueLater(p *project, name string, ninjas outcome) bool {
	return slices.ContainsFunc(p.plain, func(output string) bool {
		return isOfAny(name, []string{output}) && (len(o.kept) > 0 || slices.Contains(ninjas.next, output)) &&
			(!strings.Contains(o.output, "quarry: "+output+" is replaced") || slices.Contains(o.named(hereLine), output))
	})
}

// isOfAny relies on this: an edge's depfile and side outputs are named after its output.
func isOfAny(name string, edges []string) bool {
	return slices.ContainsFunc(edges, func(output string) bool {
		return name == output || strings.HasPrefix(name, strings.TrimSuffix(output, path.Ext(output))+".")
	})
}

// isRefusal reports whether a build has failed because it could not bring one of the project's edges up to date.
func (o outcome) isRefusal(p *project) bool {
	failure := o.report.Failure
	return o.code == 1 && failure.Name == "stale" && (p.declares(failure.Step) || failure.Step == "build.ninja") &&
		strings.Contains(o.output, "quarry: "+failure.Step+" is out of date")
}
