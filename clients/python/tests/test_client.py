"""clients/check runs these on a node with TLS. They reach it through a link of their own, on the next port."""

import asyncio
import json
import os
import random
import subprocess
import time
import unittest
from collections.abc import AsyncIterable, Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from aiohttp import web

from weft import Loss, Member, Message, Weft, WeftError

SERVER = os.environ["WEFT_SERVER"]
HOST, PORT = SERVER.split(":")[0], int(SERVER.split(":")[1])
CA, TOKEN = os.environ["WEFT_CA_FILE"], Path(os.environ["WEFT_TOKEN_FILE"]).read_text()
OWN = {"Weft-Error": "true"}
HEAD = {"Weft-History": "a-0", "Weft-Bookmark": "0"}
LINE: dict[str, object] = dict(slot=0, topic="t", key=None, value=None, headers=[], timestamp=0)


def text_of(*lines: dict[str, object]) -> bytes:
    return "".join(json.dumps({"receipt": str(line), **line}) + "\n" for line in lines).encode()


async def command(*words: object) -> str:
    return await asyncio.to_thread(subprocess.check_output, [os.environ["WEFT"], *map(str, words)], text=True)


async def until(holds: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not holds():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


class Link:
    """Passes bytes on while it is open, and breaks a connection once `most_bytes` of answers have come through it."""

    def __init__(self) -> None:
        self.most_bytes = 1 << 60
        self.breaks = 0
        self.open = asyncio.Event()
        self.open.set()
        self._clients: list[asyncio.StreamWriter] = []

    def cut(self) -> None:
        for client in self._clients:
            client.close()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter, left: int) -> None:
            with suppress(OSError):
                while (data := await source.read(4096)) and (left := left - len(data)) > 0:
                    await self.open.wait()
                    sink.write(data)
                    await sink.drain()
            self.breaks += left <= 0

        self._clients.append(writer)
        answers, requests = await asyncio.open_connection(HOST, PORT)
        with closing(writer), closing(requests), suppress(asyncio.CancelledError):
            ways = copy(reader, requests, 1 << 60), copy(answers, writer, self.most_bytes)
            await asyncio.wait(map(asyncio.create_task, ways), return_when=asyncio.FIRST_COMPLETED)


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.link = Link()
        self.addCleanup((await asyncio.start_server(self.link.serve, HOST, PORT + 1)).close)
        self.weft = await self.enterAsyncContext(
            Weft([f"{HOST}:{PORT + 1}", f"{HOST}:{PORT + 2}"], tls=CA, token=TOKEN)
        )
        self.topic = self._testMethodName

    async def fill(self, count: int) -> list[int]:
        async with self.weft.publisher() as publisher:
            acks = [await publisher.send(self.topic, str(number), key=str(number)) for number in range(count)]
        return [await ack.position() for ack in acks]

    async def read(self, **options: Any) -> list[Message]:
        async with self.weft.reader(self.topic, **options) as reader:
            return [message async for message in reader]

    async def join(self, **options: Any) -> Member:
        return await self.enterAsyncContext(self.weft.member(f"組 /{self.topic}", self.topic, **options))

    def work(self, member: Member, seen: list[int]) -> None:
        async def run() -> None:
            async for message in member:
                seen.append(message.position)
                await asyncio.sleep(0.001)
                member.commit(message)

        self.addCleanup(asyncio.create_task(run()).cancel)

    async def test_any_bytes_and_any_script_come_back(self) -> None:
        values = [None, b"", b"\0" * (1 << 20), random.Random(1).randbytes(1 << 20), 'a\r\n"注文"\u2028🚚'.encode()]
        async with self.weft.publisher("名 /?#%") as publisher:
            for value in values:
                await publisher.send(self.topic, value)
            await publisher.send(
                self.topic, "سلام\n", key=b"\xff&+", headers=[("ключ", b"\xfe"), ("b", None)], timestamp=7
            )
        self.assertEqual([message.value for message in await self.read()], [*values, "سلام\n".encode()])
        [last] = await self.read(key=b"\xff&+")
        self.assertEqual((last.key, last.headers, last.timestamp), (b"\xff&+", [("ключ", b"\xfe"), ("b", None)], 7))

    async def test_a_bad_message_is_refused_alone(self) -> None:
        async with self.weft.publisher(self.topic) as publisher:
            await publisher.send(self.topic, "a")
            bad: list[dict[str, Any]] = [{"topic": "a b"}, {"value": "é" * 524289}, {"value": "\ud800"}, {"value": 7}]
            for fields in [*bad, {"timestamp": 1.5}, {"headers": {1: "a"}}]:
                with self.assertRaises((ValueError, TypeError)):
                    await publisher.send(**{"topic": self.topic, "value": "x", **fields})
            await publisher.send(self.topic, "b")
        self.assertEqual([message.value for message in await self.read()], [b"a", b"b"])

    async def test_a_name_fences_its_earlier_publisher(self) -> None:
        with self.assertRaises(WeftError) as caught:
            async with self.weft.publisher(self.topic) as earlier:
                await earlier.publish(self.topic, "a")
                async with self.weft.publisher(self.topic) as later:
                    self.assertEqual(later.count, 1)
                    await earlier.send(self.topic, "b")
        self.assertEqual((caught.exception.code, caught.exception.certain), ("fenced", False))

    async def test_a_refused_batch_stops_the_publisher_without_a_gap(self) -> None:
        token = await command("tokens", "create", "limited", "--publish", self.topic)
        async with Weft(SERVER, tls=CA, token=token) as weft:
            with self.assertRaises(WeftError) as caught:
                async with weft.publisher(self.topic) as publisher:
                    await publisher.publish(self.topic, "a")
                    for topic in "other", self.topic, self.topic:
                        await publisher.send(topic, "x" * 300_000)
        self.assertEqual((caught.exception.code, caught.exception.certain), ("denied", True))
        self.assertEqual(len(await self.read()), 1)

    async def test_errors_of_setup_are_named(self) -> None:
        cases = {
            "unauthenticated": Weft(SERVER, tls=CA, token="wrong"),
            "untrusted": Weft(SERVER, token=TOKEN),
            "invalid": Weft(SERVER),
            "unreachable": Weft(f"{HOST}:{PORT + 2}", timeout=0.2),
        }
        for code, weft in cases.items():
            with self.assertRaises(WeftError) as caught:
                async with weft, weft.publisher("never"):
                    pass
            self.assertEqual((caught.exception.code, caught.exception.certain), (code, True))
        self.assertRaises(ValueError, Weft, f"http://{SERVER}", token=TOKEN)

    async def test_lost_answers_and_cut_streams_repeat_nothing(self) -> None:
        self.link.most_bytes = 6000
        positions = []
        for name in None, self.topic:
            before = self.link.breaks
            async with self.weft.publisher(name) as publisher:
                for _ in range(100):
                    positions.append(await publisher.publish(self.topic, "x" * 200))
            self.assertGreater(self.link.breaks, before)
        self.link.most_bytes, before = 25_000, self.link.breaks
        self.assertEqual([message.position for message in await self.read()], positions)
        self.assertGreater(self.link.breaks, before)

    async def test_send_waits_while_the_buffer_is_full(self) -> None:
        async with self.weft.publisher(self.topic, buffer_bytes=10_000) as publisher:
            self.link.open.clear()
            await publisher.send(self.topic, "x" * 6000)
            waiting = asyncio.create_task(publisher.send(self.topic, "y" * 6000))
            self.assertFalse((await asyncio.wait([waiting], timeout=0.3))[0])
            self.link.open.set()
            await waiting
        self.assertEqual(len(await self.read()), 2)

    async def test_a_reader_goes_on_from_a_bookmark_in_its_history(self) -> None:
        positions = await self.fill(3)
        async with self.weft.reader(self.topic, follow=True) as reader:
            await anext(aiter(reader))
        rest = await self.read(start=reader.bookmark, history=reader.history)
        self.assertEqual([message.position for message in rest], positions[1:])

    async def test_a_wait_for_a_message_may_be_cancelled(self) -> None:
        async def poll(source: AsyncIterable[Message]) -> int:
            async with asyncio.timeout(30):
                while True:
                    with suppress(TimeoutError):
                        return (await asyncio.wait_for(anext(aiter(source)), 0.005)).position

        async with self.weft.reader(self.topic, follow=True) as reader:
            sources: list[AsyncIterable[Message]] = [reader, await self.join()]
            polls = asyncio.gather(*map(poll, sources))
            await asyncio.sleep(0.1)
            self.link.cut()
            self.assertEqual(await self.fill(1) * 2, await polls)

    async def test_keys_move_to_a_new_member_with_no_repeat(self) -> None:
        positions, first, second, revoked = await self.fill(3000), list[int](), list[int](), set[int]()
        old = await self.join(shared=True, on_revoked=revoked.update)
        self.work(old, first)
        await until(lambda: first)
        self.work(new := await self.join(shared=True), second)
        await until(lambda: len(first) + len(second) >= len(positions) and new.slots)
        self.assertEqual(sorted(first + second), positions)
        self.assertEqual((len(revoked), new.slots, old.slots & new.slots), (128, revoked, set()))

    async def test_a_member_may_commit_in_bulk(self) -> None:
        positions, member = await self.fill(300), await self.join()
        for bulk in positions[:200], positions[200:]:
            messages = [await anext(member) for _ in bulk]
            self.assertEqual([message.position for message in messages], bulk)
            member.commit(messages[-1])
        await member.flush()

    async def test_a_standby_gets_what_was_not_committed(self) -> None:
        positions = await self.fill(3)
        async with self.weft.member(f"組 /{self.topic}", self.topic, count_deliveries=True) as active:
            standby = await self.join(count_deliveries=True)
            active.commit(await anext(active))
            await active.flush()
            await anext(active)
        again = await anext(standby)
        self.assertEqual((again.position, again.earlier_deliveries), (positions[1], 1))

    async def test_an_evicted_member_is_told(self) -> None:
        positions, lost, seen = await self.fill(100), set[int](), list[int]()
        hung = await self.join(name="hung", on_lost=lost.update)
        message = await anext(hung)
        self.work(await self.join(), seen)
        await command("groups", "evict", f"組 /{self.topic}", "hung")
        await until(lambda: len(seen) == 100)
        hung.commit(message)
        with self.assertRaisesRegex(WeftError, "fenced"):
            await hung.flush()
        self.work(hung, [])
        await until(lambda: lost)
        self.assertEqual((seen, len(lost)), (positions, 256))

    async def test_messages_of_lost_keys_are_not_handed_out(self) -> None:
        def line(position: int, slot: int) -> dict[str, Any]:
            return dict(position=position, slot=slot, topic="t", key=None, value=None, headers=[], timestamp=0)

        lines = [line(0, 0), line(1, 1), line(2, 0), {"notice": "lost", "slots": [0]}, line(3, 1)]

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            body = "".join(json.dumps({**each, "receipt": str(each)}) + "\n" for each in lines)
            with closing(writer), suppress(asyncio.CancelledError):
                await reader.readuntil(b"\r\n\r\n")
                writer.write(b"HTTP/1.1 200 OK\r\nWeft-History: a-0\r\n\r\n" + body.encode())
                await reader.read()

        self.addCleanup((await asyncio.start_server(serve, HOST, PORT + 2)).close)
        async with Weft(f"{HOST}:{PORT + 2}") as weft, weft.member("g") as member:
            self.assertEqual([(await anext(member)).position for _ in range(2)], [1, 3])

    async def test_publishers_and_members_keep_to_their_history(self) -> None:
        history = "a-0"

        async def serve(request: web.BaseRequest) -> web.Response:
            if request.query.get("history", history) != history:
                return web.json_response({"error": "other_history", "message": ""}, status=412, headers=OWN)
            line = dict(position=0, topic="t", key=None, value=None, headers=[], timestamp=0, receipt="r")
            return web.Response(text=json.dumps(line) + "\n", headers={"Weft-History": history})

        node = await asyncio.get_running_loop().create_server(web.Server(serve), HOST, PORT + 2)
        self.addCleanup(node.close)
        async with Weft(f"{HOST}:{PORT + 2}") as weft, weft.member("g") as member:
            with self.assertRaisesRegex(WeftError, "other_history"):
                async with weft.publisher() as publisher:
                    await publisher.publish("t", "a")
                    history = "a-1"
                    await publisher.send("t", "b")
            with self.assertRaisesRegex(WeftError, "other_history"):
                async with asyncio.timeout(10):
                    async for _ in member:
                        pass

    async def test_a_proxys_error_is_never_certain(self) -> None:
        status, error = 0, ""

        async def serve(_: web.BaseRequest) -> web.Response:
            return web.json_response({"error": error, "message": error}, status=status)

        proxy = await asyncio.get_running_loop().create_server(web.Server(serve), HOST, PORT + 2)
        self.addCleanup(proxy.close)
        cases = (504, "Gateway Timeout", "unreachable"), (503, "unavailable", "unreachable"), (400, "full", "invalid")
        for case in cases:
            status, error, code = case
            with self.assertRaises(WeftError) as caught:
                async with Weft(f"{HOST}:{PORT + 2}", timeout=0.2) as weft, weft.publisher() as publisher:
                    await publisher.publish("t", "a")
            self.assertEqual((caught.exception.code, caught.exception.certain), (code, False))

    async def test_an_untrusted_node_leads_to_the_next(self) -> None:
        server = await asyncio.start_server(self.link.serve, "127.0.0.77", PORT + 1)
        self.addCleanup(server.close)
        for _ in range(12):
            async with Weft([f"127.0.0.77:{PORT + 1}", SERVER], tls=CA, token=TOKEN) as weft, weft.reader(self.topic):
                pass
        with self.assertRaisesRegex(WeftError, "untrusted"):
            async with Weft(f"127.0.0.77:{PORT + 1}", tls=CA, token=TOKEN) as weft, weft.reader(self.topic):
                pass

    async def test_a_cancelled_wait_lets_a_callback_finish(self) -> None:
        positions, events = await self.fill(1), list[str]()

        async def load(_: frozenset[int]) -> None:
            events.append("begun")
            await asyncio.sleep(0.3)
            events.append("loaded")

        member = await self.join(on_assigned=load)
        message = None
        while not message:
            with suppress(TimeoutError):
                message = await asyncio.wait_for(anext(member), 0.02)
        self.assertEqual((events, [message.position]), (["begun", "loaded"], positions))

    async def test_a_member_leaves_when_all_tasks_are_cancelled(self) -> None:
        await self.fill(1)
        others, has_committed = asyncio.all_tasks(), asyncio.Event()

        async def work() -> None:
            async with Weft(SERVER, tls=CA, token=TOKEN) as weft, weft.member(self.topic, self.topic) as member:
                member.commit(await anext(member))
                has_committed.set()
                await anext(member)

        worker = asyncio.create_task(work())
        await has_committed.wait()
        for task in asyncio.all_tasks() - others:
            task.cancel()
        await until(worker.done)
        self.assertTrue(worker.cancelled())

    async def test_a_read_to_the_end_asks_for_more_than_a_page_and_keeps_a_long_bookmark(self) -> None:
        bookmark, counts = "7." + "A" * 20_000, list[int]()

        async def serve(request: web.BaseRequest) -> web.Response:
            counts.append(int(request.query["count"]))
            return web.Response(text=json.dumps({"from": bookmark}) + "\n", headers={**HEAD, "Weft-Bookmark": bookmark})

        node = await asyncio.get_running_loop().create_server(web.Server(serve), HOST, PORT + 2)
        self.addCleanup(node.close)
        async with Weft(f"{HOST}:{PORT + 2}", timeout=1) as weft, weft.reader("t") as reader:
            self.assertEqual(reader.bookmark, bookmark)
        self.assertGreater(counts[0], 1 << 50)

    async def scripted(self, serve: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]) -> Weft:
        """A client of two nodes that are only a script."""
        node = await asyncio.get_running_loop().create_server(web.Server(serve), HOST, PORT + 2)
        self.addCleanup(node.close)
        return await self.enterAsyncContext(Weft([f"{HOST}:{PORT + 2}"] * 2, timeout=20))

    async def streaming(self, first: bytes, then: asyncio.Event, last: bytes | None) -> Weft:
        """Its nodes take every commit. Without `last` their streams end."""

        async def serve(request: web.BaseRequest) -> web.StreamResponse:
            if request.method == "POST":
                return web.json_response({})
            await (answer := web.StreamResponse(headers=HEAD)).prepare(request)
            await answer.write(first)
            await then.wait()
            then.clear()
            if last:
                await answer.write(last)
                await then.wait()
            return answer

        return await self.scripted(serve)

    async def test_a_reader_passes_a_node_that_names_no_history_or_is_silent(self) -> None:
        heads = [{"Weft-Bookmark": "0"}, HEAD, {}, HEAD]

        async def serve(_: web.BaseRequest) -> web.Response:
            if not (head := heads.pop(0)):
                await asyncio.Event().wait()
            return web.Response(body=text_of({"from": "0"}), headers=head)

        weft = await self.scripted(serve)
        for _ in range(2):
            async with weft.reader("t") as reader:
                self.assertEqual(reader.history, "a-0")

    async def test_a_member_that_is_out_of_touch_hands_nothing_out(self) -> None:
        first, later = text_of({**LINE, "position": 0}, {**LINE, "position": 1}), asyncio.Event()
        weft = await self.streaming(first, later, text_of({"notice": "lost", "slots": [0]}, {**LINE, "position": 2}))
        async with weft.member("g", session_timeout=0.5) as member:
            await anext(member)
            await asyncio.sleep(2.6)
            asyncio.get_running_loop().call_later(0.2, later.set)
            self.assertEqual((await anext(member)).position, 2)

    async def test_revoked_slots_with_work_in_hand_are_lost_with_the_stream(self) -> None:
        lost, end = set[int](), asyncio.Event()
        lines = text_of(
            {"notice": "assigned", "slots": [0, 1]}, {**LINE, "position": 0}, {"notice": "revoked", "slots": [0]}
        )
        weft = await self.streaming(lines, end, None)
        async with weft.member("g", on_revoked=lambda _: end.set(), on_lost=lost.update) as member:
            await anext(member)
            await anext(member)
        self.assertEqual(lost, {0, 1})

    async def test_after_a_refusal_the_oldest_batch_goes_alone(self) -> None:
        sequences = list[int]()

        async def serve(request: web.BaseRequest) -> web.Response:
            await request.read()
            if "sequence" not in request.query:
                return web.json_response({"session": "s", "count": 0})
            sequences.append(sequence := int(request.query["sequence"]))
            return web.json_response({"position": sequence}, status=200 if sequences.count(0) > 3 else 503)

        async with (await self.scripted(serve)).publisher("p") as publisher:
            for _ in range(8):
                await publisher.send("t", "x" * 200_000)
        self.assertEqual(sequences[:5].count(0), 4, sequences)

    async def test_an_evicted_member_that_drops_its_work_joins_again(self) -> None:
        positions = await self.fill(1)
        member = await self.join(name="bulk")
        await anext(member)
        await command("groups", "evict", f"組 /{self.topic}", "bulk")
        self.assertEqual([(await asyncio.wait_for(anext(member), 30)).position], positions)

    async def test_a_blocked_loop_is_no_timeout(self) -> None:
        async with Weft(SERVER, tls=CA, token=TOKEN, timeout=1) as weft, weft.publisher() as publisher:
            await publisher.send(self.topic, "a")
            for _ in range(3):
                await asyncio.sleep(0)
            time.sleep(1.5)  # noqa: ASYNC251

    async def test_deleted_messages_are_an_error_unless_accepted(self) -> None:
        positions, losses = await self.fill(10), list[Loss]()
        async with self.weft.member(f"組 /{self.topic}", self.topic) as member:
            member.commit(await anext(member))
        await command("admin", "trim", positions[5])
        with self.assertRaisesRegex(WeftError, "trimmed"):
            await self.read(start=positions[1])
        with self.assertRaisesRegex(WeftError, "trimmed"):
            async with self.weft.member(f"組 /{self.topic}", self.topic) as member:
                await anext(member)
        kept = await self.read(start=positions[1], on_loss=losses.append)
        self.assertEqual([message.position for message in kept], positions[5:])
        self.assertEqual((await anext(await self.join(on_loss=losses.append))).position, positions[5])
        self.assertEqual([(loss.start, loss.end) for loss in losses], [(positions[1], positions[5])] * 2)
        self.assertEqual([type(loss.certain) for loss in losses], [bool, bool])
