#!/usr/bin/env python3
"""Times `custodian batch` as it admits and funds many accounts, at a venue on this machine, and checks each answer."""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path
from subprocess import PIPE, run
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "succession"))
from parties import NODES, VALIDATORS, Site, at_once, say, until


def batch(site: Site, what: str, requests: list[dict[str, Any]]) -> list[dict[str, Any]]:
    site.write("batch", "".join(json.dumps(it) + "\n" for it in requests))
    slot, began = site.json("status")["slots_decided"], time.monotonic()
    done = run([site.program, "custodian", "custodian", "batch", "batch"], cwd=site.root, stdout=PIPE, check=True)
    seconds, slots = time.monotonic() - began, site.json("status")["slots_decided"] - slot
    say(f"{what}: {len(requests)} in {seconds:.1f} s and {slots} slots")
    return [json.loads(line) for line in done.stdout.splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--accounts", type=int, default=40_000)
    parser.add_argument("--funded", type=int, help="only the first so many [default: all]")
    parser.add_argument("--terms", default="", help="lines for the description's [terms]")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        site, relays = Site(options.program, Path(root), 24000), [f"relay{it}" for it in range(2 + options.accounts // 8192)]
        cards = at_once(lambda it: json.loads(site.run(f"keygen trader customers/{it}")), range(options.accounts))
        tables = f"[capacity]\ntraders = {options.accounts}\nmakers = 1\npeak = 2\n[terms]\n{options.terms}\n"
        site.found(site.describe(["ACME"], tables, relays))
        try:
            site.start(*NODES, *VALIDATORS)
            site.start("auditor", command="audit --follow custodian/audit --genesis genesis.json")
            until("the venue to open", lambda: site.json("status").get("slots_decided"), 3600)
            admissions = [{"admit": card} for card in cards]
            admitted = batch(site, "admitted", admissions)
            assert [it["account"] for it in admitted] == [f"trader{it}" for it in range(options.accounts)]
            terms = {"amount": "100.00", "holding": "cash"}
            funded = admitted[: options.funded]
            deposits = [{"deposit": {"account": it["account"], "reference": it["account"], **terms}} for it in funded]
            credited = batch(site, "funded", deposits)
            assert [(it["account"], it["state"]) for it in credited] == [(it["account"], "credited") for it in funded]
            assert batch(site, "repeated", [*admissions, *deposits]) == admitted + credited
            assert site.json("status")["next_instruction"] == len(admissions) + len(deposits)
        finally:
            site.stop(*site.running, kill=True)


if __name__ == "__main__":
    main()
