"""lone_colleague.py PROGRAM FOLDER: three validators are put back from backups that are older than any block that the fourth has kept.
They must wait for it, and catch up from it. Then it dies for good, and the three must go on only once their operators vouch."""
import shutil
import sys
import time
from venue import NODES, RELAYS, VALIDATORS, Venue, say

with Venue(*sys.argv[1:3], terms="stock_slots = 5\nslot_ms = 2000") as venue:
    three, snapshots = VALIDATORS[:3], lambda: {path.name for path in venue.data("validator3").glob("ledger/snapshot-*")}
    venue.configure("validator3", "keep_gb = 0\nno_archive = true")
    venue.start(*NODES, *RELAYS, *VALIDATORS)
    assert venue.until(lambda: venue.gauge("node0", "next_seal") > 1, 300)
    venue.kill(*VALIDATORS, *NODES, *RELAYS)
    for name in three:
        shutil.copytree(venue.data(name), venue.folder / name / "backup")
    venue.start(*RELAYS, *VALIDATORS)
    assert venue.until(snapshots)
    first = snapshots()
    assert venue.until(lambda: not first & snapshots(), 300)
    height = venue.height()
    venue.kill(*venue.running)
    for name in three:
        shutil.rmtree(venue.data(name))
        (venue.folder / name / "backup").rename(venue.data(name))
    venue.start(*three)
    time.sleep(5)
    assert venue.blocks_in(5) == 0, "three went on from backups"
    say(f"the ledger had {height} blocks, and three validators have {venue.height()}")
    venue.start("validator3")
    assert venue.until(lambda: all(venue.gauge(name, "height") > height + 100 for name in VALIDATORS), 60), "they never caught up"
    say(f"with the fourth, all are at block {venue.height()}")

    venue.kill(*venue.running)
    venue.start(*NODES, *RELAYS, *three)
    time.sleep(5)
    assert venue.blocks_in(5) == 0 and all("`vouched`" in venue.log(name) for name in three), "they did not wait for a word"
    for name in three:
        (venue.folder / name / "vouched").touch()
        venue.kill(name)
        venue.start(name)
    assert venue.until(lambda: all(venue.health(name) == "ok" for name in NODES + three), 90), "they did not go on"
    assert not any((venue.folder / name / "vouched").exists() for name in three), "the word outlasts its start"
    say(f"vouched for, three are at block {venue.height()}, and every node follows them")
