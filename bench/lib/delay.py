"""A wire between two new tap devices that holds each packet for some time, since many kernels lack netem.

Its arguments are the devices' names and the seconds. It prints a line once they exist, and ends when its input does.
"""
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, TAP_WITHOUT_PREFIX = 0x400454CA, 0x1002


def open_tap(name: str) -> int:
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), TAP_WITHOUT_PREFIX))
    return tap


def carry(one: int, other: int, delay_s: float) -> None:
    held: deque[tuple[float, int, bytes]] = deque()
    while True:
        ready = select.select([0, one, other], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]
        if 0 in ready:
            return
        for tap in ready:
            held.append((time.monotonic() + delay_s, other if tap == one else one, os.read(tap, 1 << 16)))
        while held and held[0][0] <= time.monotonic():
            try:
                os.write(*held.popleft()[1:])
            except OSError:
                pass  # The device is not up yet.


if __name__ == "__main__":
    taps = open_tap(sys.argv[1]), open_tap(sys.argv[2])
    print(flush=True)
    carry(*taps, float(sys.argv[3]))
