# known-bug builds-behind-one-step-crawl expected all accepted builds to end
# needs a quiet machine
"""This has real clients and builders, and no fault. 6,000 builds of 50 users wait for one slow step, such as a toolchain's.
All need the same 20,000 short steps after it. Five schedulers have 1 GiB each. Another user builds one step every second.

Right: they were accepted, so all end within 60 s more than their steps take, no build of that user waits 30 s once it is accepted,
and no node dies. The time of the steps is measured first, with one such build alone. With CONTROL=1 there are 100 builds.
It takes 7 cores, 7 GB and about eight minutes, and must run alone.
"""
import threading
import time

from _farm import CONTROL, MIB, Farm, each, knob, note
from _lab import expect, require, scenario, step, until

BUILDS, STEPS = 100 if CONTROL else knob("BUILDS", 6000), knob("STEPS", 20000)


def recipe_behind(farm, gate):
    steps = {f"s{i}": {"run": ["cp", "gate", f"out{i}"], "inputs": {"gate": "gate^out"}, "outputs": {"out": f"out{i}"}} for i in range(STEPS)}
    return farm.recipe({"gate": gate} | steps | {"all": {"inputs": {f"{i // 200}/{i}": f"s{i}^out" for i in range(STEPS)}}})


def main(lab):
    farm = Farm(lab, builders=3, slots=4)
    farm.configure("builder-3", platform="late")  # the slow step ends when this builder comes
    farm.open(memory_bytes=knob("MEM", 1024) * MIB, no_builder_after="10m")
    farm.kill("builder-3")
    alone = farm.built(recipe_behind(farm, step("echo first > out")), seconds=120).took
    note(f"one build alone took {alone:.0f} s")
    farm.narrate(10)
    recipe = recipe_behind(farm, step("echo second > out") | {"platform": "late"})
    submitted = each(lambda i: farm.build(recipe, "--detach", "--no-retry", "--user", f"user{i % 50}", seconds=70), range(BUILDS), 12)
    accepted = sum(build.code == 0 for build in submitted)
    require(all(build.code in (0, 75) for build in submitted), "a submission failed")
    waits = []

    def beside():
        while True:
            small = farm.build(farm.recipe({"small": step(f"echo {len(waits)} > out")}), "--no-retry", "--user", "other", seconds=200)
            waits.append(0 if small.code == 75 else small.took)
            time.sleep(1)

    threading.Thread(target=beside, daemon=True).start()
    farm.start("builder-3")
    began = time.monotonic()

    def unfinished():
        listing = farm.quarry("builds", "--state", "accepted", "-n", 0, "--json", seconds=30)
        return sum(build["user"] != "other" for build in listing.lines) if listing.code == 0 else accepted

    until(lambda: not unfinished(), alone + 180, 3)
    left, took = unfinished(), time.monotonic() - began
    got = (f"{accepted - left} of {accepted} ended after {took:.0f} s, where one alone took {alone:.0f} s; a build of one step took up to "
           f"{max(waits, default=took):.0f} s, {len(farm.logged('replacing a cell'))} sound cells were replaced, and the dead nodes are {farm.dead()}")
    note(got, "executions", farm.status().get("executions"), len(waits))
    expect(not left and took < alone + 60 and max(waits, default=took) < 30 and not farm.dead(), f"all accepted builds to end within {alone + 60:.0f} s", got)


scenario(main, 480)
