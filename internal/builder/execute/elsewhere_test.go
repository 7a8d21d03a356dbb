package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestPortableResultIsComparedWithARunElsewhere(t *testing.T) {
	const moved, where = "/srv/other/q /srv/other/site", `sh -c 'cd -P . && cd -' | `
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for name, c := range map[string]rival{
			"its checksum":      {script: where + "cksum >out"},
			"its length":        {script: where + "wc -c >out"},
			"its depth":         {script: where + "tr -cd / | wc -c >out"},
			"its first name":    {script: where + "cut -d/ -f2 | cksum >out"},
			"its last letter":   {script: where + "tail -c2 | cksum >out"},
			"compressed":        {script: where + "gzip >out"},
			"a look":            {script: "test ! -e $(" + where + "cksum | tr ' ' -)"},
			"a removal":         {script: "cat a; [ $(" + where + "wc -c) != 12 ] || rm a", tree: files{"p/a": ""}},
			"a failure":         {script: "[ $(" + where + "wc -c) = 12 ]"},
			"no use of it":      {script: where + "wc -l >out", wantAHit: true},
			"and another mount": {line: "sort SITE/options >out", wantAHit: true},
		} {
			if c.to = moved; c.isHit(t, r) != c.wantAHit {
				t.Errorf("%s: a hit is %t", name, !c.wantAHit)
			}
		}
	})
}

func TestPortableScriptThatAsksWhereItIsServesNoOtherPath(t *testing.T) {
	const release = "/srv/release/p /srv/release/site"
	judgeRivals(t, map[string]rival{
		"in a file":      {script: "case $PWD in *release*) echo >out; esac", to: release},
		"in the command": {line: "pwd | grep -c release >out; true", to: release},
		"its last name":  {script: `test $(basename "$PWD") != q || echo >out`, to: "/home/one/q /home/one/site"},
	})
}

func TestPortableResultDoesNotServeAPathThatItWouldHaveSingledOut(t *testing.T) {
	testkit.KnownLimit(t, "portable-part-of-a-path", "a hit is true")
	judgeRivals(t, map[string]rival{"a test for one name": {
		script: `sh -c 'cd -P . && cd -' | grep -c release >out; true`, to: "/srv/release/p /srv/release/site",
	}})
}

func TestOnlyAPortableCommandThatIsNotUnderstoodRunsElsewhere(t *testing.T) {
	testkit.Need(t, "gcc")
	r := newRig(t, 1<<30)
	for _, c := range []struct {
		line   string
		judged bool
		runs   int
		holds  bool
	}{
		{line: "gcc -O2 -c a.c -o a.o", runs: 1},
		{line: "cp a.c b.c", runs: 1},
		{line: "sort a.c >out", judged: true, runs: 1},
		{line: "sort a.c >out", runs: 2},
		{line: "echo /home/one/p >out", runs: 1, holds: true},
		{line: "echo /home/one/p | cksum >out", runs: 2, holds: true},
		{line: "gcc -g -c a.c -o /tmp/a.o && cksum </tmp/a.o >out", runs: 2, holds: true},
	} {
		command, runs := rival{line: c.line}.command(""), 0
		if r.starting = func() { runs++ }; c.judged {
			command.Env = []step.Variable{{Name: step.JudgedVariable, Value: "1"}}
		}
		_, record := r.observed(command, files{"p/a.c": "int a;\n", "site": "/"})
		if runs != c.runs || record.HoldsPath != c.holds {
			t.Errorf("%s ran %d times, and holding its path is %t", c.line, runs, record.HoldsPath)
		}
	}
}
