"""Traders leave for longer than keep_minutes, as they would at night. The archive and the auditor are then away for
less than half of keep_minutes, while trading starts again. A fourth argument, `control`, leaves out the night."""
from venue import *

with Venue(slot_ms=2000) as venue:
    for _, name in SERVERS[:7]:
        config = open(f"{name}/config.toml").read()
        open(f"{name}/config.toml", "w").write(f"keep_minutes = 2\n{config}")
    venue.open()
    status = lambda: json.loads(venue.run("status --json", quiet=True).stdout)
    time.sleep(10)
    venue.kill("alice", "bob")
    left = status()["slots_decided"]
    say(f"the traders have left, in slot {left}")
    # `control` shows whether a failure comes from the night. Off by default, as the bug needs the night. Give it when
    # the plain run fails. See journal/bugs/M1-proofs-pruned-after-a-night.md for the bug.
    night = 5 if sys.argv[4:] == ["control"] else 90
    venue.until("the night to pass", lambda: time.sleep(3) or venue.gauge("node0", "next_seal") > left + night, 600)
    venue.until("the auditor", lambda: venue.gauge("auditor", "first_unverified") > left + night - 3)
    venue.run("audit archive --genesis genesis.json")
    venue.kill("archive", "auditor")
    away = time.time()
    venue.start_daemon("trader", "alice"), venue.start_daemon("trader", "bob")
    time.sleep(50)
    venue.start("archive", "archive archive"), venue.start_auditor("--archive archive")
    say(f"the archive and the auditor are back after {time.time() - away:.0f} s. Nodes keep proofs for 120 s")
    time.sleep(30)
    print("".join(it for it in open("archive.log") if "nobody supplies" in it))
    venue.consent("alice", "1.00 cash")
    paid = venue.run("custodian custodian withdraw alice.json 1.00 cash --consent consent")
    audit = venue.run("audit archive --genesis genesis.json")
    assert audit.returncode == 0 and paid.returncode == 0
