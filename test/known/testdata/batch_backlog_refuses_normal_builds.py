#!/usr/bin/env python3
# known-bug batch-backlog-refuses-others expected no normal build
# Four slots. CI has one `batch` build of 600 steps of a second each. After 18 s Ada submits 16 `normal` builds of two such steps, one after another.
# That is ten seconds of work, which goes ahead of CI's. There is no fault.
# Right: none is refused. "Work of a lower priority does not count against a build" (limits.md), and her own steps have not waited 15 s.
# With CONTROL=1 CI has no build.
import os
import time

from _lab import expect, require, scenario, step

CONTROL = bool(os.environ.get("CONTROL"))


def sleepers(lab, tag, count):
    steps = {f"s{i}": step(f"sleep 1; echo {tag} {i} >out") for i in range(count)}
    return lab.recipe(steps | {"all": {"inputs": {name: f"{name}^out" for name in steps}}})


def case(lab):
    lab.up(builders=1, slots=4)
    if not CONTROL:
        lab.built(sleepers(lab, "ci", 600), "--detach", "--user", "ci", "--priority", "batch")
    time.sleep(18)
    began = time.monotonic()
    builds = [lab.build(sleepers(lab, f"ada-{n}", 2), "--detach", "--no-retry", "--user", "ada") for n in range(16)]
    require(time.monotonic() - began < 12, "the submissions took too long")
    refused = [build for build in builds if build.code == 75]
    require(all(lab.quarry("wait", build.id, "--json", seconds=60).succeeded for build in builds if build.code != 75), "a build failed")
    expect(not refused, "no normal build to be refused for batch work",
           refused and f"{len(refused)} of 16 refused: {refused[0].json} {refused[0].err.strip()!r}; her accepted ones had all ended {time.monotonic() - began:.0f} s after the first")


scenario(case)
