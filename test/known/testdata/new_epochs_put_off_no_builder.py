#!/usr/bin/env python3
# known-bug epochs-put-off-no-builder expected no_builder
# 1. A build names a platform that no builder has. All schedulers stay up and connected.
# 2. Every 40 s the farm is divided anew, by `quarry cluster cells`. A cell that moves to another scheduler has the same effect.
# Right: the build ends with `no_builder` about 60 s after its acceptance. With CONTROL=1 the farm is left alone.
import os

from _lab import expect, scenario, step, until


def case(lab):
    lab.up(builders=2, flags=("--cells", 2))
    accepted = lab.built(lab.recipe({"misspelt": step("echo > out") | {"platform": "defualt"}}), "--detach")
    build = lab.begin("wait", accepted.id, "--json")
    for cells in (3, 2, 3):
        if not until(lambda: not build.running(), 40) and not os.environ.get("CONTROL"):
            lab.must("cluster", "cells", cells, seconds=60)
    build.finish(20)
    expect(build.json.get("failure", {}).get("name") == "no_builder", "no_builder after about 60 s", build)


scenario(case)
