"""Someone with no key and no token. It holds idle connections to validators and relays, writes junk to every server's port,
and sends orders to the traders' daemons. It prints what each of those answered."""
import http.client
import itertools
import json
import random
import resource
import socket
import threading
import time

from .market import RELAYS, SERVERS, TRADERS, VALIDATORS
from .network import PORT, address

IDLE, JUNK_EACH_SECOND = 1100, 100
TLS_RECORD = b"\x16\x03\x01\x3f\xff\x01\x00\x3f\xfb\x03\x03"


def idle(name):
    """Each is renewed about every twenty seconds."""
    held = [None] * IDLE
    for turn in itertools.count():
        link = held[turn % IDLE] = socket.socket()
        link.setblocking(False)
        link.connect_ex((address(name), PORT))
        time.sleep(20 / IDLE if turn > IDLE else 0.002)


def junk(seed):
    dice, ports = random.Random(seed), [(address(name), PORT) for name in SERVERS] + [(address(name), PORT + 1) for name in VALIDATORS]
    while True:
        try:
            with socket.create_connection(dice.choice(ports), timeout=0.05) as link:
                link.sendall(dice.choice([b"", b"\xff" * 8, TLS_RECORD]) + dice.randbytes(dice.choice([1, 100, 20_000])))
        except OSError:
            pass
        time.sleep(1 / JUNK_EACH_SECOND)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    for work, subject in [(junk, 0)] + [(idle, name) for name in VALIDATORS + RELAYS]:
        threading.Thread(target=work, args=(subject,), daemon=True).start()
    for number, trader in enumerate(itertools.cycle(TRADERS)):
        order = {"id": f"stranger-{number}", "side": "buy", "size": 1, "symbol": "ACME", "limit": "200.00"}
        link = http.client.HTTPConnection(address(trader), PORT, timeout=1)
        try:
            link.request("POST", "/v1/orders", json.dumps(order), [{}, {"Authorization": "Bearer "}, {"Authorization": "Bearer " + "0" * 64}][number // len(TRADERS) % 3])
            print(json.dumps({"trader": trader, "code": link.getresponse().status}), flush=True)
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        time.sleep(0.2)


if __name__ == "__main__":
    main()
