# known-bug endless-url-fills-the-disk got builder_lost
"""A fetch's only URL never ends, and the builder has less room than `step_disk_bytes`.

Right: the build fails with `fetch_failed` or `limit_exceeded`, since no builder was lost.
With CONTROL=1 the URL ends, with the wrong bytes.
"""
import http.server
import itertools
import threading

from _bytes import CONTROL
from _lab import HUB, digest, expect, require, scenario, sh

URL = f"http://{HUB}:8000/"


class Endless(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        try:
            for _ in range(1) if CONTROL else itertools.count():
                self.wfile.write(bytes(1 << 20))
        except ConnectionError:
            pass

    def log_message(self, *_):
        pass


def main(lab):
    lab.init(schedulers=1, caches=1)
    sh("mount", "-t", "tmpfs", "-o", "size=200m", "disk", lab.data("builder-1"))
    lab.configure("builder-1", step_disk_bytes=1 << 30)
    lab.start(*lab.nodes)
    lab.settle(seconds=120)
    threading.Thread(target=http.server.ThreadingHTTPServer((HUB, 8000), Endless).serve_forever, daemon=True).start()
    lab.must("cluster", "fetch-from", URL)
    build = lab.build(lab.recipe({"file": {"fetch": {"urls": [URL + "file"], "integrity": digest(b"file")}}}), seconds=110)
    failure = build.json.get("failure", {}).get("name")
    require(failure, f"the build had {build}")
    expect(failure in ("fetch_failed", "limit_exceeded"), "a failure of the fetch", failure)


scenario(main)
