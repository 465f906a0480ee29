import http from "node:http";
import https from "node:https";
import type { SecureContextOptions } from "node:tls";
import { Route, type Transport } from "./http.js";
import { Member, type MemberOptions } from "./member.js";
import { Publisher, type PublisherOptions } from "./publisher.js";
import { Reader, type ReaderOptions } from "./reader.js";

export interface WeftOptions {
  /** `HOST:PORT` or URLs, as a list or with commas. Name several, since it uses no others. */
  servers?: string | readonly string[];
  /** `ca` is the content of the cluster's `ca.pem`. `cert` and `key` give a client certificate. */
  tls?: SecureContextOptions;
  /** With this or `tls`, it uses TLS. */
  token?: string;
  /** How long a request is tried for. A minute by default. */
  timeoutMs?: number;
}

/** A client of one cluster. It connects when it is first used. */
export class Weft {
  readonly #transport: Transport;

  constructor({ servers = "127.0.0.1:7400", tls, token, timeoutMs = 60_000 }: WeftOptions = {}) {
    const names = (typeof servers === "string" ? servers.split(",") : servers).map((name) => name.trim());
    if (names.length === 0) throw new TypeError("name at least one server");
    const isSecure = tls !== undefined || token !== undefined || names.some((name) => name.startsWith("https://"));
    const scheme = isSecure ? "https:" : "http:";
    const nodes = names.map((name) => new URL(name.includes("://") ? name : `${scheme}//${name}`));
    const other = nodes.find((node) => node.protocol !== scheme);
    if (other) throw new TypeError(`${other.href} must begin with ${scheme}//`);
    const headers: Transport["headers"] = token ? { Authorization: `Bearer ${token.trim()}` } : {};
    for (const [name, value] of Object.entries(headers)) http.validateHeaderValue(name, value);
    const agent = isSecure ? new https.Agent({ ...tls, keepAlive: true }) : new http.Agent({ keepAlive: true });
    this.#transport = { nodes, agent, headers, timeoutMs, routes: new Set(), hasBeenAnswered: false, isClosed: false };
  }

  publisher(options: PublisherOptions = {}): Promise<Publisher> {
    return this.#open((route) => Publisher.open(route, options));
  }

  reader(options: ReaderOptions = {}): Promise<Reader> {
    return this.#open((route) => Reader.open(route, options));
  }

  /** Joins a group. */
  member(options: MemberOptions): Promise<Member> {
    return this.#open((route) => Member.open(route, options));
  }

  /** Closes all connections at once. Close publishers and members first, since they wait for what they have sent. */
  close(): void {
    this.#transport.isClosed = true;
    for (const route of this.#transport.routes) route.close();
    this.#transport.agent.destroy();
  }

  async #open<T>(open: (route: Route) => Promise<T>): Promise<T> {
    const route = new Route(this.#transport);
    try {
      return await open(route);
    } catch (thrown) {
      route.close();
      throw thrown;
    }
  }
}
