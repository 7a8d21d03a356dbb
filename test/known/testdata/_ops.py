"""What the operator's cases share: nodes of either release, schedulers without a vote, and the last release's program."""
import json
import os
import signal
import subprocess

import _lab
from _lab import *

CONTROL = bool(os.environ.get("CONTROL"))


def old_release(lab):
    """Returns the program of release 0.9."""
    require(os.environ.get("QUARRY_OLD"), "QUARRY_OLD must name the program of release 0.9")
    return os.path.abspath(os.environ["QUARRY_OLD"])


def start_as(lab, program, *names):
    for name in names:
        with open(f"{lab.dir}/{name}.log", "a") as log:
            argv = lab.on(name) + [program, "node", lab.config(name), "--dir", lab.data(name)]
            lab.processes[name] = subprocess.Popen(argv, env=lab.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def stop(lab, name, seconds=60):
    """Stops a node in order."""
    process = lab.processes.pop(name)
    process.send_signal(signal.SIGUSR1 if name.startswith("builder") else signal.SIGTERM)
    try:
        process.wait(seconds)
    except subprocess.TimeoutExpired:
        process.kill()
        require(False, f"{name} did not stop in {seconds} s")


def begin_as(lab, program, *words, config=None, **variables):
    env = lab.env | {"QUARRY_CONFIG": config or f"{lab.farm}/client.json", "XDG_CACHE_HOME": f"{lab.dir}/xdg"} | variables
    return Command(lab.on("client") + [program, *map(str, words)], env, lab.dir)


def run_as(lab, program, *words, seconds=60, **more):
    return begin_as(lab, program, *words, **more).finish(seconds)


def init_as(lab, program, **sizes):
    """Writes a cluster's files with another program than the one under test."""
    own, _lab.QUARRY = _lab.QUARRY, program
    try:
        lab.init(**sizes)
    finally:
        _lab.QUARRY = own


def add_non_voter(lab, name):
    adding = lab.begin("cluster", "add-scheduler", "--dir", lab.farm, "--no-vote", name, lab.address(name))
    require(until(lambda: os.path.exists(f"{lab.farm}/config/{name}.json"), 20), f"{name} got no file")
    lab.start(name)
    require(adding.finish(60).code == 0, f"adding {name}: {adding}")


def set_everywhere(lab, names, **settings):
    """Puts settings into the nodes' own files, and into those of the cluster's directory."""
    for name in names:
        lab.configure(name, **settings)
        path = f"{lab.farm}/config/{name}.json"
        with open(path) as file:
            config = json.load(file)
        with open(path, "w") as file:
            json.dump(config | settings, file)


def node(lab, name):
    return next((n for n in lab.status().get("nodes", []) if n["name"] == name), {})


def join(lab, name, role):
    """Returns the file of a new credential."""
    token = lab.must("cluster", "token", name, "--role", role).out.decode().strip()
    lab.must("join", token, "-o", f"{lab.dir}/{name}.client.json")
    return f"{lab.dir}/{name}.client.json"


def small_caches(lab, size):
    """Founds a cluster whose cache nodes have disks of that size."""
    lab.init()
    for name in lab.caches:
        sh("mount", "-t", "tmpfs", "-o", f"size={size}", "disk", lab.data(name))
    lab.start(*lab.nodes)
    lab.settle(seconds=120)


def submit_source(lab, config, mebibytes, *flags):
    """Builds a recipe whose only output is a new source of that size."""
    recipe = lab.recipe(files={"f": os.urandom(mebibytes << 20)}, outputs={"out": "./f"})
    build = lab.build(recipe, "--no-retry", *flags, config=config, seconds=60)
    os.remove(f"{os.path.dirname(recipe)}/f")
    return build


def stored_bytes(lab):
    return {line["user"]: line["stored_bytes"] for line in lab.must("usage", "--json").lines}
