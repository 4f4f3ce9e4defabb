"""Four nodes stop, and the other three fill an order. At once all is killed, and the three lose their disks. The last resort
must give the fill from three of the four, and the archive."""
from venue import *

FOUR, THREE = [f"node{i}" for i in range(4)], [f"node{i}" for i in range(4, 7)]
LEDGER = " ".join(f"--ledger validator{i}/data" for i in range(4))
BUY = "order buy 1 ACME --limit 101.00 --retry-slots 20 --daemon alice"

with Venue(edit=lambda text: text.replace("stock_slots = 8", "stock_slots = 24")) as venue:
    venue.open(auditor=False)
    venue.feed()
    time.sleep(8)
    venue.run(BUY, check=True)
    say(f"with a full crew the archive has states: {os.path.exists('archive/data/states')}")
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
    assert "last state" in venue.run(balances).stderr
    assert "trader0,ACME,2\n" in venue.run(f"{balances} --archive archive", check=True).stdout

    for name in os.listdir("archive/data/states"):
        with open(f"archive/data/states/{name}", "r+b") as state:
            state.seek(8)
            word = state.read(1)[0]
            state.seek(8)
            state.write(bytes([word ^ 1]))
    assert "last state" in venue.run(f"{balances} --archive archive").stderr
    say("the archive's state gave the balances, and a changed one was refused")
