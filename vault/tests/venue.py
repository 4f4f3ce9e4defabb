#!/usr/bin/env python3
"""Follows docs/vault.md on real processes, from the founding to the last claim, and checks every token on the chain.

    vault/tests/venue.py QUILLMARK QUILLMARK-VAULT [FOLDER]

All the while one member after another is killed, with its auditor. It takes five cores, and the ports from 23000 to 23100.
"""

import itertools
import json
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from decimal import Decimal
from pathlib import Path

from chain import VAULT, Chain

sys.path.insert(0, str(VAULT.parent / "scripts/succession"))
from parties import NODES, RELAYS, VALIDATORS, Site, at_once, say, until

PORT = 23000
SIGNERS = [f"signer{seat}" for seat in range(4)]
MEMBERS = [*SIGNERS, "custodian/audit"]
DAEMONS = ["alice", "bob", "maker"]
FUND = "0x" + "f0" * 20
BOND = 10_000
TABLES = """
[capacity]
traders = 8
makers = 2
peak = 2

[terms]
slot_ms = 1000
stock_slots = 5
floor_traders = 2
"""
# Only bob has a balance from before the vault.
ACCOUNTS = """
[[traders]]
keys = "alice/public.json"

[[traders]]
keys = "bob/public.json"
balances = { cash = "500.00" }

[[makers]]
keys = "maker/public.json"
"""


