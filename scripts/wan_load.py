#!/usr/bin/env python3
"""What `scripts/wan` can carry, and how true its delay stays meanwhile.

    scripts/wan 20 scripts/wan_load.py --streams 24 --mb-s 1000

Each stream is one TCP connection on 127.0.0.1. One more exchanges single bytes, and times their round trips.
"""

import argparse
import contextlib
import json
import multiprocessing
import socket
import threading
import time

CHUNK = 1 << 20


def pair() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near = socket.create_connection(listener.getsockname())
        far = listener.accept()[0]
    for end in (near, far):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return near, far


def stream(seconds: float, bytes_a_second: float) -> int:
    """Sends for so long, at no more than that rate, and gives the bytes that arrived in that time."""
    (near, far), began = pair(), time.monotonic()

    def send() -> None:
        chunk, sent = bytes(CHUNK), 0
        # It ends when the other end is closed.
        with contextlib.suppress(ConnectionError):
            while True:
                near.sendall(chunk)
                sent += CHUNK
                time.sleep(max(0.0, began + sent / bytes_a_second - time.monotonic()))

    threading.Thread(target=send, daemon=True).start()
    room, arrived = bytearray(CHUNK), 0
    while time.monotonic() < began + seconds:
        arrived += far.recv_into(room)
    return arrived


def round_trips_ms(seconds: float) -> list[float]:
    (near, far), end, trips = pair(), time.monotonic() + seconds, []
    while (began := time.monotonic()) < end:
        near.send(b".")
        far.send(far.recv(1))
        near.recv(1)
        trips.append((time.monotonic() - began) * 1000)
    return sorted(trips)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--streams", type=int, default=24)
    parser.add_argument("--mb-s", type=float, default=float("inf"), help="the most that they send together")
    parser.add_argument("--seconds", type=float, default=5)
    args = parser.parse_args()
    with multiprocessing.Pool(max(args.streams, 1)) as pool:
        loads = [(args.seconds, args.mb_s * 1e6 / args.streams) for _ in range(args.streams)]
        arrived = pool.starmap_async(stream, loads, chunksize=1)
        trips = round_trips_ms(args.seconds)
        carried = round(sum(arrived.get()) / args.seconds / 1e6)
    shares = {"least": 0, "p50": len(trips) // 2, "p99": len(trips) * 99 // 100}
    print(json.dumps({"mb_s": carried, "round_trip_ms": {name: round(trips[at], 2) for name, at in shares.items()}}))


if __name__ == "__main__":
    main()
