"""A server of any number of files, each of which takes as many seconds as its name says."""
import contextlib
import http.server
import os
import threading
import time

from _lab import HUB, digest

CONTROL = bool(os.environ.get("CONTROL"))
PORTS = 8000, 8001


class Server:
    def __init__(self, lab):
        self.lab, self.under_way = lab, []
        under_way = self.under_way

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                under_way.append(self)
                with contextlib.suppress(OSError):
                    self.send_response(200)
                    self.end_headers()
                    for _ in range(int(self.path.split("-")[-1])):
                        time.sleep(1)
                        self.wfile.write(b".")
                    self.wfile.write(self.path.encode())
                under_way.remove(self)

            def log_message(self, *_):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 128
        for port in PORTS:
            threading.Thread(target=http.server.ThreadingHTTPServer((HUB, port), Handler).serve_forever, daemon=True).start()
        lab.must("cluster", "fetch-from", *(f"http://{HUB}:{port}/" for port in PORTS))

    def recipe(self, name, files, seconds, port=PORTS[0]):
        paths = [f"/{name}-{n}-{seconds}" for n in range(files)]
        steps = {path[1:]: {"fetch": {"urls": [f"http://{HUB}:{port}{path}"], "integrity": digest(b"." * seconds + path.encode())}} for path in paths}
        return self.lab.recipe(steps | {"all": {"inputs": {name: f"{name}^out" for name in steps}}})
