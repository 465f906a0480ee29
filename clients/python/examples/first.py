import asyncio
import os

from weft import Weft


async def main() -> None:
    async with Weft(os.environ.get("WEFT_SERVER", "127.0.0.1:7400")) as weft:
        async with weft.publisher("shop-1") as publisher:
            await publisher.send("orders", "placed", key="o-1")
            last = await publisher.publish("orders", "paid", key="o-1")

        async with weft.member("billing", "orders", shared=True) as member:
            async for message in member:
                print(message.position, (message.key or b"").decode(), (message.value or b"").decode())
                member.commit(message)
                if message.position == last:
                    break


asyncio.run(main())
