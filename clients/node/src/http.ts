/** Requests, their repeats, and the choice of a node. */

import { once, setMaxListeners } from "node:events";
import http, { type IncomingMessage } from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { TLSSocket } from "node:tls";
import { debuglog } from "node:util";
import { asWeftError, type ErrorLine, errorOf, isPassing, WeftError } from "./errors.js";

const log = debuglog("weft");

// An attempt's time doubles whenever it runs out, since the link may be thin or a quota spent.
const FIRST_ATTEMPT_MS = 5000;
const FIRST_PAUSE_MS = 20;
const LONGEST_PAUSE_MS = 1000;
const SILENCE_STEP_MS = 1000;
const STEPS = 10;
/** Without a byte for so long, a node counts as gone. */
export const SILENCE_MS = 10_000;
const NEWLINE = 10;
// A bookmark comes in a header, and grows with the number of topics.
const HEADER_BYTES = 1 << 20;

type Parameter = string | number | boolean | Uint8Array | readonly string[] | null | undefined;
export type Parameters = Record<string, Parameter>;

/** Leaves out parameters that are missing or false. A list gives its parameter many times. */
export function target(path: string, parameters: Parameters): string {
  const encode = (it: unknown) =>
    it instanceof Uint8Array ? Buffer.from(it).toString("hex").replace(/../g, "%$&") : encodeURIComponent(String(it));
  const given = Object.entries(parameters).filter(([, it]) => it !== undefined && it !== null && it !== false);
  return `${path}?${given.flatMap(([name, it]) => [it].flat().map((each) => `${name}=${encode(each)}`)).join("&")}`;
}

/** What the publishers and readers of one client share. */
export interface Transport {
  nodes: URL[];
  agent: http.Agent;
  headers: Record<string, string>;
  timeoutMs: number;
  /** Those that are open. */
  routes: Set<Route>;
  hasBeenAnswered: boolean;
  isClosed: boolean;
}

/** Stays with one node until that fails. */
export class Route {
  readonly #closer = new AbortController();
  readonly signal: AbortSignal = this.#closer.signal;

  constructor(
    readonly transport: Transport,
    public index = Math.floor(Math.random() * transport.nodes.length),
  ) {
    setMaxListeners(0, this.signal);
    transport.routes.add(this);
    if (transport.isClosed) this.close();
  }

  leave(index: number): void {
    if (index === this.index) this.index = (index + 1) % this.transport.nodes.length;
  }

  /** Ends its requests and its streams. */
  close(): void {
    this.transport.routes.delete(this);
    this.#closer.abort();
  }

  /** Repeats a request until it is answered, each time after `turn`. */
  async post<T>(
    path: string,
    body?: Buffer | string,
    headers = {},
    turn?: () => Promise<void>,
  ): Promise<{ answer: T; history?: string }> {
    const retries = new Retries(this, this.transport.timeoutMs);
    let limitMs = FIRST_ATTEMPT_MS;
    let certain = true;
    for (;;) {
      const beganMs = performance.now();
      try {
        return await this.#request(
          "POST",
          path,
          body,
          headers,
          Math.min(limitMs, this.transport.timeoutMs),
          retries,
          async (it) => ({
            answer: JSON.parse(await text(it)),
            history: it.headers["weft-history"] as string | undefined,
          }),
        );
      } catch (thrown) {
        const error = asWeftError(thrown);
        certain = error.certain &&= certain;
        if (performance.now() - beganMs >= 0.9 * limitMs) limitMs *= 2;
        await retries.after(error, error.code === "internal");
      }
      const pausedMs = performance.now();
      await turn?.();
      retries.excuse(performance.now() - pausedMs);
    }
  }

  /** A node gets all of a long silence to begin its answer only if no other is left to try. */
  async open<T>(path: string, silenceMs: number, retries: Retries): Promise<Lines<T>> {
    const index = this.index;
    const limitMs = retries.isLastNode() ? silenceMs : Math.min(silenceMs, SILENCE_MS);
    const lines = await this.#request<Lines<T>>("GET", path, undefined, {}, limitMs, retries, async (answer) => ({
      index,
      header: (name) => answer.headers[name] as string | undefined,
      lists: this.#lists<T>(answer, index, silenceMs),
      close: () => answer.destroy(),
    }));
    if (lines.header("weft-history")) return lines;
    // A node of release 0.6 names none if it was asked before it had joined its cluster.
    lines.close();
    throw new WeftError("unavailable", `${this.transport.nodes[index]} named no history in Weft-History`);
  }

  async *#lists<T>(answer: IncomingMessage, index: number, silenceMs: number): AsyncGenerator<[T[], number]> {
    // It counts in steps, so that a program that has blocked its own loop does not take that for silence.
    let silentMs = 0;
    let isWaiting = true;
    const watch = setInterval(() => {
      silentMs = isWaiting ? silentMs + SILENCE_STEP_MS : 0;
      if (silentMs >= silenceMs) answer.destroy(new Error("no answer"));
    }, SILENCE_STEP_MS).unref();
    let pieces: Buffer[] = [];
    try {
      for await (const data of answer as AsyncIterable<Buffer>) {
        silentMs = 0;
        const end = data.lastIndexOf(NEWLINE);
        if (end >= 0) {
          const whole = Buffer.concat([...pieces, data.subarray(0, end)]);
          pieces = [];
          const lines = whole
            .toString()
            .split("\n")
            .map((line) => JSON.parse(line));
          const error = "error" in lines.at(-1) && errorOf(lines.pop());
          isWaiting = false;
          yield [lines, whole.length];
          isWaiting = true;
          if (error) throw error;
        }
        pieces.push(data.subarray(end + 1));
      }
    } catch (cause) {
      throw this.#failure(cause, index);
    } finally {
      clearInterval(watch);
    }
  }

  async #request<T>(
    method: string,
    path: string,
    body: Buffer | string | undefined,
    headers: object,
    limitMs: number,
    retries: Retries,
    use: (answer: IncomingMessage) => Promise<T>,
  ): Promise<T> {
    const { index, transport } = this;
    const node = transport.nodes[index] as URL;
    const request = (node.protocol === "https:" ? https : http).request(node, {
      method,
      path: node.pathname.replace(/\/$/, "") + path,
      headers: { ...transport.headers, ...headers },
      agent: transport.agent,
      maxHeaderSize: HEADER_BYTES,
      signal: this.signal,
    });
    // An error after the answer has begun also ends that, which reports it.
    request.on("error", () => {});
    const endAttempt = retries.attempt(limitMs, () => request.destroy(new Error("no answer")));
    try {
      const [answer] = (await once(request.end(body), "response")) as [IncomingMessage];
      transport.hasBeenAnswered = true;
      if (answer.statusCode !== 200) throw refusal(node, answer, await text(answer));
      return await use(answer);
    } catch (cause) {
      // A socket also has that field if it was told to go on without trust.
      const distrust: unknown = (request.socket as TLSSocket | null)?.authorizationError;
      const { code, message } = cause as NodeJS.ErrnoException;
      if (distrust && distrust === (code ?? message)) {
        throw new WeftError("untrusted", `${node.origin}: ${message}: give the cluster's ca.pem`);
      }
      throw this.#failure(cause, index);
    } finally {
      endAttempt();
    }
  }

  #failure(cause: unknown, index: number): WeftError {
    if (cause instanceof WeftError) return cause;
    if (this.signal.aborted) return new WeftError("closed", "it was closed", false);
    const { message, code } = cause as NodeJS.ErrnoException;
    const isUnsent = code === "ECONNREFUSED" || code === "ENOTFOUND";
    return new WeftError("unreachable", `${this.transport.nodes[index]?.origin}: ${message || code}`, isUnsent);
  }
}

