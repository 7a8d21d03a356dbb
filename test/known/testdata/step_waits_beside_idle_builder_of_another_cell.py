#!/usr/bin/env python3
# known-bug offer-names-one-builder expected the quick step to run at once
# 1. Each of two cells has a builder for compiles (8 slots, 1 GiB) and one for links (2 slots, 4 GiB). Nothing fails.
# 2. A long link with "memory": "3GiB" runs on the large builder of one cell. The other three builders are idle.
# 3. Another user submits a quick link of the same size, whose home is the same cell.
# Right: it runs at once on the other cell's large builder. "No step waits while a builder of another cell has room for it".
# With CONTROL=1 the farm has one cell.
from _cells import CONTROL, builders, command_at_home_on, join_in_turn, occupy
from _lab import expect, require, scenario


def case(lab):
    cells = 1 if CONTROL else 2
    lab.init(builders=4, flags=("--cells", cells))
    small, large = lab.builders[:2], lab.builders[2:]
    for name in small:
        lab.configure(name, slots=8, memory_bytes=1 << 30)
    for name in large:
        lab.configure(name, slots=2, memory_bytes=4 << 30)
    lab.start(*lab.schedulers, *lab.caches)
    join_in_turn(lab, lab.builders)
    lab.settle()
    lab.must("cluster", "cells", cells, seconds=60)
    seats = builders(lab)
    require(CONTROL or all(len({seats[name]["cell"] for name in kind}) == 2 for kind in (small, large)), "the cells are not alike")

    first = lab.built(lab.recipe({"probe": {"run": ["true"], "memory": "3GiB"}}))
    busy = lab.must("steps", first.id, "--json").json["builder"]
    link = command_at_home_on(lab, busy, memory="3GiB")
    occupy(lab, busy, link("sleep 600; echo long > out"), "--user", "first")

    quick = lab.built(link("echo quick > out"), "--detach", "--user", "second")
    build = lab.quarry("wait", quick.id, "--json", seconds=45)
    waits = [wait["message"] for wait in lab.quarry("why", quick.id, "--json").json.get("waits", [])]
    expect(build.succeeded and build.took < 15, "the quick step to run at once on the idle large builder", f"{build} {waits}")


scenario(case)
