import { Weft } from "weft-client";

const weft = new Weft({ servers: process.env.WEFT_SERVER ?? "127.0.0.1:7400" });

const publisher = await weft.publisher({ name: "shop-1" });
await publisher.send({ topic: "orders", key: "o-1", value: "placed" });
const last = await publisher.publish({ topic: "orders", key: "o-1", value: "paid" });
await publisher.close();

const member = await weft.member({ group: "billing", topics: ["orders"], shared: true });
for await (const message of member) {
  console.log(`${message.position} ${message.key} ${message.value}`);
  member.commit(message);
  if (message.position === last) break;
}
weft.close();
