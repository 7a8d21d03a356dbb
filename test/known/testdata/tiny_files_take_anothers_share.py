#!/usr/bin/env python3
# known-bug tiny-files-count-too-little expected Ada to add
"""Three cache nodes of 100 MiB. Ada has 1 MB in the cache. Another user submits builds whose sources are many new files of 8 bytes, until refused.

Right: that user is refused while Ada can still fill an equal share. Here she adds 15 MB.
CONTROL=1 floods with one file of 2 MB a build.
"""
import os, shutil, time
from _bytes import CONTROL, free, noise, say, small_disks
from _lab import expect, require, scenario, sh

def main(lab):
    small_disks(lab, 100, builders=1)
    sh("mkdir", "-p", f"{lab.dir}/recipes"); sh("mount", "-t", "tmpfs", "sources", f"{lab.dir}/recipes")
    require(noise(lab, 1, "ada").succeeded, "Ada's build failed")
    for turn in range(80):
        if CONTROL:
            last = noise(lab, 2, "flood")
        else:
            recipe = lab.recipe(outputs={"out": "./d"})
            os.mkdir(folder := f"{os.path.dirname(recipe)}/d")
            for n in range(25000):
                fd = os.open(f"{folder}/{n}", os.O_CREAT | os.O_WRONLY, 0o644); os.write(fd, os.urandom(8)); os.close(fd)
            last = lab.build(recipe, "--user", "flood", "--no-retry", seconds=90)
            shutil.rmtree(folder)
        say(turn, last, free(lab))
        if not last.succeeded:
            break
        time.sleep(0.3)
    require(last.code == 75, f"the flood was not refused: {last}")
    time.sleep(20)  # for any room that would come back
    left = free(lab)
    say(lab.quarry("usage", "--json").lines)
    for n in range(40):
        done = noise(lab, 1, "ada")
        if not done.succeeded: break
    say(n, done, done.err, free(lab), lab.quarry("usage", "--json").lines)
    expect(n >= 25, "Ada to add 25 MB, which is a quarter of a disk", f"{done} at her {n + 1}th MB; the flood had left {left} MiB")

scenario(main, 400)
