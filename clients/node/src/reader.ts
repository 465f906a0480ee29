import { asWeftError, WeftError } from "./errors.js";
import { type Lines, Retries, type Route, SILENCE_MS, target } from "./http.js";
import { decode, type Loss, type Message, type MessageLine } from "./messages.js";

// Only a stream that follows has heartbeats.
const SILENCE_WITHOUT_HEARTBEATS_MS = 60_000;

export interface ReaderOptions {
  /** By default, all that the user may read. */
  topics?: readonly string[];
  /** "start", which is the default, "end", a position or a bookmark. */
  start?: string | number;
  /** Waits for more messages at the end. */
  follow?: boolean;
  /** Only this key's messages. */
  key?: string | Uint8Array;
  /** The history that `start` belongs to. */
  history?: string;
  /** Accepts that messages were deleted unread. Without it, reading fails as `trimmed`. */
  onLoss?(loss: Loss): unknown;
}

type Line = MessageLine | { from?: string };

/** Messages in the log's order, each once, whatever nodes fail. Leaving its `for await` closes it. */
export class Reader implements AsyncIterable<Message> {
  /** The history that its positions belong to. Store it with a bookmark. */
  history: string | undefined;
  readonly #route: Route;
  readonly #options: ReaderOptions;
  readonly #messages = this.#read();
  #lines!: Lines<Line>;
  #from: string;
  #next: number | undefined;
  #isClosed = false;

  private constructor(route: Route, options: ReaderOptions) {
    this.#route = route;
    this.#options = options;
    this.#from = String(options.start ?? "start");
    this.history = options.history;
  }

  static async open(route: Route, options: ReaderOptions): Promise<Reader> {
    const reader = new Reader(route, options);
    await reader.#connect(new Retries(route, route.transport.timeoutMs));
    return reader;
  }

  /** The `start` of a reader that is to go on after the last message that this one has returned. */
  get bookmark(): string {
    return this.#next === undefined ? this.#from : this.#from.replace(/^\d+/, String(this.#next));
  }

  [Symbol.asyncIterator](): AsyncIterator<Message> {
    return this.#messages;
  }

  /** Also ends a `for await` that waits. */
  close(): void {
    this.#isClosed = true;
    this.#route.close();
  }

  async #connect(retries: Retries): Promise<void> {
    const { topics: topic, key, follow } = this.#options;
    // A read with no count is one page, whose end stays where it was though compaction replaces a message by a later one.
    const count = follow ? undefined : Number.MAX_SAFE_INTEGER;
    const parameters = { topic, key, count, follow, heartbeat: follow, bookmark: !follow, terse: true };
    for (;;) {
      const path = target("/v1/messages", { ...parameters, from: this.bookmark, history: this.history });
      try {
        this.#lines = await this.#route.open(path, follow ? SILENCE_MS : SILENCE_WITHOUT_HEARTBEATS_MS, retries);
        this.history = this.#lines.header("weft-history");
        return this.#goOnFrom(this.#lines.header("weft-bookmark") ?? this.bookmark);
      } catch (thrown) {
        await this.#recover(asWeftError(thrown), retries);
      }
    }
  }

  async *#read(): AsyncGenerator<Message> {
    const { follow } = this.#options;
    let retries: Retries | undefined;
    try {
      for (;;) {
        try {
          for await (const [lines] of this.#lines.lists) {
            for (const line of lines) {
              retries = undefined;
              if (this.#isClosed) return;
              if ("position" in line) {
                this.#next = line.position + 1;
                yield decode(line);
              } else if (line.from !== undefined) {
                this.#goOnFrom(line.from);
                if (!follow) return;
              }
            }
          }
          throw new WeftError("unreachable", "the stream was cut short");
        } catch (thrown) {
          retries ??= new Retries(this.#route, follow ? Number.POSITIVE_INFINITY : this.#route.transport.timeoutMs);
          await this.#recover(asWeftError(thrown), retries);
          await this.#connect(retries);
        }
      }
    } catch (thrown) {
      if (!this.#isClosed) throw thrown;
    } finally {
      this.close();
    }
  }

  async #recover(error: WeftError, retries: Retries): Promise<void> {
    const { from: kept, certain = true } = error.details;
    if (error.code !== "trimmed" || !this.#options.onLoss || !kept) return retries.after(error);
    const positionIn = (bookmark: string) => Number(/\d+/.exec(bookmark) ?? 0);
    await this.#options.onLoss({
      start: positionIn(this.bookmark),
      end: positionIn(kept),
      certain,
      message: error.message,
    });
    this.#goOnFrom(kept);
  }

  #goOnFrom(bookmark: string): void {
    this.#from = bookmark;
    this.#next = undefined;
  }
}
