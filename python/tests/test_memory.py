"""Subscribers against a model daemon that is restored, emptied and numbered anew, with pages of three rows."""

import asyncio
import random

import pytest
from test_faults import booked, fill, order

from quillmark import Refused, memory


class Model:
    """It stands in for the link. `truth` has every fill of the account, and `rows` what the records have."""

    def __init__(self, seed, is_maker):
        self.rng, self.is_maker = random.Random(seed), is_maker
        self.rows, self.backups, self.truth, self.stream, self.slot = [], [[]], [], [], 0

    async def get(self, path, count=0, before=10**9, partial=None):
        if path == "rules":
            lists = {it: [] for it in ("halted_only", "pulled", "rules", "not_live", "trimmed")}
            return {"slot": 1, "halted": None} | lists
        rows = [dict(row) for row in self.rows[::-1] if row["number"] < before]
        return {"parents": [], "working": [row for row in rows if row.get("state") == "queued"]}.get(path, rows[:count])

    async def once(self, method, path):
        known = [dict(row) for row in self.rows if f"orders/{row['id']}" == path]
        if not known:
            raise Refused("not_ready" if self.missing() else "id_in_use", "")
        return known[0]

    def missing(self):
        return sorted(set(self.truth) - {row["slot"] for row in self.rows if row["price"]})

    def status(self):
        return {"settled": self.slot, "sent": self.slot} | {
            "missing_slots": len(self.missing()),
            "halted": None,
            "earlier_halts": 0,
        }

    def put(self, row):
        self.rows[row["number"] : row["number"] + 1] = [row]
        self.stream.append(row)

    def step(self):
        self.slot += 1
        number, draw = len(self.rows), self.rng.random()
        working = [row for row in self.rows if row.get("state") == "queued"]
        if self.missing() and draw < 0.7:
            slot = self.rng.choice(self.missing())
            found = order(number, id=f"found:{slot}", slot=slot, taken_ms=self.slot)
            self.put(fill(number, slot) if self.is_maker else found)
        elif self.is_maker:
            self.truth.append(self.slot)
            self.put(fill(number, self.slot))
        elif working and self.rng.random() < 0.5:
            ending = self.rng.choice([{"state": "filled", "price": "1.50"}, {"state": "unfilled"}])
            self.truth += [self.slot] * ("price" in ending)
            self.put(self.rng.choice(working) | ending | {"slot": self.slot, "done": True, "revision": 2})
        else:
            # So an id that a backup lacks is sent again.
            self.put(order(number, "queued", slot=self.slot + 1, taken_ms=self.slot))
        if self.rng.random() < 0.1:
            self.backups.append(list(self.rows))

    def restore(self):
        """No order goes on after a restart."""
        ended = {"state": "unfilled", "done": True}
        self.rows = [row | ended if row.get("state") == "queued" else row for row in self.rng.choice(self.backups)]


async def follow(daemon):
    for _ in range(daemon.rng.randrange(30)):
        daemon.step()
    subscriber = (memory.MakersMemory if daemon.is_maker else memory.TradersMemory)(daemon)
    began, told = daemon.slot, []
    for connection in range(8):
        daemon.stream = []
        status = daemon.status()
        daemon.step()
        told += await subscriber.catch_up(status)
        steps = daemon.rng.randrange(10)
        while (steps := steps - 1) > 0 or connection == 7 and daemon.missing():
            daemon.step()
        told += [it for row in daemon.stream for it in subscriber.hear("fill" if daemon.is_maker else "order", row)]
        due = [(slot, False) for slot in daemon.truth if slot > began]
        if daemon.rng.random() < 0.5:
            daemon.restore()
        for _ in range(daemon.rng.randrange(30)):
            daemon.step()
    return sorted(booked(told)), due


@pytest.mark.parametrize("is_maker", [False, True])
def test_each_later_fill_comes_once_and_no_earlier_one(is_maker, monkeypatch):
    monkeypatch.setattr(memory, "PAGE", 3)
    for seed in range(500):
        told, due = asyncio.run(follow(Model(seed, is_maker)))
        assert due and told == due, f"seed {seed}"
