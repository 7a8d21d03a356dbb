#!/usr/bin/env python3
# known-bug slow-uploads-hold-the-slots expected the build to take at most
"""CLIENTS users behind one slow uplink (RATE) each store a directory with a few large files. Another user, on a sound link, then builds
one step whose output has 3 MB. Its builder and the cache nodes have sound links too.

Right: one slow link adds at most 5 s to that build, and no transfer fails for its wait.
CONTROL=1 has 8 such users, which fill the same link. WAIT=600 looks for longer. It takes 1.5 GB of disk and 5 GB of memory.
"""
import os, time
from _bytes import CONTROL, say
from _lab import expect, require, scenario, sh, step, until

CLIENTS, RATE = 8 if CONTROL else int(os.environ.get("CLIENTS", 40)), os.environ.get("RATE", "20mbit")

def main(lab):
    lab.up(builders=1)
    link = lambda n: lab.recipe({"link": step(f"head -c 3000000 /dev/urandom >out # {n}") | {"timeout": "10s"}})
    say("alone:", lab.built(link(0)))
    sh(*lab.on("office"), "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf", "rate", RATE, "burst", "64k", "latency", "100ms")
    noise, uploads = os.urandom(12 << 20), []
    for n in range(CLIENTS):
        os.makedirs(f"{lab.dir}/u{n}")
        for f in range(3):
            with open(f"{lab.dir}/u{n}/{f}", "wb") as file:
                file.write(os.urandom(16) + noise)
    for n in range(CLIENTS):
        uploads.append(lab.begin("put", f"{lab.dir}/u{n}", host="office"))
        time.sleep(0.1)
    time.sleep(15)
    say("small output:", lab.build(lab.recipe({"s": step("echo small >out")})))
    before = lab.status()["executions"]
    build = lab.begin("build", link(1), "--json", "--user", "ada")
    if os.environ.get("WAIT"):  # a longer look
        more = [lab.begin("build", link(n), "--json", "--user", "ada") for n in range(2, 8)]
        time.sleep(10)
        say("small output, behind seven large:", lab.build(lab.recipe({"s": step("echo later >out")}), "--user", "bob", seconds=60))
        say(lab.quarry("why", lab.built(link(1), "--detach").id).out.decode())
    build.finish(int(os.environ.get("WAIT", 60)))
    say("large output:", build, build.err[-600:], "runs", lab.status()["executions"] - before)
    ended = [u.finish(1) for u in uploads if not u.running()]
    say(len(ended), "uploads ended", [str(u) for u in ended][:5])
    say(lab.quarry("status").out.decode())
    say([line for name in lab.nodes for line in open(f"{lab.dir}/{name}.log") if "WARN" in line][-10:])
    expect(build.succeeded and build.took < 8, "the build to take at most 5 s longer", build)

scenario(main, 1000)
