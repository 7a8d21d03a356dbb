#!/usr/bin/env python3
# known-bug fetches-are-first-come expected the one fetch
# 1. One user's lock file has 800 dependencies, and the mirror takes 2 s for each. Nothing fails.
# 2. Another user's build needs one file of that mirror. Half of the farm's slots are free.
# Right: it succeeds within 45 s. "A free slot goes to the waiting user who holds the fewest", and a user who holds
# none waits 30 s at most. With CONTROL=1 the second user's file is on another server.
from _many import CONTROL, PORTS, Server
from _lab import expect, require, scenario, until


def case(lab):
    lab.up(builders=2, slots=16, flags=("--cells", 1))
    server = Server(lab)
    lab.built(server.recipe("many", 800, 2), "--detach", "--user", "ada")
    require(until(lambda: server.under_way, 20), "no fetch began")
    build = lab.build(server.recipe("one", 1, 0, PORTS[CONTROL]), "--user", "bob", seconds=45)
    expect(build.succeeded, "the one fetch of a user who holds no slot to end within 45 s", f"{build}, while the other user has {len(server.under_way)} under way")


scenario(case)
