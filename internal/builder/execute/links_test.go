package execute

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestALinkToAnInputIsCopiedWhole(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		const script = "ln a b; echo longer >a; cp b c; echo longer still >b; cp a out"
		if got := r.bytes(
			r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref,
		); string(
			got,
		) != "longer still\n" {
			t.Errorf("got %q", got)
		}
		r.observed(inWorkspace(script+"; cmp a out"), files{"b/a": "1", "s": "/"})
	})
}

func TestAnInputIsCopiedWholeAfterItsLinkHasGone(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		r.observed(inWorkspace("ln a b; echo longer >>b; rm b; cp a out; cmp a out"), files{"b/a": "1", "s": "/"})
	})
}

func TestCopyFileRangeWorksInAnOverlay(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		testkit.Need(t, "python3")
		r := m.newRig(t, 1<<30)
		const script = `copy() { python3 -c 'import os; os.copy_file_range(0, 1, 99)'; }
		cp a own && copy <own >b && ln b c && echo 2 >>c && copy <b >out && test $(cat out) = 12`
		r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...)
		r.observed(inWorkspace(script), files{"b/a": "1", "s": "/"})
	})
}

func TestALinkToAnInputSharesItsLocks(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		const script = "exec 3<a; ln a b; flock 3; flock -n b echo taken >out || true"
		if got := r.bytes(r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref); len(got) > 0 {
			t.Error("each name has a lock of its own")
		}
	})
}

func TestCopyFileRangeReadsAGrowingFileInAnOverlay(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		testkit.Need(t, "python3")
		r := m.newRig(t, 1<<30)
		const script = `echo 1 >log; until test -e copied; do echo line; done >>log &
		python3 -c 'import os; [os.copy_file_range(0, 1, 2, 0, 0) for _ in range(3000)]' <log >out
		status=$?; : >copied; wait; rm log; exit $status`
		if got := r.bytes(
			r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref,
		); string(
			got,
		) != "1\n" {
			t.Errorf("got %q", got)
		}
	})
}

func TestCopyFileRangeReadsALinkedInputWhole(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		testkit.Need(t, "python3")
		r := m.newRig(t, 1<<30)
		const script = `ln a b; echo 23 >>b; chmod 444 b; python3 -c 'import os; os.copy_file_range(0, 1, 99)' <a >out && cmp a out`
		r.observed(inWorkspace(script), files{"b/a": "1", "s": "/"})
	})
}

// runsOf runs a script in an overlay, as an ordinary step or a workspace's, and returns how often it started.
func (r *rig) runsOf(script string, observed bool) (runs int) {
	r.starting = func() { runs++ }
	inputs := files{"a": "1", "other": "2", "d/e/f": "*3", "d/l": "->e/f"}
	if !observed {
		r.output(shell(script+"; : >out", "out"), r.mounts(overlaid(inputs))...)
		return runs
	}
	tree := files{"s": "/"}
	for name, value := range inputs {
		tree["b/"+name] = value
	}
	r.observed(inWorkspace(script), tree)
	return runs
}

func TestAnInputAndItsLinkAreOneFile(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for name, c := range map[string]struct {
			script string
			runs   int // at most, if unguarded
		}{
			"copied onto itself":       {"ln a b; cp b a || true; test -s a", 2},
			"moved first":              {"mv a m; ln m b; test m -ef b", 2},
			"through a link":           {"ln -L d/l b; test d/e/f -ef b", 2},
			"a whole tree":             {"cp -al d c; test d/e/f -ef c/e/f; test $(stat -c %i d/l) = $(stat -c %i c/l)", 2},
			"its directory gone":       {"ln d/e/f b; ln b c; test d/e/f -ef b; rm -r d", 2},
			"one after another":        {"ln a b; test a -ef b; ln other c; test other -ef c; ln d/e/f g; test d/e/f -ef g", 3},
			"as it was before":         {`test "$(stat -c '%Y %h %a' d/e/f; stat -c %Y . d d/e d/l)" = "$(stat -c '%Y 1 755' other; stat -c %Y other other other other)"; ln d/e/f b`, 2},
			"written anew first":       {"cp a m; rm a; cat m >a; ln a b; test a -ef b", 2},
			"moved over another":       {"rm other; mv a other; ln other b; test other -ef b", 2},
			"failing without its link": {"ln a b; test a -ef b || { rm b; false; }", 2},
			"a link to its own":        {"echo >>a; rm other; echo >own; ln own b; test own -ef b", 2},
			"after a failed rmdir":     {"rmdir a || true; ln a b; cp b a || true; test -s a", 2},
			"after a failed unlink":    {"chmod 555 d/e; unlink d/e/f || true; ln d/e/f b; chmod 755 d/e; test d/e/f -ef b", 2},
			"cp -l of its own":         {"echo >>a; echo >own; cp -l own b; test own -ef b", 2},
			"cp -l of an input":        {"cp -l a b; test a -ef b", 2},
			"changes and no links":     {"chmod +x a; mv other m; rm -r d", 1},
		} {
			for _, observed := range []bool{false, true} {
				most := c.runs
				if !observed { // nothing then tells a change from a link
					most = max(most, 2)
				}
				if runs := r.runsOf(c.script, observed); runs > most || m == guarded && runs > 1 {
					t.Errorf("%s, observed %v: it ran %d times", name, observed, runs)
				}
			}
		}
	})
}

