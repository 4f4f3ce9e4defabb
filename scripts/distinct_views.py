#!/usr/bin/env python3
"""Keep one client for each distinct view of the ledger in a part's views file.

With --own-connections every trader writes a row for every slot, which is more than check.py can hold after a long run. Clients whose
rows are the same pass or fail together, so check.py needs only one of them. Prints the clients, and how many were kept."""
import hashlib
import sys
from collections import defaultdict
from pathlib import Path

for path in map(Path, sys.argv[1:]):
    rows = [line.split(b",", 1) for line in path.read_bytes().splitlines(keepends=True)]
    views = defaultdict(hashlib.sha256)
    for client, rest in rows:
        views[client].update(rest)
    kept = set({view.digest(): client for client, view in views.items()}.values())
    path.write_bytes(b"".join(client + b"," + rest for client, rest in rows if client in kept))
    print(len(views), len(kept))
