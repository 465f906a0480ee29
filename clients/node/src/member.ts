import { Commits } from "./commits.js";
import { asWeftError, WeftError } from "./errors.js";
import { type Lines, Retries, Route, SILENCE_MS, target } from "./http.js";
import { decode, type Loss, type Message, type MessageLine } from "./messages.js";
import { Change, Turns } from "./waiting.js";

const READ_AHEAD_BYTES = 16 << 20;
// A stream is silent for up to two seconds, so no shorter lease would last.
const SHORTEST_LEASE_MS = 2500;
const DEFAULT_SESSION_MS = 5000;

export interface MemberOptions {
  group: string;
  /** By default, all that the user may read. */
  topics?: readonly string[];
  /** Whether the members share the keys. Otherwise one reads, and the others stand by. */
  shared?: boolean;
  /** Where a new group begins: "start", which is the default, "end" or a position. */
  start?: string | number;
  /** What `weft groups describe` calls it. */
  name?: string;
  /** It gets no more messages than this beyond its last commit, 2,000 by default, and within that about a second's work. */
  maxUncommitted?: number;
  /** Sets each message's `earlierDeliveries`. */
  countDeliveries?: boolean;
  sessionTimeoutMs?: number;
  pollTimeoutMs?: number;
  /** Messages of these slots follow. */
  onAssigned?(slots: number[]): unknown;
  /** These slots move once all that was returned is committed. */
  onRevoked?(slots: number[]): unknown;
  /** These slots have gone to another member, which repeats what was uncommitted. */
  onLost?(slots: number[]): unknown;
  /** Accepts that messages were deleted unread. Without it, reading fails as `trimmed`. */
  onLoss?(loss: Loss): unknown;
}

type Notice = { notice?: string; slots?: number[]; from: number; to: number; certain: boolean; message: string };
type Line = (MessageLine | Notice) & { receipt: string };
type Entry = { line: Line; size: number };

/** One stay in the group. It reads ahead, so that messages of keys that have been lost are never handed out. */
class Stream {
  readonly commits: Commits;
  readonly news = new Change();
  error: WeftError | undefined;
  readonly #lines: Lines<Line>;
  readonly #leaseMs: number;
  readonly #room = new Change();
  #heardMs = performance.now();
  // A queue: lines are pushed onto the one, and popped off the other.
  #arrived: Entry[] = [];
  #due: Entry[] = [];
  #size = 0;

  constructor(lines: Lines<Line>, route: Route, group: string, leaseMs: number) {
    this.#lines = lines;
    this.#leaseMs = leaseMs;
    this.commits = new Commits(new Route(route.transport, lines.index), group, (error) => this.end(error));
    this.#read().catch((thrown) => this.end(asWeftError(thrown)));
  }

  /** After a silence as long as its session, others may have its keys. A full queue hears nothing. */
  isInTouch(): boolean {
    return performance.now() - this.#heardMs < this.#leaseMs || this.#size > READ_AHEAD_BYTES;
  }

  take(): Line | undefined {
    if (this.#due.length === 0) [this.#due, this.#arrived] = [this.#arrived.reverse(), []];
    const entry = this.#due.pop();
    this.#size -= entry?.size ?? 0;
    this.#room.notify();
    return entry?.line;
  }

  end(error: WeftError): void {
    this.error ??= error;
    this.#keep(() => false);
    this.commits.end();
    this.#lines.close();
    this.news.notify();
  }

  async #read(): Promise<void> {
    for await (const [lines, size] of this.#lines.lists) {
      if (this.error) return;
      this.#heardMs = performance.now();
      for (const line of lines) this.#add(line, Math.floor(size / lines.length));
      this.news.notify();
      while (this.#size > READ_AHEAD_BYTES) await this.#room.wait();
    }
    throw new WeftError("unreachable", "the stream was cut short");
  }

  #add(line: Line, size: number): void {
    if ("notice" in line && line.notice === "lost") {
      const lost = new Set<number | undefined>(line.slots);
      this.#keep((entry) => !("slot" in entry.line && lost.has(entry.line.slot)));
    }
    this.#arrived.push({ line, size });
    this.#size += size;
  }

  #keep(isWanted: (entry: Entry) => boolean): void {
    this.#due = this.#due.filter(isWanted);
    this.#arrived = this.#arrived.filter(isWanted);
    this.#size = [...this.#due, ...this.#arrived].reduce((sum, entry) => sum + entry.size, 0);
    this.#room.notify();
  }
}

const RECEIPT = Symbol("receipt");
type Delivered = Message & { [RECEIPT]?: { commits: Commits; number: number; receipt: string } };

/**
 * A member of a group. Only `commit` commits a message. Leaving its `for await` closes it.
 * It joins again by itself when its node fails. Its callbacks are called between two messages, and awaited.
 */
export class Member implements AsyncIterable<Message> {
  readonly #route: Route;
  readonly #options: MemberOptions;
  readonly #slots = new Set<number>();
  readonly #turns = new Turns();
  readonly #messages = this.#read();
  #stream!: Stream;
  #history: string | undefined;
  #committed: Commits | undefined;
  /** Those that were revoked while messages were in hand. They have moved only once those are committed. */
  #revoked: number[] = [];
  #isClosed = false;

