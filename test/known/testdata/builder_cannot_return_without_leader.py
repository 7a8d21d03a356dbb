#!/usr/bin/env python3
# known-bug builder-needs-a-leader-to-return expected 12 runs
"""Three voters, one scheduler without a vote, and three cells, so that each follower hosts one. Twelve long steps run, and
slots are free. The leader is paused for 3 s, and at that moment one builder of each cell has its connections
to the other schedulers reset once. No builder and no host of a cell stops. It is tried up to three times, since it races with the election.

Right: no step starts again.
CONTROL=1 adds no scheduler without a vote (two cells, on the two voting followers), with the same faults.
ONLY=pause or ONLY=reset leaves the other fault out.
"""
import os, subprocess, time
from _bytes import CONTROL, say
from _lab import expect, require, scenario, step, until

ONLY = os.environ.get("ONLY")

def main(lab):
    cells = 2 if CONTROL else 3
    lab.up(builders=6, slots=6, flags=("--cells", 1))
    if not CONTROL:
        adding = lab.begin("cluster", "add-scheduler", "--no-vote", "--dir", lab.farm, "scheduler-4", lab.address("scheduler-4"))
        require(until(lambda: os.path.exists(f"{lab.farm}/config/scheduler-4.json"), 20), "scheduler-4 got no file")
        lab.start("scheduler-4")
        require(adding.finish(60).code == 0, f"adding scheduler-4: {adding}")
        lab.schedulers.append("scheduler-4")
    time.sleep(3)
    lab.must("cluster", "cells", cells, seconds=60)
    for turn in range(3):
        time.sleep(5)
        before = lab.status()["executions"]
        steps = {f"s{n}": step(f"sleep 12; echo {n} {turn} >out") for n in range(12)}
        build = lab.begin("build", lab.recipe(steps | {"all": {"inputs": {s: f"{s}^out" for s in steps}}}), "--json")
        require(until(lambda: lab.status()["executions"] == before + 12, 15), "the steps did not start")
        time.sleep(2)
        leader = lab.leader()
        struck = {n["cell"]: n["name"] for n in lab.status()["nodes"] if n["role"] == "builder"}.values()
        hosts = " or ".join(f"dst {lab.ip(s)}" for s in lab.schedulers if s != leader)
        if ONLY != "reset":
            lab.pause(leader)
        if ONLY != "pause":
            resets = [subprocess.Popen(lab.on(b) + ["ss", "-K", "-tnH", hosts], stdout=subprocess.PIPE, text=True) for b in struck]
            reset = "".join(process.communicate()[0] for process in resets)
            require(reset and (CONTROL or lab.ip("scheduler-4") in reset), "no builder's cell was on the intended host")
        time.sleep(3)
        lab.resume(leader)
        require(build.finish(90).succeeded, f"the build gave {build}")
        lab.settle()
        time.sleep(1.5)
        runs = lab.status()["executions"] - before
        say(turn, runs, [f"{s} {line}" for s in lab.schedulers for line in open(f"{lab.dir}/{s}.log") if "to others" in line])
        expect(runs == 12, "12 runs of 12 steps", runs)

scenario(main)
