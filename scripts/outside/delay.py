"""delay.py DEVICE SECONDS: makes a network device that gives back each packet so much later. Not every kernel has netem."""
import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def main(device, seconds):
    line, held = os.open("/dev/net/tun", os.O_RDWR), collections.deque()
    fcntl.ioctl(line, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_WITHOUT_HEADER))
    print("ready", flush=True)
    while True:
        if select.select([line], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(line, 1 << 16)))
        while held and held[0][0] <= time.monotonic():
            os.write(line, held.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
