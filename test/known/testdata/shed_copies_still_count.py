#!/usr/bin/env python3
# known-bug shed-copies-still-count expected ci's build
"""Three cache nodes of 200 MiB. One user adds sources until refused. An admin adds three more nodes, as retention.md advises,
and the first three shed half of their copies.

Right: a byte counts for its user only "for as long as the node holds it". The refusal ends too, which held.
CONTROL=1 begins with all six nodes, and stores as much.
"""
import os, re, subprocess, time
from _bytes import CONTROL, free, noise, say, small_disks
from _lab import expect, require, scenario, sh, until

def counts(lab):
    found = []
    for name in lab.caches:
        page = subprocess.run(lab.on(name) + ["python3", "-c", "import urllib.request as u;print(u.urlopen('http://127.0.0.1:7410/metrics').read().decode())"], capture_output=True, text=True, env=lab.env).stdout
        found.append(int(sum(map(float, re.findall(r'^quarry_cache_added_bytes\{.*"ci".*\} (\S+)', page, re.M)))) >> 20)
    return found

def main(lab):
    lab.init(builders=1, caches=6 if CONTROL else 3)
    for name in lab.caches:
        lab.configure(name, monitor="127.0.0.1:7410")
        sh("mount", "-t", "tmpfs", "-o", "size=200m", "disk", lab.data(name))
    lab.start(*lab.nodes)
    lab.settle(seconds=120)
    require(noise(lab, 1, "ada").succeeded, "Ada's build failed")
    for stored in range(19 if CONTROL else 60):
        if not (last := noise(lab, 5, "ci")).succeeded:
            break
        time.sleep(0.3)
    require(CONTROL or last.code == 75, f"ci was not refused: {last}")
    say("stored", stored, "free", free(lab), "counted", counts(lab), last)
    for name in [] if CONTROL else ["cache-4", "cache-5", "cache-6"]:
        sh("mount", "-t", "tmpfs", "-o", "size=200m", "disk", lab.data(name))
        adding = lab.begin("cluster", "add-cache", "--dir", lab.farm, name, lab.address(name))
        require(until(lambda: os.path.exists(f"{lab.farm}/config/{name}.json"), 20), f"{name} got no file")
        lab.configure(name, monitor="127.0.0.1:7410")
        lab.start(name)
        require(adding.finish(60).code == 0, f"adding {name}: {adding}")
        lab.caches.append(name)
    lab.settle()
    for _ in range(4):
        time.sleep(10)
        used, counted = [200 - f for f in free(lab)], counts(lab)
        say("used", used, "counted", counted)
    again = noise(lab, 1, "ci")
    say(again, again.err, lab.quarry("status").out.decode())
    expect(again.succeeded and all(c <= u + 5 for c, u in zip(counted, used)), "ci's build to be accepted, and no count above the disk's use",
           f"{again}; MiB counted to ci {counted}, MiB in use {used}")

scenario(main, 400)
