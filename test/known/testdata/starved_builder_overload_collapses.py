# known-bug overload-waits-too-long expected accepted builds to add at most 5 s
# needs a quiet machine
"""Five schedulers have one processor and 1 GiB each. Stand-ins play a day of builds of 40,000 steps at a rate that they carry,
and then at twice that rate for 90 s. A client that is refused gives up. It takes 7 cores, 10 GB and up to six minutes, and must run alone.

Right: the schedulers refuse what they cannot carry. So every accepted build ends within 90 s, and during the overload
users get at least three quarters of the steps a second that they got before it. Accepted builds add at most 5 s at p99, which is the marked part.
A gate on steps that ran twice is not judged.
With CONTROL=1 both rates are halved, so that the second is the one that they carry.
"""
import csv
import os
import re
import subprocess
import time

from _farm import CONTROL, CORES, GIB, MIB, Farm, knob, load_program, note
from _lab import QUARRY, expect, require, scenario

RATE, SECONDS, PATIENCE = knob("RATE", 5.0) / (2 if CONTROL else 1), knob("SPAN", 90), 90


def rows_of(path):
    with open(path) as file:
        return [{k: v if k == "build" else float(v) for k, v in row.items()} for row in csv.DictReader(file)]


def main(lab):
    require(len(CORES) >= 7, "it needs 7 cores")
    load = load_program(lab.dir)
    farm = Farm(lab, cells=4, machine=4 * GIB)
    farm.pins = {name: [core] for name, core in zip(farm.schedulers, CORES)} | {name: CORES[5:7] for name in farm.caches}
    farm.open(memory_bytes=knob("MEM", 1024) * MIB)
    farm.narrate(10)
    offered, timeline = int(2 * RATE * SECONDS), f"{farm.dir}/timeline.csv"
    driver = subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, CORES[5:7])), load, "stand-in-overload", "--quarry", QUARRY, "--dir", farm.dir, "--seed", "1",
         "--targets", f"{farm.farm}/targets.json", "--timeline", timeline, "--builders", "125", "--slots", "256", "--time-scale", "0.1",
         "--steps", str(knob("STEPS", 40000)), "--rate", str(RATE), "--builds", str(offered), "--timeout", f"{PATIENCE}s", "--disturbed"],
        env=farm.env | {"QUARRY_CONFIG": f"{farm.farm}/client.json", "GOMEMLIMIT": "5GiB"},
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    before, said = None, ""
    for line in driver.stdout:
        said += line
        if re.search(r"builds in \d|GATE|added wait of all|offered|this driver|^overload|^load|^build ", line):
            note(line.strip()[:250])
        if before is None and re.match(r"\d+ builds in ", line):
            before = rows_of(timeline)
    require(before, f"the schedulers did not carry the first rate: {said[-300:]}")
    rows = rows_of(timeline)
    require(rows != before, f"the overload was not played: {said[-300:]}")
    began = min(row["due"] for row in rows)
    rows = [row for row in rows if row["due"] < began + SECONDS]
    unfinished = [row for row in rows if row["build"] and row["wait"] >= PATIENCE]
    usual = sum(row["new_steps"] for row in before) / (max(row["due"] + row["wait"] for row in before) - before[0]["due"])
    ended = [row for row in rows if row["wait"] < PATIENCE and row["due"] + row["wait"] < began + SECONDS + 10]
    carried = sum(row["new_steps"] for row in ended) / (SECONDS + 10)
    median = lambda rows: sorted(row["added"] for row in rows)[len(rows) // 2]
    got = (f"{len(unfinished)} of {len(rows)} unfinished, and {carried:.0f} steps a second against {usual:.0f}; the median added wait rose from "
           f"{median(before):.1f} s to {median(rows):.1f} s, and {len(farm.logged('replacing a cell'))} sound cells were replaced")
    note(got, farm.dead())
    expect(not unfinished and carried >= 0.75 * usual and not farm.dead(),
           f"every accepted build to end within {PATIENCE} s, and three quarters of the usual work to be carried", got)
    p99 = sorted(row["added"] for row in rows)[len(rows) * 99 // 100]
    expect(p99 <= 5, "accepted builds to add at most 5 s at p99", f"{p99:.1f} s")


scenario(main, 480)
