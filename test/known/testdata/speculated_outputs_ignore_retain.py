# known-bug guesses-have-no-terms expected the compile's output to be gone
"""The retention time is 70 s. CI builds a few commits with `--retain 1s`, and the configure step has `speculate`, as
ci.md advises and as `quarry init` writes it. So a commit's compile runs while configure does.

Right: only that build needs the compile's output, so it is gone at most 31 s after the build ends (three sevenths
of the retention time after its own). This waits for 50 s.
CONTROL=1 leaves out `speculate`.
"""
import time

from _ledger import CONTROL, is_gone, project, say, up, was_guessed
from _lab import expect, require, scenario, until


def main(lab):
    up(lab, {"retention": "70s"}, schedulers=1, builders=1)
    for commit in range(5):
        build = lab.built(project(lab, commit, "yes $(cat main.c) | head -c 300000 >out", not CONTROL), "--retain", "1s")
        ended = time.monotonic()
        if guessed := was_guessed(lab, build):
            break
    require(guessed or CONTROL, "no compile began before its configure had ended")
    gone = until(lambda: is_gone(lab, build.output()), 50, 1)
    say("gone" if gone else "still there", f"after {time.monotonic() - ended:.0f} s")
    expect(gone, "the compile's output to be gone within 31 s", "that it is still there after 50 s")


scenario(main)
