# known-bug new-disks-forget-the-payer expected `usage` to show
"""Bob builds new sources until he is refused for his share of a cache of 300 MiB. The admin restarts the cache nodes in
turn, and then gives each in turn a new, empty disk of that size, and waits until it is synced. Bob goes on until he is
refused again. Ada, who has 1 MiB, builds 80 MiB.

Right: `usage` still shows Bob's bytes, which the cache holds (insight.md), and Ada's build is accepted, since she is within
an equal share (promises.md "Trust"). CONTROL=1 only restarts the nodes.
"""
from _ops import *


def flood(lab, user):
    added = 0
    for size in 10, 2:
        while added < 400 and (build := submit_source(lab, user, size)).succeeded:
            added += size
    require(build.code == 75, f"Bob was not refused: {build}")
    return added


def case(lab):
    small_caches(lab, "300m")
    ada, bob = join(lab, "ada", "user"), join(lab, "bob", "user")
    require(submit_source(lab, ada, 1).succeeded, "Ada's first build failed")
    first = flood(lab, bob)
    for empty in False, not CONTROL:
        for name in lab.caches:
            time.sleep(2)
            stop(lab, name)
            if empty:
                sh("umount", lab.data(name))
                sh("mount", "-t", "tmpfs", "-o", "size=300m", "disk", lab.data(name))
            lab.start(name)
            time.sleep(2)
            lab.settle(seconds=60)
    shown = stored_bytes(lab).get("bob", 0) >> 20
    second = flood(lab, bob)
    time.sleep(2)
    build = submit_source(lab, ada, 80)
    expect(build.succeeded and shown >= 0.9 * first, f"`usage` to show Bob's {first} MiB, and Ada's build to be accepted",
           f"{shown} MiB; Bob added {second} MiB more, and Ada's build gave {build}")


scenario(case)
