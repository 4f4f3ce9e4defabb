"""turncoat.py FOLDER NAME: makes a server hostile. It holds the server's key, stands in all its links but for consensus's, and does to
each message that the server sends what the file NAME.mischief says. It prints each daemon's packets, and a count of its misdeeds.

It uses the other parties' keys only to pass their messages on to that server. It needs the Python package `cryptography`."""
import collections
import contextlib
import json
import random
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import keys
from .market import PLACES, role
from .network import HIDDEN_PORT, PORT, address, detour
from .tls import Stream

PASS_MARK, PASS_BYTES, HELLO_BYTES, WELCOME_BYTES = b"Q", 25, 41, 8
KEPT_OF_A_KIND, LONGEST_KEPT = 2000, 1 << 16
CARRY, TRADERS_PACKETS, MAKERS_PACKETS, TAGS_BYTES = b"\0\0", b"\0\1", b"\0\2", 7 * 16
KEPT_FROM, CARRY_AGAIN, REJECTED, FOLLOW, REWIND, CLOCK = b"\1\4", b"\1\5", b"\x0a\1", b"\x0a\2", b"\x0a\7", b"\x0a\x09"


def in_background(work, *args):
    def quietly():
        with contextlib.suppress(OSError):
            work(*args)
    threading.Thread(target=quietly, daemon=True).start()


def tell(**fields):
    sys.stdout.write(json.dumps(fields) + "\n")
    sys.stdout.flush()


def serve(host, port, answer):
    listener = socket.create_server((host, port), backlog=512)
    while True:
        in_background(answer, listener.accept()[0])


@contextlib.contextmanager
def ending_together(*links):
    try:
        yield
    finally:
        for link in links:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


