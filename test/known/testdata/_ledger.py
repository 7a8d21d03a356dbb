"""What the cases beside this file share."""
import json
import os
import time

from _lab import require, step

CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()


def say(*words):
    if os.environ.get("VERBOSE") == "1":
        print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def up(lab, settings, **sizes):
    """Starts a cluster whose schedulers have some settings."""
    lab.init(**sizes)
    for name in lab.schedulers:
        lab.configure(name, **settings)
    lab.start(*lab.nodes)
    lab.settle(seconds=120)


def is_gone(lab, digest):
    answer = lab.quarry("cat", digest, seconds=70)
    require(answer.code in (0, 1), f"cat had {answer}")
    return answer.code == 1


def project(lab, commit, script, speculate):
    """A configure step that takes 1.5 s, and writes a recipe with one step, which runs `script` on the file main.c."""
    written = {"steps": {"compile": step(script, {"main.c": "./src/main.c"})}, "outputs": {"out": "compile^out"}}
    configure = {"run": ["sh", "-c", "sleep 1.5; cp src/plan.json written.json"], "inputs": {"src": "./src"},
                 "recipes": {"build": "written.json"}, "speculate": speculate}
    files = {"src/main.c": f"commit {commit}\n".encode(), "src/plan.json": json.dumps(written).encode()}
    return lab.recipe({"configure": configure}, files, {"out": "configure^build^out"})


def was_guessed(lab, build):
    """Whether the compile began before configure had ended."""
    lines = {line["name"]: line for line in lab.must("steps", build.id, "--json").lines}
    return lines["compile"]["started"][:22] < lines["configure"]["recorded"][:22]
