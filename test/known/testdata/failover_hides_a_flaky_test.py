#!/usr/bin/env python3
# known-bug failover-hides-a-flaky-test expected a line for the test
# 1. A build with `--keep-going` has a test that fails at once, and a step of 15 s. In between, the leader is killed, once.
# 2. The build ends, and names the test as failed. A second build runs the same test, which passes.
# Right: `flaky` lists the test, which has both failed and passed with one identity.
# With CONTROL=1 no leader is killed.
import os
import time

from _lab import expect, require, scenario, step


def case(lab):
    lab.up(builders=2, slots=2)
    turn = int(time.time()) + 12  # the test fails if it starts before then
    recipe = lab.recipe({"test": step(f"[ $(date +%s) -ge {turn} ] && echo >out"), "link": step("sleep 15; echo >out")}, outputs={"test": "test^out", "link": "link^out"})
    build = lab.begin("build", recipe, "--json", "--keep-going")
    time.sleep(6)
    if not os.environ.get("CONTROL"):
        lab.kill(leader := lab.leader())
        lab.start(leader)
    require(build.finish(60).json.get("failure", {}).get("step") == "test", f"the first build gave {build}")
    lab.built(recipe)
    time.sleep(10)
    listed = lab.must("flaky", "--json").lines
    expect([(line["name"], line["failed"], line["passed"]) for line in listed] == [("test", 1, 1)], "a line for the test, which failed once and passed once", listed)


scenario(case)
