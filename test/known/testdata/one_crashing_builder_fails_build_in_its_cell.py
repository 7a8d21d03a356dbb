#!/usr/bin/env python3
# known-bug one-crashing-builder-in-a-cell expected success on the sound builder
# 1. Two cells have one builder each. builder-1 is sound, and busy with a long step.
# 2. builder-2 dies as soon as it runs anything, and is started again, as systemd would.
# 3. A step of 10 s is submitted, whose home is builder-2's cell. After 80 s the long step is cancelled.
# Right: the build succeeds. One builder is lost, a sound one is up, and `builder_lost` is for five builders in turn.
# That is promise 4, which "holds for the farm as a whole". With CONTROL=1 the farm has one cell.
import os
import time

from _lab import expect, require, scenario, step, until

CELLS = 1 if os.environ.get("CONTROL") else 2


def case(lab):
    lab.up(builders=2, slots=1, flags=("--cells", CELLS))
    lab.must("cluster", "cells", CELLS, seconds=60)

    def recipe(number, seconds):
        return lab.recipe({"short": step(f"sleep $(cat s); echo {number} > out", {"s": "./s"})}, {"s": seconds})

    # On an idle farm a step runs in its home cell, which its command decides.
    number = 0
    while CELLS > 1 and lab.must("steps", lab.built(recipe(number, b"0")).id, "--json").json["builder"] != "builder-2":
        number += 1
        require(number < 40, "no step ran on builder-2")

    lab.kill("builder-2")
    require(until(lambda: "builder-2" not in lab.synced(), 10), "builder-2 still shows as up")
    before = lab.status()["executions"]
    long = lab.built(lab.recipe({"long": step("sleep 600; echo long > out")}), "--detach")
    require(until(lambda: lab.status()["executions"] > before, 10), "the long step did not start")

    def works():
        return any(node["name"] == "builder-2" and node["up"] and node.get("executions") for node in lab.status().get("nodes", []))

    build = lab.begin("build", recipe(number, b"10"), "--json")
    end = time.monotonic() + 80
    while build.running() and time.monotonic() < end:
        lab.start("builder-2")
        until(lambda: works() or not build.running(), end - time.monotonic())
        lab.kill("builder-2")
        until(lambda: "builder-2" not in lab.synced(), 10)
    lab.must("cancel", long.id)
    expect(build.finish(40).succeeded, "success on the sound builder", f"{build}: {build.json.get('failure', {}).get('message')}")


scenario(case)
