# known-bug second-runs-count-as-waits expected no alert
"""An idle, healthy farm builds only `portable` workspace steps of 3 s, which by workspace.md run a second time at another path.
A real Prometheus has deploy/alerts/rules.yml (run this from a checkout).

Right: QuarryAddedWait does not become active (each alert fires for its trouble only). CONTROL=1 leaves `portable` off.
It judges `pending`. With FIRING=1 it goes on for the rule's ten minutes.
"""
import socket, sys, urllib.request
from _up import *


def c(k):
    k.up("--schedulers", 1, "--caches", 1, "--builders", 1, "--slots", 8)
    with socket.create_server(("127.0.0.1", 0)) as s:
        port = s.getsockname()[1]
    with open(k.dir + "/p.yml", "w") as file:
        json.dump({"global": {"evaluation_interval": "5s", "scrape_interval": "5s"}, "rule_files": [os.path.abspath("deploy/alerts/rules.yml")],
                   "scrape_configs": [{"job_name": "quarry", "file_sd_configs": [{"files": [k.dir + "/farm/targets.json"]}]}]}, file)
    require(os.path.exists("deploy/alerts/rules.yml") and shutil.which("prometheus"), "it needs a checkout and prometheus")
    k.restarted.append(subprocess.Popen(["prometheus", "--config.file", k.dir + "/p.yml", "--storage.tsdb.path", k.dir + "/tsdb",
                                         f"--web.listen-address=127.0.0.1:{port}"], stderr=subprocess.DEVNULL))
    time.sleep(15)
    firing = os.environ.get("FIRING")
    for i in range(350 if firing else 35):
        k.submit(k.recipe({"w": {"run": ["sh", "-c", f"sleep 3; cat f >o; : {i}"], "inputs": {"p": "./p"},
                                 "workspace": {"mounts": {"p": "/home/a/p"}, "dir": "/home/a/p", "portable": not CONTROL}}}, files={"p/f": "1"}))
        time.sleep(2)
    for alert in json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]["alerts"]:
        expect(alert["labels"]["alertname"] != "QuarryAddedWait", "no alert", f"{alert['state']}: {alert['annotations']['summary']}")


case(c)
