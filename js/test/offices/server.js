// A Node office behind the calls of a relay, so that lab/offices can strike both alike.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { Client } from "tallyglass";
import { Organiser } from "tallyglass/draw";
import { Office } from "tallyglass/office";

const [address, dir, chain, ...urls] = process.argv.slice(2);
const organiser = Organiser.load(readFileSync(`${dir}/organiser.key`));
const office = await Office.open(await Client.connect(chain, urls), organiser, `${dir}/batches`);
process.on("SIGTERM", () => office.close().then(() => process.exit()));

const calls = {
  "/ticket/submit": (plan) => office.submit(plan),
  "/ticket/prove": ({ code }) => office.prove(code),
  "/ticket/result": ({ code }) => office.result(code),
};
const [host, port] = address.split(":");
createServer(async (request, response) => {
  try {
    response.end(JSON.stringify(await calls[request.url](await json(request))));
  } catch (error) {
    response.writeHead(error.code === "unavailable" ? 503 : 500).end(error.message);
  }
}).listen(+port, host).keepAliveTimeout = 0;
