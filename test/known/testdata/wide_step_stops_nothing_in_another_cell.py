#!/usr/bin/env python3
# known-bug reserved-step-stops-nothing-elsewhere expected the quick step to get two slots
# 1. Two cells have one builder each. Nothing fails. One user's long step holds one of builder-1's two slots.
# 2. A second user's hung steps hold all four slots of builder-2.
# 3. A third user, who holds no slot, submits a quick step with "cpus": 2, whose home is builder-1's cell.
# Right: after 30 s the second user's youngest steps are stopped, and the quick step runs (for the farm as a whole).
# With CONTROL=1 the farm has one cell. With BATCH=1 the hung steps are `batch` and the quick one is `urgent`, so they must stop at once.
import os
import time

from _cells import CONTROL, command_at_home_on, executions, join_in_turn, occupy
from _lab import expect, require, scenario, until

BATCH = bool(os.environ.get("BATCH"))


def case(lab):
    cells = 1 if CONTROL else 2
    lab.init(builders=2, flags=("--cells", cells))
    lab.configure("builder-2", slots=4, memory_bytes=8 << 30)
    lab.configure("builder-1", slots=2, memory_bytes=1 << 30)
    lab.start(*lab.schedulers, *lab.caches)
    join_in_turn(lab, lab.builders)
    lab.settle()
    lab.must("cluster", "cells", cells, seconds=60)
    time.sleep(3)  # for the cells to come to their schedulers
    narrow = None if CONTROL else command_at_home_on(lab, "builder-1")
    wide = None if CONTROL else command_at_home_on(lab, "builder-1", cpus=2)

    # Their memory keeps these steps on builder-2.
    hung = {f"hung-{i}": {"run": ["sleep", f"60{i}"], "memory": "1500MiB"} for i in range(4)}
    before = executions(lab, "builder-2")
    lab.built(lab.recipe(hung, outputs={name: f"{name}^out" for name in hung}), "--detach", "--user", "second",
              "--priority", "batch" if BATCH else "normal")
    require(until(lambda: executions(lab, "builder-2") >= before + 4, 15), "the hung steps did not start")
    occupy(lab, "builder-1", lab.recipe({"long": {"run": ["sleep", "700"]}}) if CONTROL else narrow("sleep 700"), "--user", "first")

    recipe = lab.recipe({"step": {"run": ["true"], "cpus": 2}}) if CONTROL else wide("echo quick > out")
    quick = lab.built(recipe, "--detach", "--user", "third", "--priority", "urgent" if BATCH else "normal")
    patience = 20 if BATCH else 75
    build = lab.quarry("wait", quick.id, "--json", seconds=patience)
    waits = [wait["message"] for wait in lab.quarry("why", quick.id, "--json").json.get("waits", [])]
    expect(build.succeeded, f"the quick step to get two slots of builder-2 within {patience} s", f"{build} {waits}")


scenario(case)
