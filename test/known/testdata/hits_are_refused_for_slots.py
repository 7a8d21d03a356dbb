# known-bug large-hits-are-refused expected no build that is all hits
# needs a quiet machine
"""Other users fill every slot, so that a build which needs one is refused. Then 60 builds of 500,000 steps come at once, as from CI,
and one of a single step. All their steps are in the trace.

Right: a lack of slots refuses no build that is all hits (limits.md "Overload"). With CONTROL=1 only one large one comes.
"""
import time

from _farm import CONTROL, GIB, Farm, note
from _large import large_recipe
from _lab import expect, require, scenario, step


def main(lab):
    farm = Farm(lab, builders=1, slots=1)
    farm.open(memory_bytes=2 * GIB)
    small = farm.recipe({"one": step("echo one > out")})
    farm.built(small)
    sealed = []
    for mark in range(4):  # a sealed recipe spares the clients their work
        build = farm.built(large_recipe(farm, 500_000, mark), seconds=90)
        sealed.append(f"{farm.dir}/sealed-{mark}")
        with open(sealed[-1], "wb") as file:
            file.write(farm.must("cat", farm.must("builds", "-n", 1, "--json").json["recipe"]).out)

    def submit(user):
        steps = {f"s{i}": step(f"sleep 4; echo {user} {i} > out") for i in range(30)}
        recipe = farm.recipe(steps | {"all": {"inputs": {name: f"{name}^out" for name in steps}}})
        return farm.build(recipe, "--detach", "--no-retry", "--user", f"user{user}")

    for user in range(40):
        if submit(user).code == 75:
            break
        time.sleep(1)
    require(submit(99).code == 75, "builds that need a slot are not refused")
    require(farm.build(small, "--no-retry", "--user", "person").succeeded, "the small build is refused even alone")
    builds = [farm.begin("build", sealed[i % 4], "--no-retry", "--json", "--user", f"ci{i}") for i in range(1 if CONTROL else 60)]
    time.sleep(3)
    person = farm.build(small, "--no-retry", "--user", "person", seconds=60)
    refused = [build for build in builds if build.finish(120).code == 75 and "waiting for builders" in build.err + build.out.decode()]
    note(person, {str(build) for build in builds})
    expect(not refused and person.code != 75, "no build that is all hits to be refused for slots",
           f"{len(refused)} of {len(builds)} large ones refused, and for the small one {person}")


scenario(main, 300)
