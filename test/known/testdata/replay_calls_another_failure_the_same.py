# known-bug replay-compares-only-names expected same_as_cluster
"""A test exits with 1 on the cluster. Replayed later, it exits with 7 and another message (the clock stands in for what differs).

Right: `same_as_cluster` is false. CONTROL=1 has it fail alike, and wants true.
"""
from _up import *


def c(k):
    k.env["XDG_CACHE_HOME"] = k.dir + "/xdg"
    k.up("--schedulers", 1, "--caches", 1, "--builders", 1)
    at = int(time.time()) + (999 if CONTROL else 4)
    built = k.quarry("build", k.recipe({"t": step(f"[ $(date +%s) -lt {at} ] || {{ echo no such tool; exit 7; }}; echo assertion; exit 1")}), "--json")
    require("code 1" in built.json["failure"]["message"], built)
    time.sleep(5)
    replayed = k.quarry("replay", built.json["id"], "t", "--json").json
    expect(replayed["same_as_cluster"] == CONTROL, f"same_as_cluster {CONTROL}", replayed)


case(c)
