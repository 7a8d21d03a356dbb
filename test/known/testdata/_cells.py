"""Helpers for cases about cells. Routes are never computed: a case finds a step's home by running it on an idle farm."""
import os
import subprocess

from _lab import QUARRY, require, step, until

CONTROL = bool(os.environ.get("CONTROL"))


def builders(lab):
    return {node["name"]: node for node in lab.status().get("nodes", []) if node["role"] == "builder"}


def executions(lab, name):
    return builders(lab).get(name, {}).get("executions", 0)


def start_on_one_processor(lab, name):
    """Starts a builder whose steps see one processor. That is a defect which no sandbox hides."""
    require(len(os.sched_getaffinity(0)) > 1, "it needs two processors")
    with open(f"{lab.dir}/{name}.log", "a") as log:
        argv = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *lab.on(name), QUARRY, "node", lab.config(name), "--dir", lab.data(name)]
        lab.processes[name] = subprocess.Popen(argv, env=lab.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def join_in_turn(lab, names):
    """Starts builders one after another. Each is given the cell that has the fewest builders."""
    for name in names:
        lab.start(name)
        require(until(lambda: name in lab.synced(), 120), f"{name} did not come up")


def command_at_home_on(lab, builder, **fields):
    """Returns a function that makes recipes of one step, whose home is that builder's cell, from shell scripts.
    All have one command, which runs the script that is their input."""
    for number in range(60):
        def recipe(script, number=number, **more):
            return lab.recipe({"step": step(f". ./script # {number}", {"script": "./script"}) | fields | more}, {"script": script.encode()})
        ran_on = {lab.must("steps", lab.built(recipe(f"echo {builder} {probe} > out")).id, "--json").json["builder"] for probe in range(2)}
        if ran_on == {builder}:
            return recipe
    require(False, f"no step ran on {builder}")


def occupy(lab, builder, recipe, *flags):
    """Submits a long step, and returns its build once it runs on that builder."""
    before = executions(lab, builder)
    build = lab.built(recipe, "--detach", *flags)
    require(until(lambda: executions(lab, builder) > before, 15), f"the long step did not start on {builder}")
    return build
