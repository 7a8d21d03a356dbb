"""What the cases beside this file share."""
import json
import os
import shutil
import subprocess
import time

from _lab import QUARRY, require, sh, step

CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()


def say(*words):
    if os.environ.get("VERBOSE") == "1":
        print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def small_disks(lab, mebibytes, **sizes):
    """Starts a cluster whose cache nodes each have a disk of that size."""
    lab.init(**sizes)
    for name in lab.builders:
        lab.configure(name, memory_bytes=2 << 30, cache_bytes=128 << 20)
    for name in lab.caches:
        sh("mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "disk", lab.data(name))
    lab.start(*lab.nodes)
    lab.settle(seconds=120)


def free(lab):
    """The mebibytes that each cache node has left."""
    return [shutil.disk_usage(lab.data(name)).free >> 20 for name in lab.caches]


def noise(lab, megabytes, user, *flags):
    """A build that adds a source of so many random megabytes."""
    recipe = lab.recipe(files={"f": os.urandom(int(megabytes * 1e6))}, outputs={"out": "./f"})
    done = lab.build(recipe, "--user", user, "--no-retry", *flags, seconds=90)
    os.remove(f"{os.path.dirname(recipe)}/f")
    return done


def start_under(lab, name, *wrapper):
    """Starts a node through a command that ends by executing it."""
    with open(f"{lab.dir}/{name}.log", "a") as log:
        argv = lab.on(name) + [*wrapper, QUARRY, "node", lab.config(name), "--dir", lab.data(name)]
        lab.processes[name] = subprocess.Popen(argv, env=lab.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def require_guarded(lab, name):
    with open(lab.config(name)) as file:
        require(not json.load(file).get("unguarded"), "this machine cannot guard a builder")


def text(lab, build, name="out"):
    return lab.must("cat", build.output(name)).out.decode().strip()


def retaining(lab, retention, **sizes):
    """Starts a cluster with a retention time."""
    lab.init(**sizes)
    for name in lab.schedulers:
        lab.configure(name, retention=retention)
    lab.start(*lab.nodes)
    lab.settle(seconds=120)


def is_gone(lab, digest):
    answer = lab.quarry("cat", digest, seconds=70)
    require(answer.code in (0, 1), f"cat had {answer}")
    return answer.code == 1
