package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestALinkToAnInputIsCopiedWhole(t *testing.T) {
	r := newRig(t, 1<<30)
	const script = "ln a b; echo longer >a; cp b c; echo longer still >b; cp a out"
	if got := r.bytes(r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref); string(got) != "longer still\n" {
		t.Errorf("got %q", got)
	}
	r.observed(inWorkspace(script+"; cmp a out"), files{"b/a": "1", "s": "/"})
}

func TestAnInputIsCopiedWholeAfterItsLinkHasGone(t *testing.T) {
	r := newRig(t, 1<<30)
	r.observed(inWorkspace("ln a b; echo longer >>b; rm b; cp a out; cmp a out"), files{"b/a": "1", "s": "/"})
}

func TestCopyFileRangeWorksInAnOverlay(t *testing.T) {
	testkit.Need(t, "python3")
	r := newRig(t, 1<<30)
	const script = `copy() { python3 -c 'import os; os.copy_file_range(0, 1, 99)'; }
		copy <a >b && ln b c && echo 2 >>c && copy <b >out && test $(cat out) = 12`
	r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...)
	r.observed(inWorkspace(script), files{"b/a": "1", "s": "/"})
}

func TestALinkToAnInputSharesItsLocks(t *testing.T) {
	testkit.KnownBug(t, "links-to-inputs", "each name has a lock of its own")
	r := newRig(t, 1<<30)
	const script = "exec 3<a; ln a b; flock 3; flock -n b echo taken >out || true"
	if got := r.bytes(r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref); len(got) > 0 {
		t.Error("each name has a lock of its own")
	}
}

func TestCopyFileRangeReadsAGrowingFileInAnOverlay(t *testing.T) {
	testkit.Need(t, "python3")
	r := newRig(t, 1<<30)
	const script = `echo 1 >log; until test -e copied; do echo line; done >>log &
		python3 -c 'import os; [os.copy_file_range(0, 1, 2, 0, 0) for _ in range(3000)]' <log >out
		status=$?; : >copied; wait; rm log; exit $status`
	if got := r.bytes(r.output(shell(script, "out"), r.mounts(overlaid(files{"a": "1"}))...).Ref); string(got) != "1\n" {
		t.Errorf("got %q", got)
	}
}

func TestCopyFileRangeReadsALinkedInputWhole(t *testing.T) {
	testkit.Need(t, "python3")
	r := newRig(t, 1<<30)
	const script = `ln a b; echo 23 >>b; chmod 444 b; python3 -c 'import os; os.copy_file_range(0, 1, 99)' <a >out && cmp a out`
	r.observed(inWorkspace(script), files{"b/a": "1", "s": "/"})
}
