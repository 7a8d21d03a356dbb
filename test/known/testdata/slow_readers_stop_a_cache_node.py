#!/usr/bin/env python3
# known-bug slow-readers-hold-the-budget expected at most 5 s more
# needs a quiet machine
"""One cache node. CLIENTS `quarry cat` commands behind one slow link read large files, and fill its budget for answers.
Another user, on a sound link, then reads a file of 100 KB and one of 20 MB, and builds.
Right: one slow link adds at most 5 s; nothing fails for waiting, and the node keeps to its bound.
CONTROL=1 has 20 readers, which fill the same link. It takes about 5 GB of memory.
"""
import os, time
from _bytes import CONTROL, say
from _lab import expect, require, scenario, sh, step, until
CLIENTS = 20 if CONTROL else int(os.environ.get("CLIENTS", 130))

def main(lab):
    lab.up(builders=1, caches=1)
    store = lambda size: lab.built(lab.recipe(files={"f": os.urandom(size)}, outputs={"out": "./f"})).output()
    large, medium, small = [store(40 << 20) for _ in range(4)], store(20 << 20), store(100_000)
    tiny = store(10_000)
    rss = lambda: [l.split()[1] for l in open(f"/proc/{lab.processes['cache-1'].pid}/status") if l.startswith(("VmRSS", "VmHWM"))]
    lab.throttle("office", os.environ.get("RATE", "30mbit"))
    readers = []
    for n in range(CLIENTS):
        readers.append(lab.begin("cat", large[n % 4], host="office")); time.sleep(0.1)
    time.sleep(10)
    worst = 0
    for turn in range(3):
        require((probe := lab.quarry("cat", tiny)).code == 0 and probe.took < 3, f"the machine is too busy: 10 KB had {probe}")
        say("10 KB:", probe)
        a, b = lab.quarry("cat", small, seconds=25), lab.quarry("cat", medium, seconds=25)
        c = lab.build(lab.recipe({"s": step("cat f f >out", {"f": "./f"})}, {"f": os.urandom(3 << 20)}), seconds=25)
        say("100 KB:", a, "| 20 MB:", b, "| build:", c, rss(), sum(r.running() for r in readers), "readers")
        worst = max(worst, a.took, b.took, c.took)
        if worst > 20: break
        time.sleep(8)
    failed = [str(r.finish(1)) for r in readers if not r.running() and r.process.returncode]
    for r in readers:
        if r.running(): r.process.kill()
    time.sleep(5)
    say("failed", failed[:3], len(failed), "afterwards:", lab.quarry("cat", medium), rss())
    expect(worst < 7 and not failed, "at most 5 s more, and no failure", f"{worst:.0f} s, {len(failed)} failures")

scenario(main, 400)
