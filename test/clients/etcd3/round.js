// One round of the npm package etcd3 against two nodes: node round.js HOST:PORT HOST:PORT
import assert from "node:assert/strict";
import { once } from "node:events";
import { Etcd3 } from "etcd3";

const [here, there] = process.argv.slice(2).map((hosts) => new Etcd3({ hosts }));

const { header } = await here.put("berth/npm").value("open").exec();
assert.ok(Number.isSafeInteger(Number(header.revision)));
assert.equal(await there.get("berth/npm").string(), "open");

const book = (client) =>
  client
    .if("berth/npm", "Mod", "==", header.revision)
    .then(client.put("berth/npm").value("full"), client.put("ship/npm/tea").value(1))
    .else(client.get("berth/npm"))
    .commit();
const bookings = await Promise.all([book(here), book(there)]);
assert.equal(bookings.filter((booking) => booking.succeeded).length, 1);
assert.equal(await there.get("berth/npm").revision(header.revision).string(), "open");

const add = (client) =>
  client.stm({ retries: 50 }).transact(async (tx) => {
    const count = (await tx.get("ship/npm/tea").number()) + 1;
    await tx.put("ship/npm/tea").value(count);
    await tx.put("berth/npm").value(count);
  });
await Promise.all([add(here), add(there), add(here)]);
assert.equal(await there.get("berth/npm").number(), 4);

const shipments = there.namespace("ship/npm/");
const watcher = await here.watch().prefix("ship/npm/").withPreviousKV().create();
const [put, deleted] = ["put", "delete"].map((event) => once(watcher, event));
await shipments.put("silk").value("2");
assert.deepEqual(await shipments.getAll().strings(), { silk: "2", tea: "4" });
assert.equal((await here.delete().prefix("ship/npm/")).deleted, "2");
assert.equal(await shipments.getAll().count(), 0);
assert.equal((await put)[0].key.toString(), "ship/npm/silk");
assert.equal((await deleted)[1].value.toString(), "2");
await watcher.cancel();

here.close();
there.close();
