#!/usr/bin/env python3
# known-bug hosts-own-wait-for-builders expected all 16 builds
# 1. Every scheduler has `no_builder_after` at ten minutes, since the builders scale down to none. There are four cells.
# 2. An admin adds a scheduler with `add-scheduler --no-vote`, and starts it with the file that this wrote. It never leads.
# 3. All builders leave in order. Sixteen builds are submitted, and 70 s later a builder comes.
# Right: all succeed. `no_builder` comes only as defined, on any host, and adding a node fails no build.
# With CONTROL=1 no scheduler is added.
import os
import time

from _lab import expect, require, scenario, step, until


def case(lab):
    lab.init(builders=4, flags=("--cells", 4))
    for name in lab.schedulers:
        lab.configure(name, no_builder_after="10m")
        os.replace(lab.config(name), f"{lab.farm}/config/{name}.json")  # so the cluster's directory has the setting too
    lab.start(*lab.nodes)
    lab.settle(seconds=120)
    if not os.environ.get("CONTROL"):
        adding = lab.begin("cluster", "add-scheduler", "--no-vote", "--dir", lab.farm, "scheduler-4", lab.address("scheduler-4"))
        require(until(lambda: os.path.exists(f"{lab.farm}/config/scheduler-4.json"), 20), "scheduler-4 got no file")
        lab.start("scheduler-4")
        require(adding.finish(60).code == 0, f"adding scheduler-4: {adding}")
    lab.must("cluster", "cells", 4, seconds=60)
    time.sleep(5)  # for the cells to come to their schedulers
    for name in lab.builders:
        lab.processes[name].terminate()
        lab.processes.pop(name).wait()

    builds = [lab.built(lab.recipe({"step": step(f"echo {number} > out")}), "--detach") for number in range(16)]
    time.sleep(70)
    lab.start("builder-1")
    ended = [lab.quarry("wait", build.id, "--json", seconds=60) for build in builds]
    failed = [build.json.get("failure", {}).get("message", str(build)) for build in ended if not build.succeeded]
    expect(not failed, "all 16 builds to wait for the builder", f"{len(failed)} failures: {failed[:1]}")


scenario(case)
