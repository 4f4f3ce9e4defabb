#!/usr/bin/env python3
"""Carries a venue with a vault from the programs of format 4 to these, by the changelog's steps, and checks every token.

    vault/tests/upgrade.py QUILLMARK-4 QUILLMARK-VAULT-4 QUILLMARK QUILLMARK-VAULT

The old programs deploy the contract, take deposits, trade and pay, and leave a withdrawal owed. The new ones pay it, credit
what came meanwhile, trade, and wind the same contract up. It takes five cores, and the ports from 23000 to 23100.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

from chain import Chain
from venue import BOND, PORT, Site, Venue, follow


class OldSite(Site):
    """Its program is replaced once the venue has stopped."""

    def __init__(self, old, new, root, port):
        super().__init__(old, root, port)
        self.new, self.others = new.resolve(), []

    def write_estate(self, validators):
        for site in [self, *self.others]:
            site.program = site.new
        return super().write_estate(validators)


class Upgraded(Venue):
    def wind_up(self):
        """The old program has no liar, so the node that left has its bond still, which is locked for ten minutes."""
        self.wallets["node3"]["USD"] += BOND
        super().wind_up()

    def check_formats(self):
        genesis = json.loads(self.site.read("genesis.json"))
        assert genesis["format"] > genesis["predecessor"]["format"] == 4, genesis["format"]


def main():
    old, old_vault, new, new_vault = map(Path, sys.argv[1:])
    os.environ["QUILLMARK_4"] = str(old.resolve())
    with tempfile.TemporaryDirectory() as scratch:
        site, vault = OldSite(old, new, Path(scratch), PORT), OldSite(old_vault, new_vault, Path(scratch), 0)
        site.others.append(vault)
        venue = Upgraded(site, vault, Chain(PORT))
        follow(venue, [venue.take_deposits, venue.pay_withdrawals, venue.succeed, venue.check_formats, venue.wind_up])


if __name__ == "__main__":
    main()
