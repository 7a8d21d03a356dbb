#!/usr/bin/env python3
# known-bug flaky-counts-a-run-many-times expected 1 failed and 1 passed
# 1. Ten users' builds wait for one run of a test, which fails. The leader is killed as soon as they have ended.
# 2. Ten more builds wait for a second run, which passes. The next leader is killed as soon as the last has ended.
# Right: `flaky` has at most 1 failed and 1 passed run for that test, since it ran twice in all (insight.md:
# "A run that several builds wait for counts once"). With CONTROL=1 no leader is killed.
import os
import time

from _lab import expect, require, scenario, step


def case(lab):
    lab.up(builders=2, slots=2)
    turn = int(time.time()) + 20  # the test fails if it starts before then
    test = step(f"t=$(date +%s); sleep 4; [ $t -ge {turn} ] && echo >out")

    def share(code, recipes):
        leader = lab.leader()
        builds = [lab.begin("build", recipe, "--json", "--user", f"user-{n}") for n, recipe in enumerate(recipes)]
        require(all(build.finish(40).code == code for build in builds), f"not all builds exited with {code}")
        if not os.environ.get("CONTROL"):
            lab.kill(leader)
            lab.start(leader)
            lab.settle()

    share(1, [lab.recipe({"test": test})] * 10)
    time.sleep(max(0, turn + 1 - time.time()))
    share(0, [lab.recipe({"test": test})] * 9 + [lab.recipe({"test": test, "package": step("sleep 4; echo >out", {"t": "test^out"})})])
    time.sleep(10)
    require(lab.status().get("executions") == 3, "the test did not run exactly twice")
    line = lab.must("flaky", "--json").json
    expect(line.get("failed", 0) <= 1 and line.get("passed", 0) <= 1, "1 failed and 1 passed run of a test that ran twice", line)


scenario(case)
