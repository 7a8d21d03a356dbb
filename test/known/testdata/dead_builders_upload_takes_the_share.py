# known-bug half-upload-takes-the-share expected success
"""Three cache nodes have 300 MiB each, and Ada has 5 MB there. Bob's step writes 100 MB, which is within his equal share.
Its builder is killed when most of that has been uploaded, and the step runs again on another.

Right: the build succeeds, since the loss of a builder fails none, and Bob stays within his share.
CONTROL=1 kills no builder.
"""
from _bytes import CONTROL, free, noise, say, small_disks
from _lab import expect, require, scenario, step, until

WRITE = "import hashlib; open('out', 'wb').write(hashlib.shake_128(b'image').digest(100_000_000))"


def main(lab):
    small_disks(lab, 300, builders=2)
    require(noise(lab, 5, "ada").succeeded, "Ada's build failed")
    for name in lab.caches:
        lab.throttle(name, "100mbit")
    build = lab.begin("build", lab.recipe({"image": step(f'python3 -c "{WRITE}"')}), "--json", "--user", "bob")
    require(until(lambda: sorted(free(lab))[1] < 300 - 80, 60, 0.05), "the upload did not get so far")
    if not CONTROL:
        lab.kill(*[node["name"] for node in lab.status()["nodes"] if node.get("executions")])
    build.finish(160)
    got = f"{build}: {build.json.get('failure', {}).get('message')}"
    say(got, free(lab))
    expect(build.succeeded, "success", got)


scenario(main)