def pass_on(target):
    """For consensus, whose links are of another kind."""
    def pump(source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with ending_together(source, sink):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def answer(near):
        far = socket.create_connection(target)
        in_background(pump, near, far)
        pump(far, near)
    return answer


def hand_on_the_pass(caller, listener):
    """A server's call starts with one, before TLS."""
    if caller.recv(1, socket.MSG_PEEK) == PASS_MARK:
        listener.sendall(caller.recv(PASS_BYTES, socket.MSG_WAITALL))


class Turncoat:
    def __init__(self, folder, name):
        self.folder, self.name, self.mischief, self.dice = folder, name, {}, random.Random(name)
        self.identities = {it: Ed25519PrivateKey.from_private_bytes(keys.derived(folder / it, "identity"))
                           for it in PLACES + ["custodian"] if (folder / it / "key").exists()}
        self.known = {identity.public_key().public_bytes_raw(): identity for identity in self.identities.values()}
        self.kept, self.misdeeds = collections.defaultdict(lambda: collections.deque(maxlen=KEPT_OF_A_KIND)), collections.Counter()

    def run(self):
        in_background(serve, address(self.name), PORT, self.answer)
        in_background(serve, address(self.name), PORT + 1, pass_on((address(self.name), HIDDEN_PORT + 1)))
        for peer in set(self.identities) & set(PLACES):
            in_background(serve, "127.0.0.1", detour(peer), lambda near, peer=peer: self.call(near, peer))
            in_background(serve, "127.0.0.1", detour(peer) + 1, pass_on((address(peer), PORT + 1)))
        while True:
            time.sleep(0.05)
            with contextlib.suppress(OSError, ValueError):
                if (mischief := json.loads((self.folder / f"{self.name}.mischief").read_text())) != self.mischief:
                    tell(misdeeds=dict(self.misdeeds))
                    self.mischief, self.misdeeds = mischief, collections.Counter()

    def stand_in(self, caller):
        """The caller's own key, or another if it is a guest."""
        return self.known.get(caller) or Ed25519PrivateKey.from_private_bytes(caller)

    def answer(self, far):
        near = socket.create_connection((address(self.name), HIDDEN_PORT))
        hand_on_the_pass(far, near)
        outer = Stream(far, self.identities[self.name], is_caller=False)
        peer = next((it for it in PLACES if address(it) == far.getpeername()[0]), "guest")
        inner = Stream(near, self.stand_in(outer.peer), is_caller=True)
        self.join(inner, outer, peer, caller=outer)

    def call(self, near, peer):
        far = socket.create_connection((address(peer), PORT))
        hand_on_the_pass(near, far)
        inner = Stream(near, self.identities[peer], is_caller=False)
        outer = Stream(far, self.stand_in(inner.peer), is_caller=True)
        self.join(inner, outer, peer, caller=inner)

    def join(self, inner, outer, peer, caller):
        listener, turn = inner if caller is outer else outer, threading.Lock()

        def send(stream, message):
            with turn if stream is outer else contextlib.nullcontext():
                stream.write(struct.pack("<I", len(message)) + message)

        def each_message(stream, take):
            with ending_together(inner.link, outer.link):
                while True:
                    take(stream.read(int.from_bytes(stream.read(4), "little")))

        def inwards(message):
            if message[:2] in (TRADERS_PACKETS, MAKERS_PACKETS):
                words = message[18 if message[:2] == TRADERS_PACKETS else 22:-TAGS_BYTES]
                tell(daemon=peer, slot=int.from_bytes(message[6:14], "little"), bytes=len(message), words=words[-12:].hex(), first=words[:12].hex())
            # A daemon's mandate is for its link's key, and the server has been shown another.
            if message[:2] == CARRY:
                mandate = keys.text("quillmark mandate") + hello[:32] + inner.identity.public_key().public_bytes_raw()
                message = message[:-64] + self.identities[peer].sign(keys.blake3(mandate))
            send(inner, message)

        def later(delay, message):
            time.sleep(delay)
            send(outer, message)

        def outwards(message):
            for delay, each in self.tamper(message, peer):
                in_background(later, delay, each) if delay else send(outer, each)

        with ending_together(inner.link, outer.link):
            listener.write(hello := caller.read(HELLO_BYTES))
            if not any(hello[-8:]):
                caller.write(listener.read(WELCOME_BYTES))
            in_background(each_message, outer, inwards)
            each_message(inner, outwards)

    def tamper(self, message, peer):
        """What is sent in place of a message: (after how long, what). Heartbeats always pass, so the link looks sound."""
        mischief, dice, kept = self.mischief, self.dice, self.kept[role(peer), message[:1]]
        if 0 < len(message) < LONGEST_KEPT:
            kept.append(message)
        if not message or not mischief or peer in mischief["spared"] or dice.random() > mischief["rate"]:
            return [(0, message)]
        how = dice.choice(mischief["ways"])
        self.misdeeds[how] += 1
        if how == "withhold":
            return []
        if how == "dawdle":
            return [(dice.uniform(0.01, 2), message)]
        if how == "replay":
            return [(0, dice.choice(kept) if kept else message), (0, message)]
        if how == "invent":
            return [(0, self.invention()), (0, message)]
        # Slots, heights and seats come first, and are moved by a little.
        altered, at = bytearray(message), dice.randrange(len(message))
        if how == "misdate":
            at = min(dice.choice([1, 2, 2, dice.randrange(1, 24)]), len(message) - 1)
        altered[at] = (altered[at] + dice.choice([-2, -1, 1, 2])) % 256 if how == "misdate" else altered[at] ^ 1 << dice.randrange(8)
        return [(0, bytes(altered))] + [(0, message)] * dice.randrange(2)

    def invention(self):
        """A well-formed message of the kinds that nobody signs."""
        dice = self.dice
        number = struct.pack("<Q", dice.choice([0, 1, dice.randrange(400), dice.randrange(10**4), 2**32, 2**63, 2**64 - 1]))
        ahead = struct.pack("<Q", int((time.time() + dice.choice([30, 3600])) * 10**dice.choice([3, 6, 9])))
        return dice.choice([KEPT_FROM + number, CARRY_AGAIN, REJECTED + dice.randbytes(32) + bytes(4), FOLLOW + number, REWIND + number[:4],
                            CLOCK + number, CLOCK + ahead])


if __name__ == "__main__":
    Turncoat(Path(sys.argv[1]), sys.argv[2]).run()
