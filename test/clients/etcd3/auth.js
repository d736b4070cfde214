// The npm package etcd3 against two nodes of an open store: node auth.js HOST:PORT HOST:PORT
import assert from "node:assert/strict";
import { Etcd3, EtcdAuthenticationFailedError, EtcdPermissionDeniedError } from "etcd3";

const [here, there] = process.argv.slice(2);
const anyone = new Etcd3({ hosts: here });
await (await anyone.user("root").create("secret")).addRole("root");
const role = await anyone.role("tracking").create();
await role.grant({ permission: "Readwrite", range: anyone.range({ prefix: "ship/" }) });
await (await anyone.user("ann").create("hers")).addRole(role);
await anyone.auth.authEnable();

const root = new Etcd3({ hosts: here, auth: { username: "root", password: "secret" } });
const ann = new Etcd3({ hosts: there, auth: { username: "ann", password: "hers" } });
await ann.put("ship/1").value("tea");
await assert.rejects(ann.delete().prefix("acct/").exec(), EtcdPermissionDeniedError);
await assert.rejects(anyone.get("ship/1").string(), /user name is empty/);

await root.user("ann").setPassword("hers"); // which ends her token, so the client logs in again
assert.equal(await ann.get("ship/1").string(), "tea");
await root.user("ann").setPassword("another");
await assert.rejects(ann.get("ship/1").string(), EtcdAuthenticationFailedError);

[anyone, root, ann].forEach((client) => client.close());
