"""A gap is accepted, and a later withdrawal is paid. A false proof then halts the venue back at the gap."""
from venue import *

with Venue("backlog_slots = 8") as venue:
    venue.open(node="collude")
    venue.run("custodian custodian deposit bob.json 777777.02 cash --reference first", check=True)  # the nodes never prove this slot
    def findings():
        return json.loads(venue.run("audit show custodian/audit --json", quiet=True).stdout)["findings"]
    venue.until("the finding", lambda: any(it["standing"] == "open" for it in findings()))
    time.sleep(15)
    slot = next(it["first"] for it in findings() if it["standing"] == "open")
    venue.run(f"audit accept custodian/audit --slots {slot} --by dana --reason resume-payments", check=True)
    venue.consent("alice", "60000.00 cash")
    paid = venue.run("custodian custodian withdraw alice.json 60000.00 cash --consent consent", check=True)
    venue.run("custodian custodian deposit bob.json 777777.00 cash --reference second --no-wait", check=True)  # a false proof
    venue.until("the halt", lambda: json.loads(venue.run("status --json", quiet=True).stdout)["void_from"] is not None)
    venue.run("custodian custodian transfers")
    venue.run("custodian custodian withdraw alice.json 60000.00 cash --consent consent")
    done = venue.last_resort(" ".join(f"--ledger validator{i}/data" for i in range(4)))
    assert not ('"amount":"60000.00"' in paid.stdout and "trader0,cash,100000.00" in done.stdout), "alice is paid 160000.00 of 100000.00"
