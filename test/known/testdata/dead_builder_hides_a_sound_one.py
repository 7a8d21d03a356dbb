#!/usr/bin/env python3
# known-bug dead-builder-hides-a-sound-one expected the second attempt to pass
"""One cell has a defective builder (its steps see one processor). The other has two sound ones. A test with two attempts fails on
the defective builder, and its second attempt starts on a sound one, which is then killed (or with HOW=term told to leave).

Right: the attempt goes to the other sound builder, which is idle, and the build succeeds.
CONTROL=1 has one cell.
"""
import os, sys, time
from _bytes import say
from _cells import CONTROL, builders, command_at_home_on, executions, join_in_turn, start_on_one_processor
from _lab import expect, require, scenario, step, until

def main(lab):
    lab.init(builders=3, slots=2, flags=("--cells", 1 if CONTROL else 2))
    bad, sound = "builder-2", ["builder-1", "builder-3"]
    lab.configure(bad, slots=4)
    for name in sound:
        lab.configure(name, term_grace="1s")
    lab.start(*lab.schedulers, *lab.caches)
    join_in_turn(lab, sound[:1])
    start_on_one_processor(lab, bad)
    require(until(lambda: bad in lab.synced(), 120), "the defective builder did not come up")
    join_in_turn(lab, sound[1:])
    lab.settle()
    lab.must("cluster", "cells", 1 if CONTROL else 2, seconds=60)
    time.sleep(3)
    cells = {name: node["cell"] for name, node in builders(lab).items()}
    require(CONTROL or cells[sound[0]] == cells[sound[1]] != cells[bad], f"the cells are {cells}")
    recipe = command_at_home_on(lab, bad)
    for turn in range(1):
        time.sleep(1.5)
        before = {name: executions(lab, name) for name in lab.builders}
        build = lab.begin("build", recipe(f"[ $(nproc) -gt 1 ] || exit 1; sleep 6; echo {turn} >out", attempts=2), "--json")
        second = until(lambda: [name for name in sound if executions(lab, name) > before[name]], 15)
        require(second and executions(lab, bad) == before[bad] + 1, "the attempts did not begin as intended")
        if os.environ.get("HOW") == "term":
            lab.processes[second[0]].terminate(); lab.processes.pop(second[0]).wait()
        else:
            lab.kill(second[0])
        build.finish(60)
        time.sleep(1.2)
        runs = {name: executions(lab, name) - before[name] for name in lab.builders if name != second[0]}
        say(build, runs)
        expect(build.succeeded, "the second attempt to pass on the idle sound builder", f"{build}, with these runs: {runs}")

scenario(main)
