"""The programs that bench/clients runs. Its one argument is their settings, as JSON."""

import asyncio
import json
import os
import struct
import sys
import time
from typing import Any

from weft import Ack, Message, Weft

given: dict[str, Any] = json.loads(sys.argv[1])
TOPICS = given["topics"]
FILLING = (given["letters"].encode() * given["size"])[: given["size"] - 12].decode(errors="ignore")
BINARY = os.urandom(given["size"] - 12) if not given["letters"] else None
BYTES = 12 + len(BINARY or FILLING.encode())


def check(message: Message) -> int:
    number = message.position - int(given["first"])
    if not message.value or int(message.value[:12]) != number or len(message.value) != BYTES:
        raise AssertionError(f"{message} is out of place")
    return number


async def publish(weft: Weft) -> None:
    async def confirm(ack: Ack, number: int, sent: float) -> float:
        if await ack.position() != given["first"] + number:
            raise AssertionError(f"message {number} got another position")
        return time.monotonic() - sent

    samples = []
    async with weft.publisher(TOPICS[0]) as publisher:
        number = publisher.count
        while number % given["sample"] or not os.access(given["stop"], os.F_OK):
            now = time.monotonic()
            due = given["began"] + number / given["rate"] if given["rate"] else now
            if due > now:
                await asyncio.sleep(due - now)
            value = b"%012d%b" % (number, BINARY) if BINARY else f"{number:012}{FILLING}"
            ack = await publisher.send(TOPICS[number % 2], value, key=f"k{number // 2 % given['keys']}")
            if number % given["sample"] == 0:
                samples.append(asyncio.create_task(confirm(ack, number, due)))
            number += 1
    print(json.dumps({"count": number, "waits": await asyncio.gather(*samples)}))


async def member(weft: Weft, log: int) -> None:
    async with weft.member(TOPICS[0], *TOPICS, shared=True, start=given["first"]) as member:
        async for message in member:
            os.write(log, struct.pack("qq", check(message), time.monotonic_ns()))
            member.commit(message)


async def read(weft: Weft, log: int | None) -> None:
    count = 0
    async with weft.reader(*TOPICS, start=given["first"], follow=log is not None) as reader:
        async for message in reader:
            if check(message) != count:
                raise AssertionError(f"{message} came in place of {count}")
            if log:
                os.write(log, struct.pack("qq", count, time.monotonic_ns()))
            count += 1
    print(json.dumps({"count": count}))


async def main() -> None:
    log = given.get("log") and os.open(given["log"], os.O_WRONLY | os.O_APPEND)
    async with Weft(given["servers"], tls=given.get("ca"), token=given.get("token")) as weft:
        if given["role"] == "publish":
            await publish(weft)
        elif given["role"] == "member":
            await member(weft, int(log or 0))
        else:
            await read(weft, log)


asyncio.run(main())
