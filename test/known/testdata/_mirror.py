"""A server of one file, which can stop half way."""
import http.server
import threading

from _lab import HUB

URL = f"http://{HUB}:8000/"


class Mirror:
    """Sends the first half at once, and the rest when `go_on` is set."""

    def __init__(self, lab, data):
        self.half_sent, self.go_on = threading.Event(), threading.Event()
        mirror = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                try:
                    self.wfile.write(data[:len(data) // 2])
                    mirror.half_sent.set()
                    mirror.go_on.wait(60)
                    self.wfile.write(data[len(data) // 2:])
                except ConnectionError:
                    pass

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.ThreadingHTTPServer((HUB, 8000), Handler).serve_forever, daemon=True).start()
        lab.must("cluster", "fetch-from", URL)
