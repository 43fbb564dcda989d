// Mirrors for the fault script, and what can stand in front of them.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { request } from "node:http";
import { createServer as createHTTPS } from "node:https";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer as createTLS } from "node:tls";

async function listen(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

async function freeAddress() {
  const server = createServer();
  const port = await listen(server);
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

export function makeCertificate(net) {
  const [cert, key] = ["cert.pem", "key.pem"].map((name) => join(net.dir, name));
  const request = "req -x509 -nodes -newkey rsa:2048 -subj /CN=mirror -addext subjectAltName=IP:127.0.0.1";
  execFileSync("openssl", [...request.split(" "), "-out", cert, "-keyout", key], { stdio: "ignore" });
  Object.assign(net, { cert, key, tls: { cert: readFileSync(cert), key: readFileSync(key) } });
}

/** A real mirror. It serves TLS itself, or else stands behind the nginx of deploy/. */
export async function startMirror(net, name, behindNginx) {
  const address = await freeAddress();
  const flags = [`--chain=${net.chain}`, `--dir=${join(net.dir, name)}`, `--http=${address}`];
  flags.push(...net.nodes.slice(-3).map(({ url }) => `--upstream=${url}`));
  if (!behindNginx) flags.push(`--tls-cert=${net.cert}`, `--tls-key=${net.key}`);
  else flags.push("--proxy=127.0.0.1");
  const start = () => spawn(net.binary, ["mirror", ...flags], { stdio: "ignore" });
  const nginx = behindNginx && (await startNginx(net, name, address));
  let child = start();
  return {
    url: `https://${nginx ? nginx.address : address}`,
    signal: (signal) => child.kill(signal),
    async restart() {
      child.kill("SIGTERM");
      await once(child, "exit");
      child = start();
    },
    stop: () => (child.kill("SIGKILL"), nginx && nginx.child.kill()),
  };
}

async function startNginx(net, name, upstream) {
  const [address, dir] = [await freeAddress(), join(net.dir, `${name}-nginx`)];
  mkdirSync(dir, { recursive: true });
  chmodSync(net.dir, 0o755); // as root, nginx runs its workers as nobody
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (kind) => `${kind}_temp_path ${dir}/${kind};`,
  );
  const secure = `ssl_certificate ${net.cert}; ssl_certificate_key ${net.key};`;
  const config = readFileSync(new URL("../../../deploy/nginx.conf", import.meta.url), "utf8")
    .replace("user www-data;", "daemon off;")
    .replace(/worker_processes auto;[^}]*}/, "events { worker_connections 4096; }")
    .replace("/run/nginx.pid", join(dir, "pid"))
    .replace("/var/log/nginx/error.log", join(dir, "log"))
    .replace("/var/cache/nginx-tallyglass", join(dir, "cache"))
    .replace("access_log /var/log/nginx/access.log;", `access_log off; ${folders.join(" ")} ${secure}`)
    .replaceAll("127.0.0.1:8080", upstream)
    .replace("listen 80", `listen ${address}`)
    .replaceAll(":8079 proxy_protocol", ":8079 ssl proxy_protocol")
    .replaceAll(":8079", `:${address.split(":")[1]}`);
  writeFileSync(join(dir, "nginx.conf"), config);
  return {
    address,
    child: spawn("nginx", ["-e", join(dir, "log"), "-c", join(dir, "nginx.conf")], { stdio: "ignore" }),
  };
}

/** A hostile mirror. It passes on an honest one's answers, and each piece that holds a round goes through `tamper`. */
export async function startHostile(net) {
  const hostile = { tamper: (text) => text };
  async function* tampered(pieces) {
    for await (const text of pieces) yield /"randomness"|^id: /m.test(text) ? await hostile.tamper(text) : text;
  }
  const server = createHTTPS({ ...net.tls, keepAliveTimeout: 60_000 }, ({ url }, response) => {
    const asking = request(net.mirrors[0].url + url, (answer) => {
      response.writeHead(answer.statusCode, answer.headers);
      pipeline(tampered(answer.setEncoding("utf8")), response).catch(() => answer.destroy());
    });
    asking.on("error", () => response.destroy()).end();
  });
  const url = `https://127.0.0.1:${await listen(server)}`;
  return Object.assign(hostile, { url, stop: () => server.close().closeAllConnections() });
}

/** TLS listeners in front of one mirror, which count handshakes and put each one off by a delay. */
export async function startCounters(net, count, delay) {
  const counters = { urls: [], handshakes: [] };
  const tls = createTLS(net.tls, (socket) => {
    const mirror = connect(new URL(net.mirrors[0].url).port, "127.0.0.1").setNoDelay();
    pipeline(socket, mirror, socket).catch(() => {});
  });
  while (counters.urls.length < count) {
    const server = createServer({ pauseOnConnect: true, noDelay: true }, async (socket) => {
      counters.handshakes.push(Date.now());
      await sleep(delay);
      tls.emit("connection", socket);
    });
    counters.urls.push(`https://127.0.0.1:${await listen(server.unref())}`);
  }
  return counters;
}
