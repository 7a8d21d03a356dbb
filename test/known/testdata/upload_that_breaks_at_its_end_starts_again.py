# known-bug upload-breaks-at-its-end expected the gateway to have most
"""A client has sent all 32 MiB of a blob. The gateway is still storing it, since the cache is held up for some seconds, when the client's link is reset.
The client comes back to the same gateway at once.

Right: it need not send the blob again. "An interrupted upload of over 1 MiB goes on from where it broke" (bazel.md).
CONTROL=1 resets the link one mebibyte earlier.
"""
import threading

from _balancer import Balancer
from _remote import *

MIB = 1 << 20
nodes = {node["role"]: node for node in up(*SMALL, "--gateways", "1")}
link, data = Balancer(nodes["gateway"]["listen"][:1], rate=10e6), os.urandom(32 * MIB)
name = f"uploads/1/blobs/{hashlib.sha256(data).hexdigest()}/{len(data)}"
pieces = [message((1, name), (2, at), (3, int(at + MIB == len(data))), (10, data[at:at + MIB])) for at in range(0, len(data), MIB)]
os.kill(nodes["cache"]["pid"], signal.SIGSTOP)
try:
    link.after("up", len(data) - MIB, link.reset if CONTROL else threading.Timer(3, link.reset).start)
    assert Remote(link.address).call("google.bytestream.ByteStream/Write", *pieces)[0] != 0
    time.sleep(1)
finally:
    os.kill(nodes["cache"]["pid"], signal.SIGCONT)
time.sleep(2)
code, text, answers = Remote().call("google.bytestream.ByteStream/QueryWriteStatus", message((1, name)))
assert code == 0, text
if answers[0].one(1, 0) < len(data) / 2:
    wrong("the gateway to have most of the blob", f"a committed size of {answers[0].one(1, 0)}")
