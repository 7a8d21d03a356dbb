# known-bug pause-times-a-fetch-out expected success
"""A fetch with a `timeout` of 10 s takes a moment, but its builder is paused for 12 s half way.

Right: the build succeeds, since no stall of a builder counts towards a timeout, and a pause fails no build.
CONTROL=1 pauses it under a step with `run` and the same timeout.
"""
import os
import time

from _bytes import CONTROL, say
from _mirror import URL, Mirror
from _lab import digest, expect, require, scenario, step, until

DATA = os.urandom(40_000_000)


def main(lab):
    lab.up(builders=2)
    mirror = Mirror(lab, DATA)
    work = step("sleep 2; head -c 1000000 /dev/zero; echo done >out") if CONTROL else \
        {"fetch": {"urls": [URL + "library.tar"], "integrity": digest(DATA)}}
    build = lab.begin("build", lab.recipe({"library.tar": work | {"timeout": "10s"}}), "--json")
    busy = until(lambda: [node["name"] for node in lab.status()["nodes"] if node.get("executions")], 60, 0.05)
    require(busy and (CONTROL or mirror.half_sent.wait(8)), "the step did not start")
    lab.pause(*busy)
    mirror.go_on.set()
    time.sleep(12)
    lab.resume(*busy)
    build.finish(90)
    say(build, build.json.get("failure"))
    expect(build.succeeded, "success", f"{build}: {build.json.get('failure', {}).get('message')}")


scenario(main)
