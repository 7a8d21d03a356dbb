#!/usr/bin/env python3
# known-bug frozen-builder-hides-its-cell expected the quick step to run
# 1. One cell has a builder with little memory. The other has two large ones. The setting `no_builder_after` is 20 s.
# 2. A long step that needs much memory, and whose home is the first cell, runs on a large builder. That builder is frozen.
# 3. A scheduler is killed and started again. No command says which one hosts the first cell, so each is tried in turn.
# 4. A quick step of the same kind is submitted. The other large builder is idle, sound and connected.
# Right: it runs there. A step never fails with `no_builder` while the farm has one that can run it.
# With CONTROL=1 no builder is frozen. AFTER=60s is the default setting, with which the step only waits for half a minute.
import os
import time

from _cells import CONTROL, builders, command_at_home_on, join_in_turn
from _lab import expect, require, scenario, until


def case(lab):
    lab.init(builders=3, slots=2, flags=("--cells", 2))
    small, large = "builder-2", ["builder-1", "builder-3"]
    lab.configure(small, slots=4, memory_bytes=1 << 30)
    for name in lab.schedulers:
        lab.configure(name, no_builder_after=os.environ.get("AFTER", "20s"))
    lab.start(*lab.schedulers, *lab.caches)
    join_in_turn(lab, lab.builders)
    lab.settle()
    lab.must("cluster", "cells", 2, seconds=60)
    time.sleep(3)  # for the cells to come to their schedulers
    cells = {name: node["cell"] for name, node in builders(lab).items()}
    require(cells[large[0]] == cells[large[1]] != cells[small], f"the cells are {cells}")
    link = command_at_home_on(lab, small)

    for turn, scheduler in enumerate(2 * lab.schedulers[::-1]):
        long = lab.built(link(f"sleep 600; echo {turn} > out", memory="2GiB"), "--detach")
        running = lambda: [wait["builder"] for wait in lab.must("why", long.id, "--json").json["waits"] if wait["reason"] == "step"]
        frozen = [] if CONTROL else until(running, 15)
        require(CONTROL or frozen, "the long step did not start")
        time.sleep(1)
        lab.pause(*frozen)
        time.sleep(2.5)
        lab.kill(scheduler)
        lab.start(scheduler)

        build = lab.build(link(f"echo {turn} > out", memory="2GiB"), seconds=70)
        idle = sorted(set(large) - set(frozen))[0]
        expect(build.succeeded and build.took < 25, f"the quick step to run on {idle}", f"{build}: {build.json.get('failure', {}).get('message')}")
        lab.resume(*frozen)
        lab.must("cancel", long.id)
        lab.settle()


scenario(case)
