#!/usr/bin/env python3
# known-bug division-repeats-checks runs for --check
# wins a race only by chance
# 1. A build of 96 steps, which take 2 to 8 s, is built, and then built again with `--check`. No node fails.
# 2. Each time, an admin meanwhile changes the number of cells between 32 and 64, one order after another.
# Right: `--check` runs each step once more, and `cluster cells` "starts no step again", as in the first build.
# With CONTROL=1 there is no division.
import itertools
import os
import time

from _lab import expect, require, scenario, step

STEPS = 96


def case(lab):
    lab.up(schedulers=5, builders=4, slots=24, flags=("--cells", 3))
    steps = {f"s{n}": step(f"sleep {2 + n / 16}; echo >out") for n in range(STEPS)}
    recipe = lab.recipe(steps | {"all": {"inputs": {name: f"{name}^out" for name in steps}}})

    def runs(*flags):
        before, build = lab.status()["executions"], lab.begin("build", recipe, "--json", *flags)
        time.sleep(2)
        for cells in itertools.takewhile(lambda _: build.running(), [64, 32] * 3 * (not os.environ.get("CONTROL"))):
            lab.must("cluster", "cells", cells, seconds=60)
        require(build.finish(60).succeeded, f"the build gave {build}")
        time.sleep(3)
        return lab.status()["executions"] - before
    require(runs() == STEPS, "a step of the plain build ran twice")
    checked = runs("--check")
    expect(checked == STEPS, f"{STEPS} runs for --check", checked)


scenario(case)
