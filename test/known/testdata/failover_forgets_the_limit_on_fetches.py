#!/usr/bin/env python3
# known-bug failover-forgets-a-servers-places expected at most 16
# 1. A build fetches 64 files from one server, each in three minutes. The farm has one cell with 64 slots.
# 2. The leader is killed and starts again, up to eight times. What matters is whether the builders reach the next one first.
# Right: the server never has more than 16 requests at once. "Each cell lets at most 16 fetches of one priority ask a server
# at once" (fetching.md). With CONTROL=1 no leader is killed.
import time

from _many import CONTROL, Server
from _lab import expect, require, scenario, until


def case(lab):
    lab.up(builders=2, slots=32, flags=("--cells", 1))
    server = Server(lab)
    lab.built(server.recipe("file", 64, 180), "--detach")
    require(until(lambda: len(server.under_way) >= 16, 20), "16 fetches did not begin")
    for _ in range(0 if CONTROL else 8):
        lab.kill(leader := lab.leader())
        lab.start(leader)
        lab.settle()
        if until(lambda: len(server.under_way) > 16, 3):
            break
    time.sleep(5)
    expect(len(server.under_way) <= 16, "at most 16 requests at once", len(server.under_way))


scenario(case)
