#!/usr/bin/env python3
# known-bug failover-repeats-checks runs for --check
# 1. A build of 64 steps, which take 3 to 11 s, is built, and then built again with `--check`.
# 2. Each time, the leader is paused from the 6th second to the 9th. No builder fails.
# Right: `--check` runs each step once more, and a failover starts no step again, as in the first build.
# With CONTROL=1 no leader is paused.
import os
import time

from _lab import expect, require, scenario, step

STEPS = 64


def case(lab):
    lab.up(builders=4, slots=16)
    steps = {f"s{n}": step(f"sleep {3 + n / 8}; echo >out") for n in range(STEPS)}
    recipe = lab.recipe(steps | {"all": {"inputs": {name: f"{name}^out" for name in steps}}})

    def runs(*flags):
        leader, before, build = lab.leader(), lab.status()["executions"], lab.begin("build", recipe, "--json", *flags)
        time.sleep(6)
        if not os.environ.get("CONTROL"):
            lab.pause(leader)
            time.sleep(3)
            lab.resume(leader)
        require(build.finish(60).succeeded, f"the build gave {build}")
        lab.settle()
        time.sleep(3)
        return lab.status()["executions"] - before
    require(runs() == STEPS, "a step of the plain build ran twice")
    checked = runs("--check")
    expect(checked == STEPS, f"{STEPS} runs for --check", checked)


scenario(case)
