"""Four nodes stop, and the other three fill an order. At once all is killed, and the three lose their disks. The last resort
must give the fill from three of the four and the validators' copies, and the venue must then trade again."""
from venue import *

FOUR, THREE = [f"node{i}" for i in range(4)], [f"node{i}" for i in range(4, 7)]
LEDGER = " ".join(f"--ledger validator{i}/data" for i in range(4))
BUY = "order buy 1 ACME --limit 101.00 --retry-slots 20 --daemon alice"
states = lambda: [f"validator{i}/data/ledger/{name}" for i in range(4) for name in os.listdir(f"validator{i}/data/ledger") if name.startswith("state-")]


def flip_a_bit(paths: list[str]) -> None:
    for path in paths:
        with open(path, "r+b") as state:
            state.seek(8)
            word = state.read(1)[0]
            state.seek(8)
            state.write(bytes([word ^ 1]))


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
    flip_a_bit(kept)
    assert "last state" in venue.run(balances).stderr
    flip_a_bit([path for path in kept if not path.startswith("validator0")])
    assert "trader0,ACME,2\n" in venue.run(balances, check=True).stdout
    say("the validators' state gave the balances, nothing else had it, and a changed one was refused")

    venue.open(auditor=False)
    venue.feed()
    venue.run(BUY.replace("slots 20", "slots 60"), check=True)
    venue.kill(*venue.running)
    assert "trader0,ACME,3\n" in venue.last_resort(LEDGER).stdout
    say("the venue has traded again, from the triple's balances")