  private constructor(route: Route, options: MemberOptions) {
    this.#route = route;
    this.#options = options;
  }

  static async open(route: Route, options: MemberOptions): Promise<Member> {
    const member = new Member(route, options);
    await member.#join(new Retries(route, route.transport.timeoutMs));
    return member;
  }

  /** The slots whose messages it gets. */
  get slots(): ReadonlySet<number> {
    return this.#slots;
  }

  /** Says that this message and all before it are dealt with. That is stored in the background. */
  commit(message: Message): void {
    const delivery = (message as Delivered)[RECEIPT];
    if (!delivery) throw new TypeError("that message did not come from a group");
    this.#committed = delivery.commits;
    delivery.commits.commit(delivery.number, delivery.receipt);
  }

  /** Resolves when the last `commit` is stored, and rejects if its messages may come again. */
  async flush(): Promise<void> {
    await this.#committed?.flush();
  }

  /** Waits for its commits, and leaves. Its keys move at once. It also ends a `for await` that waits. */
  async close(): Promise<void> {
    this.#isClosed = true;
    await this.flush().catch(asWeftError);
    this.#route.close();
    this.#stream.end(new WeftError("closed", "the member was closed"));
  }

  [Symbol.asyncIterator](): AsyncIterator<Message> {
    return this.#messages;
  }

  async *#read(): AsyncGenerator<Message> {
    let retries: Retries | undefined;
    try {
      for (;;) {
        if (this.#turns.isOver()) await this.#turns.giveWay();
        if (this.#isClosed) return;
        const { commits, error, news } = this.#stream;
        const isInTouch = this.#stream.isInTouch();
        const line = isInTouch ? this.#stream.take() : undefined;
        if (line) retries = undefined;
        if (line && "position" in line) {
          const delivery = { commits, number: commits.onMessage(line.receipt), receipt: line.receipt };
          yield Object.defineProperty(decode(line), RECEIPT, { value: delivery });
        } else if (line) {
          if (line.notice === "lost") commits.onLost();
          await this.#onNotice(line);
          commits.onNotice(line.receipt);
        } else if (error) {
          await this.#lose([...new Set([...this.#slots, ...this.#unmoved()])]);
          retries ??= new Retries(this.#route, Number.POSITIVE_INFINITY);
          await retries.after(error);
          await this.#join(retries);
        } else {
          if (isInTouch) commits.onStarved();
          await news.wait();
        }
      }
    } catch (thrown) {
      if (!this.#isClosed) throw thrown;
    } finally {
      await this.close();
    }
  }

  async #join(retries: Retries): Promise<void> {
    const options = this.#options;
    const path = target("/v1/messages", {
      group: options.group,
      topic: options.topics,
      shared: options.shared,
      from: options.start,
      name: options.name ?? `pid-${process.pid}`,
      max_uncommitted: options.maxUncommitted ?? 2000,
      count_deliveries: options.countDeliveries,
      session_timeout_ms: options.sessionTimeoutMs,
      poll_timeout_ms: options.pollTimeoutMs,
      accept_loss: options.onLoss !== undefined,
      history: this.#history,
      follow: true,
      paced: true,
      terse: true,
    });
    for (;;) {
      try {
        const lines = await this.#route.open<Line>(path, SILENCE_MS, retries);
        this.#history = lines.header("weft-history");
        const leaseMs = Math.max(SHORTEST_LEASE_MS, options.sessionTimeoutMs ?? DEFAULT_SESSION_MS);
        this.#stream = new Stream(lines, this.#route, options.group, leaseMs);
        return;
      } catch (thrown) {
        await retries.after(asWeftError(thrown));
      }
    }
  }

  async #onNotice({ notice, slots = [], from, to, certain, message }: Notice): Promise<void> {
    if (notice === "assigned") {
      for (const slot of slots) this.#slots.add(slot);
      await this.#options.onAssigned?.(slots);
    } else if (notice === "revoked") {
      for (const slot of slots) this.#slots.delete(slot);
      this.#revoked = [...this.#unmoved(), ...slots];
      this.#stream.commits.onRevoked();
      await this.#options.onRevoked?.(slots);
    } else if (notice === "lost") {
      await this.#lose(slots);
      if (this.#slots.size + this.#unmoved().length === 0) this.#stream.commits.onAllLost();
    } else if (notice === "trimmed") {
      if (!this.#options.onLoss) throw new WeftError("trimmed", message);
      await this.#options.onLoss({ start: from, end: to, certain, message });
    }
  }

  #unmoved(): number[] {
    return this.#stream.commits.owesRevoked() ? this.#revoked : [];
  }

  async #lose(slots: number[]): Promise<void> {
    this.#revoked = this.#revoked.filter((slot) => !slots.includes(slot));
    for (const slot of slots) this.#slots.delete(slot);
    if (slots.length > 0) await this.#options.onLost?.(slots);
  }
}
