"""old_disks.py PROGRAM FOLDER: validator2 is down for a while. Then all stop, validator0 and validator1 are restored from
backups, and validator3, whose disk is whole, is the last to start. A relay runs throughout, and halts if the chain forks."""
import shutil
import sys
import time
from venue import VALIDATORS, Venue, say

with Venue(*sys.argv[1:3]) as venue:
    venue.start("relay0", *VALIDATORS)
    assert venue.until(lambda: venue.height() > 100)
    venue.kill(*VALIDATORS)
    for name in VALIDATORS[:2]:
        shutil.copytree(venue.data(name), venue.folder / name / "backup")
    for name in ("validator0", "validator1", "validator3"):
        (venue.folder / name / "vouched").touch()
        (venue.folder / name / "few-nodes").touch()
    venue.start("validator0", "validator1", "validator3")
    assert venue.until(lambda: venue.gauge("relay0", "height") > 300)
    venue.kill("validator0", "validator1", "validator3")
    time.sleep(2)
    say(f"the relay has certified blocks up to {venue.gauge('relay0', 'height')}")
    for name in VALIDATORS[:2]:
        shutil.rmtree(venue.data(name))
        (venue.folder / name / "backup").rename(venue.data(name))
    venue.start(*VALIDATORS[:3])
    time.sleep(6)
    say(f"three validators are at block {venue.height()}. The fourth starts")
    venue.start("validator3")
    venue.until(lambda: venue.running["relay0"].poll() is not None, 40)
    ended = {name: venue.log(name).splitlines()[-1] for name, process in venue.running.items() if process.poll() is not None}
    say(f"at block {venue.height()}, these have ended: {ended}")
    sys.exit("the chain has forked" if ended else 0)
