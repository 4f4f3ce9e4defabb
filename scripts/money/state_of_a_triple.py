"""Four nodes stop, and the other three fill an order. At once all is killed, and the three lose their disks. The last resort
must give the fill from three of the four and the validators' copies, and the venue must then trade again."""
from venue import *

FOUR, THREE = [f"node{i}" for i in range(4)], [f"node{i}" for i in range(4, 7)]
LEDGER = " ".join(f"--ledger validator{i}/data" for i in range(4))
BUY = "order buy 1 ACME --limit 101.00 --retry-slots 60 --daemon alice"
states = lambda: [f"validator{i}/data/ledger/{name}" for i in range(4) for name in os.listdir(f"validator{i}/data/ledger") if name.startswith("state-")]

with Venue(edit=lambda text: text.replace("stock_slots = 8", "stock_slots = 24")) as venue:
    venue.open(auditor=False)
    venue.feed()
    time.sleep(8)
    venue.run(BUY, check=True)
    say(f"with a full crew the validators have {len(states())} states")
    venue.kill(*FOUR)
    time.sleep(2)
    venue.run(BUY, check=True)
    venue.kill(*venue.running)
    for name in THREE:
        shutil.rmtree(f"{name}/data")

    open("request", "w").write(venue.run(f"last-resort request custodian {LEDGER}", check=True).stdout)
    for name in FOUR[:3]:
        venue.run(f"last-resort share {name} request --out {name}.share {LEDGER}", quiet=True, check=True)
    balances = f"last-resort balances custodian node0.share node1.share node2.share {LEDGER}"
    assert "trader0,ACME,2\n" in venue.run(balances, check=True).stdout

    kept = states()
    for path in kept:
        os.rename(path, path.replace("state-", "aside-"))
    assert "last state" in venue.run(balances).stderr
    for path in kept:
        os.rename(path.replace("state-", "aside-"), path)
    say("the validators' state gave the balances, and nothing else had it")

    venue.open(auditor=False)
    venue.feed()
    venue.run(BUY, check=True)
    venue.kill(*venue.running)
    assert "trader0,ACME,3\n" in venue.last_resort(LEDGER).stdout
    say("the venue has traded again, from the triple's balances")
