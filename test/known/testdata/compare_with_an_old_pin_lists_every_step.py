# known-bug compare-with-an-old-pin expected no line for two builds
"""Release 0.9 builds one recipe twice. A generator writes its five steps. The first build is pinned, as a release is.
The cluster is upgraded, and the two builds are compared.

Right: no step differs, so `compare` prints no line (old builds and pins stay readable).
CONTROL=1 leaves the pin out.
"""
from _ops import *


def case(lab):
    old = old_release(lab)
    init_as(lab, old)
    start_as(lab, old, *lab.nodes)
    synced = lambda: sum(node["synced"] for node in run_as(lab, old, "status", "--json").json.get("nodes", []))
    require(until(lambda: synced() == len(lab.nodes), 120), "the old cluster did not start")
    steps = {f"part-{i}": step(f"echo {i} > out") for i in range(4)}
    steps["link"] = step("cat part-* > out", {name: f"{name}^out" for name in steps})
    generated = json.dumps({"steps": steps, "outputs": {"app": "link^out"}}).encode()
    configure = {"run": ["cp", "template", "generated.json"], "inputs": {"template": "./template"}, "recipes": {"build": "generated.json"}}
    recipe = lab.recipe({"configure": configure}, {"template": generated}, {"out": "configure^build^app"})
    first, second = [run_as(lab, old, "build", recipe, "--json") for _ in range(2)]
    require(first.succeeded and second.succeeded, f"the builds: {first}, {second}")
    if not CONTROL:
        require(run_as(lab, old, "pin", "v1.0", first.id).code == 0, "the pin failed")
    for name in lab.nodes:  # with one stop, which every later release allows
        stop(lab, name)
    for name in lab.nodes:
        lab.start(name)
    lab.settle(list(lab.nodes), seconds=120)
    require(until(lambda: lab.status().get("protocol", 0) >= 10, 40), "the upgrade did not end")
    lines = lab.must("compare", first.id, second.id, "--json").lines
    expect(not lines, "no line for two builds with the same 6 steps", ", ".join(f"{line['name']} {line['change']}" for line in lines))


scenario(case)
