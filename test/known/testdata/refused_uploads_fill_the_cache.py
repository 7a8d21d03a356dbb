# known-bug repair-spreads-refused-uploads expected Ada's second build
"""Two cache nodes have 100 MiB each, and the third has 400 MiB. Ada has 3 MB there. CI submits 120 builds in turn, each
with a new source of 1 MB, and is refused for its share after about 45.

Right: a refused build takes no more room, so Ada can still add 20 MB, which is half of her share.
CONTROL=1 gives the third node 100 MiB too.
"""
import collections
import time

from _bytes import CONTROL, free, noise, say
from _lab import expect, require, scenario, sh


def main(lab):
    lab.init(builders=1)
    for name, size in zip(lab.caches, (100, 100, 100 if CONTROL else 400)):
        sh("mount", "-t", "tmpfs", "-o", f"size={size}m", "disk", lab.data(name))
    lab.start(*lab.nodes)
    lab.settle(seconds=120)
    require(noise(lab, 3, "ada").succeeded, "Ada's first build failed")
    codes, at_refusal = collections.Counter(), None
    for _ in range(120):
        codes[noise(lab, 1, "ci").code] += 1
        at_refusal = at_refusal or codes[75] and free(lab)
        time.sleep(0.2)
    require(set(codes) == {0, 75}, f"CI's builds had the exit codes {dict(codes)}")
    time.sleep(3)
    at_end, ada = free(lab), noise(lab, 20, "ada")
    got = f"{ada}; {codes[0]} builds of CI were accepted, and the {codes[75]} refused ones took the free MiB from {at_refusal} to {at_end}"
    say(got)
    expect(ada.succeeded, "Ada's second build to succeed", got)


scenario(main)
