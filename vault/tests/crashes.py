#!/usr/bin/env python3
"""Kills every process of a venue with a vault at moments that a seed picks, winds it up, and checks every wallet.

    vault/tests/crashes.py QUILLMARK QUILLMARK-VAULT SEED

Deposits, withdrawals and an order are under way at each kill. With an odd seed the venue is succeeded after a first kill. With
an even one the chain first changes a final block, and three validators' disks are lost. It takes five cores, and the ports
from 23000 to 23100.
"""

import random
import re
import shutil
import sys
import tempfile
import time
from collections import Counter
from decimal import Decimal
from pathlib import Path

from chain import FINAL_AFTER, Chain
from venue import (
    BOND,
    DAEMONS,
    MEMBERS,
    NODES,
    PORT,
    VALIDATORS,
    Site,
    Venue,
    at_once,
    follow,
    say,
    until,
)


class Crashing(Venue):
    def __init__(self, site, vault, chain, seed):
        super().__init__(site, vault, chain)
        self.random, self.crashes = random.Random(seed), 0
        # The lots of each order of alice's whose end she was not told.
        self.in_doubt = []

    def fund(self):
        for deposit in [("alice", 15_000, "USD"), ("maker", 40_000, "USD"), ("maker", 900, "ACME")]:
            self.deposit(*deposit)
        self.until_exact("deposits are credited")
        self.buy("alice", 1, "first")
        self.price = 15_000 - self.accounts["alice"]["USD"]

    def change_a_final_block(self):
        """Alice keeps a credit that she has not paid for, and the ledger never hears of bob's deposit."""
        chain = self.chain
        height = chain.stand_still()
        self.deposit("alice", 77, "USD")
        chain.ask("anvil_mine", FINAL_AFTER)
        self.until_exact("a deposit is final")
        chain.ask("anvil_reorg", chain.height() - height, [])
        chain.goes_on = True
        self.wallets["alice"]["USD"] += 77
        self.vault.run(f"deposit bob 33 USD --to {self.names['bob']}")
        until("a shortfall", lambda: "it lacks 77 USD" in self.vault.attempt("status signer0").stdout)
        chain.give(self.address["custodian/audit"], USD=77)
        self.vault.run("pay-in custodian/audit 77 USD")
        self.withdraw("maker", 3, "ACME")
        self.until_exact("after a false arrival, the true one is refunded and a withdrawal is paid")

    def crash(self):
        """In the end each account is paid out to its own wallet, so only an order leaves a doubt."""
        site, vault, pick = self.site, self.vault, self.random
        self.crashes += 1
        order, lots, deposits, starts = f"order{self.crashes}", pick.randint(1, 9), [], []
        starts.append((site, order, f"order buy {lots} ACME --limit 101 --id {order} --daemon alice --json"))
        for owner in ["alice", "maker"]:
            name, terms = f"{owner}{self.crashes}", f"{pick.randint(1, 900)}.00 cash"
            site.write(name, site.run(f"consent {owner} withdraw {terms}"))
            starts.append((site, f"{name}-out", f"custodian custodian withdraw {owner}/public.json {terms} --consent {name}"))
            deposits.append(f"deposit {owner} {pick.randint(1, 900)} USD --to {self.names[owner]} --reference {name}")
            starts.append((vault, f"{name}-in", deposits[-1]))
        pick.shuffle(starts)
        for where, name, command in starts:
            where.start(name, command=command)
            time.sleep(pick.uniform(0, 3))
        self.killing.acquire()
        for where in [site, vault]:
            where.stop(*where.running, kill=True)
        if re.search(r'"state": ?"filled"', site.read(f"logs/{order}.log")):
            self.fill(self.accounts, lots)
        else:
            self.in_doubt.append(lots)
        say(f"all is killed. Orders in doubt: {self.in_doubt}")
        at_once(vault.run, deposits)

    def fill(self, holdings, lots):
        for name, sign in [("alice", 1), ("maker", -1)]:
            holdings[name].update({"ACME": sign * lots, "USD": -sign * lots * self.price})

    def accept_gaps(self, member):
        for found in self.site.json(f"audit show {member}")["findings"]:
            self.site.run(f"audit accept {member} --slots {found['first']}-{found['last']} --by operator --reason crash")

    def succeed_after_a_crash(self):
        self.crash()
        self.move_to_successor(self.description, self.site.write_estate(VALIDATORS))
        at_once(self.accept_gaps, MEMBERS)
        self.killing.release()
        self.until_served()
        self.site.attempt("rule reset --daemon maker")
        say("a successor has the vault")

    def wind_up_after_a_crash(self, copies_left):
        site, vault = self.site, self.vault
        self.crash()
        # The disk that is furthest on is among those that are left. Otherwise the commands rightly refuse.
        left = sorted(VALIDATORS, key=self.height_of)[-copies_left:]
        copies = " ".join(f"--ledger {it}/data" for it in left) + " --no-other-copy" * (copies_left < 3)
        for lost in set(VALIDATORS) - set(left):
            shutil.rmtree(site.root / lost)
        site.write("request", site.run(f"last-resort request custodian {copies}"))
        at_once(lambda it: site.run(f"last-resort share {it} request --out {it}.share {copies}"), NODES)
        site.run(f"last-resort balances custodian {' '.join(f'{it}.share' for it in NODES)} --for-signers opened {copies}")

        def wind_up(member):
            command = f"last-resort wind-up {member.split('/')[0]} opened {copies}"
            if advice := re.search(r"`quillmark (audit accept [^`]*)`", site.attempt(command).stderr):
                say(advice[1])
                site.run(advice[1])
                site.run(command)
            vault.start(f"{member.replace('/', '-')}-daemon", command=f"run {member}")

        at_once(wind_up, MEMBERS)
        site.write("claims", until("the final list", lambda: vault.attempt("claims signer1").stdout))
        until("the vault to take claims", lambda: vault.attempt("claim bob claims").returncode == 0)
        until("the vault to be empty", lambda: self.chain.balances(self.deployed["address"]) == {})
        for owner in DAEMONS:
            self.wallets[owner].update(self.accounts[owner])
        for node in NODES:
            self.wallets[node]["USD"] += BOND
        bought = Counter(self.chain.balances(self.address["alice"]))["ACME"] - self.wallets["alice"]["ACME"]
        assert bought in {0, *self.in_doubt, sum(self.in_doubt)}, (bought, self.in_doubt)
        self.fill(self.wallets, Decimal(bought))
        assert not self.wrong_wallets(), self.wrong_wallets()

    def height_of(self, validator):
        told = self.site.attempt(f"last-resort request custodian --ledger {validator}/data --no-other-copy").stderr
        found = re.search(r"At block (\d+)", told)
        return int(found[1]) if found else 0


def main():
    quillmark, vault, seed = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3])
    with tempfile.TemporaryDirectory() as scratch:
        venue = Crashing(Site(quillmark, Path(scratch), PORT), Site(vault, Path(scratch), 0), Chain(PORT), seed)
        first, copies_left = (venue.succeed_after_a_crash, 4) if seed % 2 else (venue.change_a_final_block, 1)
        follow(venue, [venue.fund, first, lambda: venue.wind_up_after_a_crash(copies_left)])


if __name__ == "__main__":
    main()
