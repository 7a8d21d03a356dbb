package e2e_test

import (
	"testing"
)

// unseenUpdate is "cp -u", with no sign of that.
const unseenUpdate = "cp -$$(echo u) "

func TestTranslatedProgramsFindTheOrderOfAnEdgesFiles(t *testing.T) {
	const source = `#include <sys/stat.h>
		int main(int c, char **v) { struct stat a, b; stat(v[1], &a); stat(v[2], &b); return a.st_mtime <= b.st_mtime; }`
	for name, c := range map[string]translated{
		"by whole seconds": {files: names{"p/a.c": source}, edges: chain(
			"cc ../a.c -o later", "touch z; sleep 1.1; touch a", "touch m", "./later a z && ! ./later a m")},
		"the other way":     {edges: chain(oldThenNew, unseenUpdate+"old new")},
		"of copies":         {edges: chain(oldThenNew, "cp -p old a; mv new b", unseenUpdate+"b a")},
		"of a group":        {edges: chain(oldThenNew, unseenUpdate+"new old"), flags: "--together sx"},
		"of a nested build": {edges: chain("ninja --version; "+oldThenNew, unseenUpdate+"new old")},
	} {
		t.Run(name, c.checkAndRepeat)
	}
}

// checkAndRepeat is check for a project that builds, and then passes --check.
func (c translated) checkAndRepeat(t *testing.T) {
	w := onShared(t)
	c.write(t, w)
	outputs := w.Build("build.json").Outputs
	equal(t, "output", outputs["quarry"], outputs["ninja"])
	equal(t, "a workspace generator's output", outputs["observed"], outputs["ninja"])
	w.Build("build.json^quarry", "--check")
}

func TestCheckFindsATranslatedEdgeThatVariesBeforeAnother(t *testing.T) {
	w := onShared(t)
	translated{edges: chain("od -N16 /dev/urandom >random", "cat random | wc -l")}.write(t, w)
	w.Build("build.json^quarry")
	equal(t, "step", w.BuildFails("nondeterministic", "build.json^quarry", "--check").Failure.Step, "sx")
}

func TestTranslatedEdgesFindTheCacheWithNoSign(t *testing.T) {
	const (
		unseen = "d=~/.$$(echo cache)/own; "
		named  = "d=~/.cache/own; "
		write  = "mkdir -p $$d; echo 1 >>$$d/n"
		read   = unseen + "(ls $$d; cat $$d/n; stat -c %a $$d/n) >seen || :"
		random = "mkdir -p $$d; od -N16 /dev/urandom | tee $$d/n >key"
	)
	rivals := func(command, last string) string {
		return "build a: stamp\n  c = " + command + "\nbuild b: stamp\n  c = " + command +
			"\nbuild c: stamp a b\n  c = " + last
	}
	for name, c := range map[string]translated{
		"named by the writer": {edges: chain(named+write, read)},
		"named by neither":    {edges: chain(unseen+write+"; chmod 600 $$d/n", ":", read)},
		"added to":            {edges: chain(unseen+write, unseen+write, read)},
		"removed":             {edges: chain(unseen+write+"; touch $$d/m", unseen+"rm $$d/m", read)},
		"beside litter":       {edges: chain(unseen+write+"; mktemp $$d.XXXXXX", read)},
		"a tool's own, from two edges": {
			edges: rivals(unseen+"mkdir -p $$d; date +%N >$$d/n", unseen+"cat $$d/n || :"),
		},
		"in doubt, and not used": {edges: rivals(named+write, "ls | wc -l")},
		"by a compile": {
			files: names{"p/a.c": "#include <search.h>\n"},
			edges: chain(unseen+"mkdir -p $$d; echo 'int own;' >$$d/search.h") +
				"build a.o: sh ../a.c || sx\n  c = cc -I/tmp/.cache/own -c ../a.c -o a.o",
		},
	} {
		t.Run(name, c.checkAndRepeat)
	}
	for name, c := range map[string]translated{
		"of two edges":           {edges: rivals(named+write, read), failure: "in no order"},
		"of an edge that varies": {edges: chain(named+random, read), failure: "that edge does not repeat"},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslatedEdgeComparesTheGeneratorsFilesWithNoSign(t *testing.T) {
	translated{configure: "(cd p/build; " + oldThenNew + ")", edges: chain(unseenUpdate + "new old")}.check(t)
}

func TestTranslatedCompanionBuildsOnceCollected(t *testing.T) {
	t.Parallel()
	buildsOnceCollected(t, oldThenNew, unseenUpdate+"new old; grep new old")
}
