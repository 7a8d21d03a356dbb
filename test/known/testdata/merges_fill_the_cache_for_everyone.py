# known-bug merges-have-no-payer expected Ada's second build
"""Three cache nodes have 200 MiB each, and Ada has 5 MB there. Another user then builds one recipe whose 400 steps each
lay one file beside a directory of 15,000 headers. Those steps have no `run`, so a scheduler stores their directories.

Right: that build may fail or be refused, but Ada is far within an equal share, so her next build of 5 MB succeeds.
CONTROL=1 has only 20 such steps.
"""
from _bytes import CONTROL, free, noise, say, small_disks
from _lab import expect, require, scenario


def main(lab):
    small_disks(lab, 200, builders=1)
    require(noise(lab, 5, "ada").succeeded, "Ada's first build failed")
    count = 20 if CONTROL else 400
    files = {f"include/header-{i}.h": f"#define H {i}\n".encode() for i in range(15_000)}
    files |= {f"config/{i}": f"#define VARIANT {i}\n".encode() for i in range(count)}
    steps = {f"variant-{i}": {"inputs": {".": "./include", "config.h": f"./config/{i}"}} for i in range(count)}
    recipe = lab.recipe(steps, files, {name: f"{name}^out" for name in steps})
    hog = lab.build(recipe, "--user", "hog", "--no-retry", seconds=75)
    say("hog:", hog, free(lab))
    ada = noise(lab, 5, "ada")
    added = {line["user"]: line.get("stored_bytes", 0) // 10**6 for line in lab.quarry("usage", "--json").lines}
    got = f"{ada}; the other build had {hog}, the disks have {free(lab)} MiB free, and `usage` counts {added} MB"
    say(got)
    expect(ada.succeeded, "Ada's second build to succeed", got)


scenario(main)