function refusal(node: URL, { statusCode: status = 0, headers }: IncomingMessage, body: string): WeftError {
  // A proxy's answer may look like Weft's, and says nothing of what was stored.
  const isOwn = "weft-error" in headers || "weft-history" in headers;
  if (isOwn && headers["content-type"]?.startsWith("application/json")) return errorOf(JSON.parse(body) as ErrorLine);
  const isGone = status >= 500 || status === 408 || status === 429;
  const reason = `${node.origin} answered ${status}: ${JSON.stringify(body.slice(0, 200).trim())}`;
  return new WeftError(isGone ? "unreachable" : "invalid", reason, isOwn && !isGone);
}

/** A stream's lines as they come, in lists, each with its size in bytes. */
export interface Lines<T> {
  index: number;
  header(name: string): string | undefined;
  lists: AsyncGenerator<[T[], number]>;
  close(): void;
}

/** The pauses between attempts, each at the next node. */
export class Retries {
  readonly #route: Route;
  readonly #tried = new Set<number>();
  #untrusted: WeftError | undefined;
  #deadlineMs: number;
  #index: number;
  #pauseMs = FIRST_PAUSE_MS;

  constructor(route: Route, patienceMs: number) {
    this.#route = route;
    this.#index = route.index;
    this.#deadlineMs = performance.now() + patienceMs;
  }

  isLastNode(): boolean {
    return new Set([...this.#tried, this.#index]).size === this.#route.transport.nodes.length;
  }

  excuse(timeMs: number): void {
    this.#deadlineMs += Math.max(0, timeMs);
  }

  /** Starts a timeout that counts in steps, so that a blocked loop counts against no node. Returns what ends it. */
  attempt(limitMs: number, onTimeout: () => void): () => void {
    const stepMs = limitMs / STEPS;
    let dueMs = performance.now() + stepMs;
    let left = STEPS;
    const timer = setInterval(() => {
      this.excuse(performance.now() - dueMs);
      dueMs = performance.now() + stepMs;
      if (--left === 0) onTimeout();
    }, stepMs);
    return () => {
      clearInterval(timer);
      this.excuse(performance.now() - dueMs);
    };
  }

  /** Throws the error if no attempt is to follow. */
  async after(error: WeftError, mayPass = false): Promise<void> {
    if (!(mayPass || isPassing(error)) || performance.now() >= this.#deadlineMs) throw error;
    this.#tried.add(this.#index);
    if (error.code === "untrusted") this.#untrusted = error;
    const { hasBeenAnswered, nodes } = this.#route.transport;
    // One node's certificate may have ended. If no node has ever been trusted, the CA is the wrong one.
    if (this.#untrusted && !hasBeenAnswered && this.#tried.size === nodes.length) {
      this.#untrusted.certain = error.certain;
      throw this.#untrusted;
    }
    log("trying again after %s: %s", error.code, error.message);
    this.#route.leave(this.#index);
    await sleep((this.#pauseMs * (1 + Math.random())) / 2);
    this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    this.#index = this.#route.index;
  }
}
