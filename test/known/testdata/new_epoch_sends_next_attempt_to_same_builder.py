#!/usr/bin/env python3
# known-bug epoch-forgets-where-it-failed expected the second attempt to pass
# 1. Two cells have one builder each. builder-1 is defective: a test fails there. builder-2 is sound, and busy.
# 2. The test has two attempts, and its home is builder-1's cell. It fails there once, and waits for builder-2, as it should.
# 3. The schedulers are restarted one at a time, as the manual says. Then builder-2's step is cancelled.
# Right: the second attempt runs on builder-2, and the build succeeds. A next attempt goes to a builder on which the step has
# not failed, in any cell, and a restart fails no build.
# With CONTROL=1 no scheduler is restarted. FAULT=cells gives `quarry cluster cells 3` in their place. CELLS=1 passes too.
import os
import time

from _cells import CONTROL, command_at_home_on, executions, occupy, start_on_one_processor
from _lab import expect, require, scenario, until

CELLS = os.environ.get("CELLS", "2")


def case(lab):
    lab.init(builders=2, slots=1, flags=("--cells", CELLS))
    lab.configure("builder-2", slots=2)
    lab.start(*lab.schedulers, *lab.caches, "builder-2")
    start_on_one_processor(lab, "builder-1")
    lab.settle(seconds=120)
    lab.must("cluster", "cells", CELLS, seconds=60)
    time.sleep(3)  # for the cells to come to their schedulers

    def hold_builder_2():
        return occupy(lab, "builder-2", lab.recipe({"long": {"run": ["sleep", "600"], "cpus": 2}}))

    long = hold_builder_2() if CELLS == "1" else None
    test = command_at_home_on(lab, "builder-1")
    long = long or hold_builder_2()
    time.sleep(1.2)
    before = executions(lab, "builder-1")
    build = lab.begin("build", test("test $(nproc) -ge 2 && echo passed > out", attempts=2), "--json")
    require(until(lambda: executions(lab, "builder-1") > before, 15), "the test did not run on builder-1")
    time.sleep(3)
    require(build.running(), "the second attempt did not wait for builder-2")

    if not CONTROL and os.environ.get("FAULT") == "cells":
        lab.must("cluster", "cells", 3, seconds=60)
    elif not CONTROL:
        for name in lab.schedulers:
            lab.processes[name].terminate()
            lab.processes.pop(name).wait()
            lab.start(name)
            lab.settle()
    time.sleep(8)
    runs = executions(lab, "builder-1") - before
    lab.must("cancel", long.id)
    expect(build.finish(30).succeeded, "the second attempt to pass on builder-2", f"{build}, with {runs} runs on builder-1")


scenario(case)
