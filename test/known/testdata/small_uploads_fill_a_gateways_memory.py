# known-bug small-uploads-are-uncounted expected under 700 MiB
"""Bazel builds one action with 1,500 sources of just under 1 MiB, as in a toolchain or a set of test data. It uploads them all at once,
in messages of 16 KiB. There is no fault.

Right: the gateway holds "96 MiB, and one message for each upload" (limits.md). With its garbage, this lets it grow by 700 MiB.
CONTROL=1 makes each source 100 kB longer, which takes it past 1 MiB.
"""
from _bazel import *

COUNT, SIZE, ALLOWED = 1500, 1_100_000 if CONTROL else 1_000_000, 700
gateway = next(node for node in up(*SMALL, "--gateways", "1") if node["role"] == "gateway")
resident = lambda field: int(re.search(field + r":\s+(\d+)", open(f"/proc/{gateway['pid']}/status").read())[1]) >> 10
workspace({"BUILD": 'genrule(name = "all", srcs = glob(["data/*"]), outs = ["count"], cmd = "ls data | wc -l >$@")'})
os.mkdir(W + "/data")
for i in range(COUNT):
    with open(f"{W}/data/{i}", "wb") as file:  # sparse
        file.write(b"%d" % i)
        file.truncate(SIZE)
before = resident("VmRSS")
done = bazel("build", "//...")
assert done.returncode == 0, first_error(done)
grown = resident("VmHWM") - before
print(f"the gateway grew by {grown} MiB", file=sys.stderr)
if grown > ALLOWED:
    wrong(f"under {ALLOWED} MiB of growth", f"{grown} MiB")
