"""Two nodes are down while the keys are rotated and an order fills. All is then killed, and four others lose their disks.
The two and the one that is left must give the fill in the last resort, and the venue must then trade again."""

import shutil
from pathlib import Path

from venue import Venue, say

LEDGER = " ".join(f"--ledger validator{i}/data" for i in range(4))
BUY = "order buy 1 ACME --limit 101.00 --retry-slots 60 --daemon alice"


def files(node: str, prefix: str) -> set[str]:
    return {path.name for path in Path(node, "data").glob(f"{prefix}-*")}


with Venue() as venue:
    venue.open(auditor=False)
    venue.feed()
    venue.run(BUY, check=True)
    venue.kill("node0", "node3")
    spare = files("node0", "spare")
    for _ in range(2):
        venue.run("custodian custodian new-epoch", check=True)
    venue.run(BUY, check=True)
    venue.kill(*venue.running)
    say(f"node0 has {files('node0', 'keys')}, and node6 {files('node6', 'keys')}")
    for name in ("node1", "node2", "node4", "node5"):
        shutil.rmtree(f"{name}/data")
    assert "trader0,ACME,2\n" in venue.last_resort(LEDGER).stdout
    say("two nodes that missed the rotations gave their shares")

    venue.open(auditor=False)
    venue.feed()
    venue.run(BUY, check=True)
    venue.until("the old spare key to be erased", lambda: spare.isdisjoint(files("node0", "spare")))
    venue.kill(*venue.running)
    assert "trader0,ACME,3\n" in venue.last_resort(LEDGER).stdout
    say("the venue has traded again, and the old spare key is erased")
