# known-bug reruns-ignore-retain expected the second build's output
"""The retention time is 84 s, and all builds have `--retain 1s`. The output of the first is collected in time. The same
build is then submitted again, as CI does, so its step runs again for the same bytes.

Right: only that build needs those bytes, so they are gone at most 37 s after it ends (three sevenths of the
retention time after its own). This waits for 60 s.
CONTROL=1 gives the second build another step, so that it is no rerun.
"""
import time

from _bytes import CONTROL, is_gone, retaining, say
from _lab import expect, require, scenario, step, until


def main(lab):
    retaining(lab, "84s", builders=1)
    for tag in "a", "b" if CONTROL else "a":
        build = lab.built(lab.recipe({"link": step(f"yes {tag} | head -c 300000 >out")}), "--retain", "1s")
        ended = time.monotonic()
        gone = until(lambda: is_gone(lab, build.output()), 60, 1)
        say("gone" if gone else "still there", f"after {time.monotonic() - ended:.0f} s")
        if lab.status()["executions"] == 1:
            require(gone, "the first output was not collected")
    require(lab.status()["executions"] == 2, "the second build ran no step")
    expect(gone, "the second build's output to be gone within 37 s", "that it is still there after 60 s")


scenario(main)