class Venue:
    def __init__(self, site, vault, chain):
        self.site, self.vault, self.chain = site, vault, chain
        self.address, self.names, self.nodes = {}, {}, list(NODES)
        # What each wallet and each account must hold, as this test reckons it.
        self.wallets, self.accounts = {}, {name: Counter() for name in DAEMONS}
        self.killing, self.kills = threading.Lock(), Counter()

    def refuses(self, site, command, why):
        done = site.attempt(command)
        assert done.returncode == 1 and why in done.stderr, done

    def make_wallet(self, folder, flags="", **tokens):
        self.address[folder] = self.vault.run(f"keygen {folder} --node {self.chain.url} {flags}").strip()
        self.chain.give(self.address[folder], **tokens)
        self.wallets[folder] = Counter(tokens)

    def found(self):
        site, vault = self.site, self.vault
        description = site.describe(["ACME", "BOLT"], TABLES)
        for role, names in [("auditor", SIGNERS), ("trader", ["alice", "bob"]), ("maker", ["maker"])]:
            site.keygen(role, *names)
        listens = {member: f"127.0.0.1:{PORT + 90 + seat}" for seat, member in enumerate(MEMBERS)}
        for member, listen in listens.items():
            peers = "".join(f" --peer {peer}" for peer in listens.values() if peer != listen)
            self.make_wallet(member, f"--listen {listen}{peers} --turn-seconds 2", **({} if member in SIGNERS else {"USD": 500}))
        for node in NODES:
            self.make_wallet(node, USD=BOND)
        self.make_wallet("alice", USD=20_000)
        self.make_wallet("bob", USD=100)
        self.make_wallet("maker", USD=50_000, ACME=1000, BOLT=7)
        self.address["fund"], self.wallets["fund"] = FUND, Counter()

        units = {"USD": 10**4, "ACME": 10**18, "BOLT": 1}
        listings = [{"token": self.chain.tokens[it], "unit": units[it], "dailyCap": 10**9, "least": 1} for it in units]
        *signers, custodian = [self.address[member] for member in MEMBERS]
        terms = {"signers": signers, "custodian": custodian, "fund": FUND, "listings": listings, "correctedList": "0x" + "0" * 64}
        site.write("terms.json", json.dumps(terms))
        self.deployed = json.loads(vault.run("deploy custodian/audit terms.json"))
        table = {**self.deployed, "witnesses": [f"{signer}/public.json" for signer in SIGNERS]}
        self.description = description + "[vault]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in table.items())
        site.found(self.description + ACCOUNTS)
        shutil.copy(site.root / "genesis.json", site.root / "custodian/audit")
        site.write("maker/rules.toml", '[[rule]]\nsymbol = "ACME"\nspread_bps = 5\nfills = [2, 1, 0, 0]\n')
        at_once(lambda name: site.run(f"node {name} --self-test"), NODES)

    def start_member(self, member):
        name = member.replace("/", "-")
        self.site.start(f"{name}-auditor", command=f"audit --follow {member} --genesis {member}/genesis.json")
        self.vault.start(f"{name}-daemon", command=f"run {member}")

    def kill_member(self, member):
        """Its daemon's only files are lost with it."""
        name = member.replace("/", "-")
        assert self.site.running[f"{name}-auditor"].poll() is None and self.vault.running[f"{name}-daemon"].poll() is None
        self.site.stop(f"{name}-auditor", kill=True)
        self.vault.stop(f"{name}-daemon", kill=True)
        for view in ["ledger-view.json", "chain-view.json"]:
            (self.site.root / member / view).unlink(missing_ok=True)
        self.kills[member] += 1

    def kill_in_turn(self):
        for member in itertools.cycle(MEMBERS):
            time.sleep(3)
            with self.killing:
                self.kill_member(member)
                time.sleep(1)
                self.start_member(member)

    def start(self):
        self.site.start(*self.nodes, *VALIDATORS, *RELAYS, "prices", *DAEMONS)
        for member in MEMBERS:
            self.start_member(member)

    def post_bond(self, node):
        self.vault.run(f"bond {node} {node}/public.json")
        self.wallets[node]["USD"] -= BOND

    def until_served(self):
        venue = until("a block", lambda: self.site.json("status").get("venue"))
        until("the vault to serve the venue", lambda: f"serves     {venue}" in self.vault.run("status alice"))

    def deposit(self, owner, amount, token):
        self.vault.run(f"deposit {owner} {amount} {token} --to {self.names[owner]}")
        self.wallets[owner][token] -= Decimal(amount)
        self.accounts[owner][token] += Decimal(amount)

    def withdraw(self, owner, amount, token):
        """Gives the command, which the custodian may repeat."""
        terms, consent = f"{amount} {token.replace('USD', 'cash')}", f"consent-{time.monotonic_ns()}"
        self.site.write(consent, self.site.run(f"consent {owner} withdraw {terms}"))
        command = f"custodian custodian withdraw {owner}/public.json {terms} --consent {consent}"
        told = self.site.run(command)
        assert "Pay nothing yourself" in told and '"id"' not in told, told
        self.wallets[owner][token] += Decimal(amount)
        self.accounts[owner][token] -= Decimal(amount)
        return command

    def repeat(self, withdrawal):
        done = self.site.attempt(withdrawal)
        assert done.returncode == 0 and "not sent again" in done.stderr, done

    def buy(self, trader, lots, id):
        command = f"order buy {lots} ACME --limit 101 --id {id} --retry-slots 60 --daemon {trader}"
        self.site.run(command)
        price = Decimal(next(it for it in self.site.json(f"history --daemon {trader}") if it["id"] == id)["price"])
        for name, sign in [(trader, 1), ("maker", -1)]:
            self.accounts[name].update({"ACME": sign * lots, "USD": -sign * lots * price})

    def wrong_wallets(self):
        shown = {name: self.chain.balances(self.address[name]) for name in self.wallets}
        return {name: (held, +self.wallets[name]) for name, held in shown.items() if held != +self.wallets[name]}

    def wrong_accounts(self):
        def held(name):
            shown = self.site.json(f"balances --daemon {name}")
            amounts = {"USD": shown.get("cash"), **shown.get("lots", {})}
            return None if None in amounts.values() else +Counter({token: Decimal(it) for token, it in amounts.items()})

        return {name: (shown, +self.accounts[name]) for name in DAEMONS if (shown := held(name)) != +self.accounts[name]}

    def until_exact(self, what, accounts=True):
        try:
            until(what, lambda: not self.wrong_wallets() and not (accounts and self.wrong_accounts()))
        except TimeoutError:
            say(f"shown, and expected: {self.wrong_wallets()} {self.wrong_accounts()}\n{self.vault.attempt('status signer0')}")
            raise
        say(what)

    def open(self):
        site, vault = self.site, self.vault
        self.start()
        at_once(self.post_bond, NODES[:6])
        until("the venue to wait for a bond", lambda: str(site.json("status").get("coming")).endswith("vault: node6"))
        self.post_bond("node6")
        until("a shortfall", lambda: "it lacks 500 USD" in vault.run("status signer0"))
        self.refuses(vault, f"deposit alice 1 USD --to 0x{'0' * 64}", "serves no venue yet")
        vault.run("pay-in custodian/audit 500 USD")
        self.wallets["custodian/audit"]["USD"] -= 500
        self.accounts["bob"]["USD"] += 500
        self.until_served()
        self.refuses(site, "consent bob withdraw 1.00 cash", "no address yet")
        for owner in DAEMONS:
            site.write("consent", site.run(f"consent {owner} payout {self.address[owner]}"))
            payout = f"custodian custodian payout {owner}/public.json {self.address[owner]} --consent consent"
            self.names[owner] = site.run(payout).split()[-1]
        self.refuses(site, "custodian custodian deposit trader0 1.00 cash --reference minted", "only through its vault")
        self.refuses(site, f"consent bob withdraw 1.00 cash --to {self.address['alice']}", "pays this account only at")
        say("the vault serves the venue")

    def take_deposits(self):
        height = self.chain.stand_still()
        undone = json.loads(self.vault.run(f"deposit alice 7777 USD --to {self.names['alice']}"))["arrival"]
        time.sleep(5)  # For any witness that would not wait for finality.
        self.chain.undo_after(height)
        self.chain.goes_on = True
        mistyped = json.loads(self.vault.run(f"deposit bob 40 USD --to {self.names['bob'][:-4]}beef"))["arrival"]
        assert mistyped == undone
        for deposit in [("alice", "15000.01", "USD"), ("maker", 50_000, "USD"), ("maker", 1000, "ACME"), ("maker", 7, "BOLT")]:
            self.deposit(*deposit)
        self.until_exact("deposits are credited, but for one that was undone, and one that is refunded")

    def pay_withdrawals(self):
        self.buy("alice", 25, "first")
        height = self.chain.stand_still()
        command = self.withdraw("alice", 10, "ACME")
        until("the payment", lambda: not self.wrong_wallets())
        self.chain.undo_after(height)
        assert "alice" in self.wrong_wallets()
        self.chain.goes_on = True
        self.until_exact("a payment that was undone is made again")

        self.site.write("consent", self.site.run("consent bob withdraw 500.01 cash"))
        self.refuses(self.site, "custodian custodian withdraw trader1 500.01 cash --consent consent", "NOT COVERED")
        with self.killing:
            self.chain.process.send_signal(signal.SIGSTOP)
            self.withdraw("bob", "123.45", "USD")
            for member in MEMBERS:
                self.kill_member(member)
            for member in MEMBERS:
                self.start_member(member)
            self.repeat(command)
            self.chain.process.send_signal(signal.SIGCONT)
        self.until_exact("a withdrawal outlasts a hung chain node, and the death of every member at once")

    def slash_a_liar(self):
        fault = {"slot": 0, "action": "lie", "target": "node3", "slots": 100_000}
        plan = {"faults": [fault], "members": ["node3"], "peak": 2, "fault_phase": 0, "own_connections": False}
        self.site.write("plan.json", json.dumps(plan | {"count_traffic": False}))
        self.site.stop("node3")
        self.site.start("node3", command="perform . node3")
        self.wallets["fund"]["USD"] += BOND
        self.until_exact("the liar's bond is in the fund")
        self.site.stop("node3")

    def stop(self):
        """The caller keeps the members from being killed. Gives the flags that name copies of the ledger."""
        site, status = self.site, {}
        site.stop(*RELAYS)
        decided = site.json("status")["slots_decided"]

        def is_quiet():
            status.update(site.json("status"))
            return status["slots_decided"] > decided + 3 and not any(status[it] for it in ["backlog", "transfers_waiting", "coming"])

        until("the last proofs", is_quiet)
        for member in MEMBERS:
            until("the auditors", lambda it=member: site.json(f"audit show {it}")["blocks"][-1][1] >= status["height"])
        site.stop(*self.nodes)
        site.stop(*VALIDATORS)
        site.stop(*site.running)
        self.vault.stop(*self.vault.running)
        copies = site.write_estate(VALIDATORS)
        assert json.loads(site.read("estate.json"))["unfinished"] == []
        return copies

    def replace_a_node(self):
        self.site.keygen("node", "node7")
        self.make_wallet("node7", USD=BOND)
        self.nodes[3] = "node7"

    def move_to_successor(self, description, copies):
        site, newcomers = self.site, set(self.nodes) - set(NODES)
        site.make_successor(description, NODES, copies)
        at_once(lambda it: site.write(f"{it}.says", site.run(f"succeed {it} --genesis next.json {copies}")), VALIDATORS)
        endorsed = "--endorsement " + " ".join(f"{it}.says" for it in VALIDATORS)
        movers = [*(set(self.nodes) - newcomers), *RELAYS, "custodian", "prices", *DAEMONS, *SIGNERS]
        at_once(lambda it: site.run(f"succeed {it} --genesis next.json {endorsed} {copies * (it in DAEMONS)}"), movers)
        for folder in [".", *newcomers]:
            shutil.copy(site.root / "next.json", site.root / folder / "genesis.json")
        at_once(lambda it: site.run(f"node {it} --self-test"), newcomers)
        self.start()

    def succeed(self):
        """The old venue leaves a withdrawal that is debited and unpaid, and a deposit comes while no venue runs."""
        site = self.site
        with self.killing:
            self.vault.stop("custodian-audit-daemon", kill=True)
            command = self.withdraw("maker", "1000.00", "USD")
            copies = self.stop()
            assert list(self.wrong_wallets()) == ["maker"]
            self.deposit("bob", 60, "USD")
            self.replace_a_node()
            self.move_to_successor(self.description.replace("node3/", "node7/"), copies)
        self.post_bond("node7")
        self.until_served()
        self.repeat(command)
        self.until_exact("a successor has paid what was owed, and credited what came meanwhile")
        site.attempt("rule reset --daemon maker")
        self.buy("bob", 2, "second")
        self.withdraw("bob", 1, "ACME")
        self.until_exact("it trades and pays")
        for signer in SIGNERS:
            view = self.site.root / signer / "ledger-view.json"
            with self.killing:
                until("the ledger to forget what is paid", lambda it=view: it.exists() and '"withdrawals":[]' in it.read_text())

    def wind_up(self):
        site, vault = self.site, self.vault
        self.killing.acquire()
        copies = self.stop()
        # Both come too late for the ledger, and go back.
        vault.run(f"deposit alice 5 USD --to {self.names['alice']}")
        self.make_wallet("late", "--genesis ../genesis.json", USD=BOND)
        vault.run("bond late node3/public.json")
        site.write("request", site.run(f"last-resort request custodian {copies}"))
        at_once(lambda it: site.run(f"last-resort share {it} request --out {it}.share {copies}"), NODES[:3])
        site.run(f"last-resort balances custodian node0.share node1.share node2.share --for-signers opened {copies}")
        at_once(lambda it: site.run(f"last-resort wind-up {it} opened {copies}"), [*SIGNERS[1:], "custodian"])
        for member in MEMBERS:
            vault.start(f"{member.replace('/', '-')}-daemon", command=f"run {member}")
        site.write("claims", until("the final list", lambda: vault.attempt("claims signer1").stdout))
        until("the vault to take claims", lambda: vault.attempt("claim late claims").returncode == 0)
        assert {json.loads(line)["state"] for line in vault.run("claim bob claims").splitlines()} == {"done before"}
        for owner in DAEMONS:
            self.wallets[owner].update(self.accounts[owner])
        for node in self.nodes:
            self.wallets[node]["USD"] += BOND
        self.until_exact("every balance and every bond is paid out", accounts=False)
        assert self.chain.balances(self.deployed["address"]) == {}
        assert min(self.kills[member] for member in MEMBERS) > 1, self.kills


def follow(venue, steps):
    """Founds and opens the venue, and takes the steps while its members are killed in turn."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    killer = threading.Thread(target=venue.kill_in_turn, daemon=True)
    try:
        venue.found()
        venue.open()
        killer.start()
        for step in steps:
            step()
            assert killer.is_alive(), "a member had ended by itself"
        say(f"the vault is empty, after {venue.kills.total()} kills")
    except BaseException:
        for log in sorted(venue.site.root.glob("logs/*-[ad]*.log")):
            print(f"--- {log.name}", *log.read_text().splitlines()[-6:], sep="\n")
        raise
    finally:
        venue.killing.acquire(timeout=5)
        for site in [venue.site, venue.vault]:
            site.stop(*site.running, kill=True)
        venue.chain.process.kill()


def main():
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(sys.argv[3] if len(sys.argv) > 3 else scratch)
        venue = Venue(Site(Path(sys.argv[1]), root, PORT), Site(Path(sys.argv[2]), root, 0), Chain(PORT))
        follow(venue, [venue.take_deposits, venue.pay_withdrawals, venue.slash_a_liar, venue.succeed, venue.wind_up])


if __name__ == "__main__":
    main()
