#!/usr/bin/env python3
# known-bug learnt-memory-stays-at-home expected no later commit
# 1. One cell has a builder of 256 MiB, and the other one of 2 GiB. Nothing fails.
# 2. A step without `memory` needs 500 MiB, and its home is the first cell. It outgrows the small builder, and succeeds on the large one.
# 3. The same step is built for three more commits.
# Right: those run once each, on the large builder. "Quarry goes by what its command used before" (scheduling.md).
# With CONTROL=1 the farm has one cell.
import time

from _cells import CONTROL, command_at_home_on, executions, join_in_turn
from _lab import expect, scenario


def case(lab):
    cells = 1 if CONTROL else 2
    lab.init(builders=2, flags=("--cells", cells))
    lab.configure("builder-1", slots=3, memory_bytes=256 << 20)
    lab.configure("builder-2", slots=2, memory_bytes=2 << 30)
    lab.start(*lab.schedulers, *lab.caches)
    join_in_turn(lab, lab.builders)
    lab.settle()
    lab.must("cluster", "cells", cells, seconds=60)
    time.sleep(3)  # for the cells to come to their schedulers
    link = command_at_home_on(lab, "builder-1")

    def build(commit):
        lab.built(link(f"python3 -c 'import time; held = b\"x\" * (500 << 20); time.sleep(2)' && echo {commit} > out"), seconds=60)
        time.sleep(1.2)

    build(0)
    before = executions(lab, "builder-1")
    for commit in (1, 2, 3):
        build(commit)
    wasted = executions(lab, "builder-1") - before
    expect(wasted == 0, "no later commit to be tried on the builder that is known to be too small", f"{wasted} such runs for 3 commits")


scenario(case)