// wantOneFile runs a script in a workspace. Its function "same" compares a file with the link b, and removes that.
func (r *rig) wantOneFile(script string) {
	r.Helper()
	const same = `result=apart; same() { test "$1" -ef b || { echo the names were "$result"; failed=1; }; rm b; }; `
	r.observed(inWorkspace(same+script+`; test -z "$failed"`), files{"b/a": "1", "b/d/f": "2", "b/l": "->a", "s": "/"})
}

const linkAfterFailedUnlink = "chmod 555 d; unlink d/f || true; chmod 755 d; ln d/f b; same d/f"

func TestAFailedRemovalHidesNoLink(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		r.wantOneFile("rmdir a || true; ln a b; same a")
		r.wantOneFile("rmdir a || true; ln a b; same a; rm a; echo >a")
		r.wantOneFile(linkAfterFailedUnlink)
		r.wantOneFile(linkAfterFailedUnlink + "; rm d/f")
		r.wantOneFile(linkAfterFailedUnlink + "; rm d/f; echo >d/f")
	})
}

func TestASymbolicLinkHidesNoLink(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		r.wantOneFile("cp -l l b; same a")
		r.wantOneFile("ln -s a m; cp -l m b; rm m; same a")
		r.wantOneFile("mv l m; cp -l m b; same a")
		r.wantOneFile("ln -s a m; ln m n; cp -l n b; same a")
		r.wantOneFile("exec 3<a; ln -L /proc/self/fd/3 b; same a")
		r.wantOneFile("ln -L /dev/stdin b <a; same a")
	})
}

func TestAStepThatLinksAnInputRunsOnce(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		if m != guarded {
			testkit.KnownBug(t, "links-run-twice", "it ran 2 times")
		}
		for _, observed := range []bool{false, true} {
			if runs := m.newRig(t, 1<<30).runsOf("ln a b", observed); runs != 1 {
				t.Errorf("observed %v: it ran %d times", observed, runs)
			}
		}
	})
}

const linkAndUnlink = "ln a b; test a -ef b || echo apart >out; rm b"

func TestAnInputAndItsPassingLinkAreOneFileInAWorkspace(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		if attempt, _ := m.newRig(t, 1<<30).
			observed(inWorkspace(linkAndUnlink), files{"b/a": "1", "s": "/"}); attempt.Outputs[0].Ref != content.Empty {
			t.Error("the names were apart")
		}
	})
}

func TestAnInputAndItsPassingLinkAreOneFile(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		if runs := r.runsOf(linkAndUnlink, false); m != guarded && runs != 2 { // only some kernels show the harm
			t.Errorf("it ran %d times", runs)
		}
		for _, input := range []string{"1", "->elsewhere"} {
			for _, removed := range []string{"a", "b"} {
				script := `test -h a || { exec 3<a; flock 3; }; ln a b; stat -c %i a b | uniq -u >out
					test -h a || flock -n b echo taken >>out || true; rm ` + removed
				if r.output(shell(script, "out"), r.mounts(overlaid(files{"a": input}))...).Size > 0 {
					t.Errorf("the names of %q were apart until %s went", input, removed)
				}
			}
		}
	})
}

func TestAStepThatHangsOnAnInputAndItsLinkRunsAgain(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		command := shell("ln a b; test a -ef b || sleep 600; : >out", "out")
		command.Timeout = 3 * time.Second
		r.output(command, r.mounts(overlaid(files{"a": "1"}))...)
	})
}
