import { randomUUID } from "node:crypto";
import { asWeftError, WeftError } from "./errors.js";
import { type Route, target } from "./http.js";
import { encode, type NewMessage } from "./messages.js";
import { Change, Turns } from "./waiting.js";

// The cluster's limit on a name's batches, from its oldest unanswered one on.
const WINDOW = 16;
const FIRST_WINDOW = 2;
// A later answer shows that batches queue somewhere, and soon they would time out.
const LATE_MS = 2000;
// Beyond so many, only full batches are sent, so that a busy publisher's batches grow.
const EAGER_BATCHES = 4;
const BATCH_CHARS = 256 << 10;
const BATCH_TOPICS = 1024;

export interface PublisherOptions {
  /** With a name it has 16 batches in flight, and fences the name's earlier publisher. Without, it has one. */
  name?: string;
  /** Opens the name although a recovery has made its count unsure. */
  acceptRepeats?: boolean;
  /** `send` waits while about this much is not stored yet. 8 MiB by default. */
  bufferBytes?: number;
}

/** The outcome of one message, once it is known. */
export interface Ack {
  /** Waits until the message is stored, or rejects with a `WeftError`. */
  position(): Promise<number>;
}

class Batch {
  lines: string[] = [];
  readonly topics = new Set<string>();
  size = 0;
  answer: number | WeftError | undefined;
  settle!: (outcome: number | WeftError) => void;
  readonly outcome = new Promise<number | WeftError>((resolve) => {
    this.settle = resolve;
  });

  constructor(readonly sequence: number) {}
}

class BatchAck implements Ack {
  constructor(
    private readonly outcome: Promise<number | WeftError>,
    private readonly index: number,
  ) {}

  async position(): Promise<number> {
    const outcome = await this.outcome;
    if (outcome instanceof WeftError) throw outcome;
    return outcome + this.index;
  }
}

/** Stores messages once each, in the order of the calls. A batch that fails stops it, so none is stored after a gap. */
export class Publisher {
  readonly #route: Route;
  readonly #session: string | undefined;
  readonly #bufferBytes: number;
  readonly #key = randomUUID();
  readonly #unsent: Batch[] = [];
  readonly #sent: Batch[] = [];
  readonly #room = new Change();
  readonly #turns = new Turns();
  #history: string | undefined;
  #sequence: number;
  #batchesSent = 0;
  #window = FIRST_WINDOW;
  #size = 0;
  #failure: WeftError | undefined;
  #isClosed = false;

  /** @param count how many of the name's messages were in the log when it was opened */
  private constructor(
    route: Route,
    options: PublisherOptions,
    readonly count = 0,
    session?: string,
    history?: string,
  ) {
    this.#route = route;
    this.#session = session;
    this.#history = history;
    this.#sequence = count;
    this.#bufferBytes = options.bufferBytes ?? 8 << 20;
  }

  static async open(route: Route, options: PublisherOptions): Promise<Publisher> {
    if (options.name === undefined) return new Publisher(route, options);
    const path = target(`/v1/publishers/${encodeURIComponent(options.name)}`, {
      accept_repeats: options.acceptRepeats,
    });
    const headers = { "Idempotency-Key": randomUUID() };
    const { answer, history } = await route.post<{ session: string; count: number }>(path, undefined, headers);
    return new Publisher(route, options, answer.count, answer.session, history);
  }

  /** Queues a message at once, and resolves when the buffer has room for more. */
  async send(message: NewMessage): Promise<Ack> {
    if (this.#failure) throw this.#failure;
    if (this.#isClosed) throw new WeftError("closed", "the publisher was closed");
    const line = encode(message);
    let batch = this.#unsent.at(-1);
    if (!batch || batch.size + line.length > BATCH_CHARS || batch.topics.size === BATCH_TOPICS) {
      batch = new Batch(this.#sequence);
      this.#unsent.push(batch);
      setImmediate(() => this.#sendBatches());
    }
    const ack = new BatchAck(batch.outcome, batch.lines.push(line) - 1);
    batch.topics.add(message.topic);
    batch.size += line.length;
    this.#size += line.length;
    this.#sequence++;
    while (this.#size > this.#bufferBytes) await this.#room.wait();
    if (this.#turns.isOver()) await this.#turns.giveWay();
    return ack;
  }

  /** Sends a message, and resolves with its position once it is stored. */
  async publish(message: NewMessage): Promise<number> {
    return (await this.send(message)).position();
  }

  /** Resolves when all that was sent before is stored. */
  async flush(): Promise<void> {
    await (this.#unsent.at(-1) ?? this.#sent.at(-1))?.outcome;
    if (this.#failure) throw this.#failure;
  }

  /** Flushes, and takes no more messages. */
  async close(): Promise<void> {
    this.#isClosed = true;
    await this.flush();
    this.#route.close();
  }

  #sendBatches(): void {
    while (this.#unsent.length > 0) {
      const most = !this.#session ? 1 : this.#unsent.length > 1 ? WINDOW : EAGER_BATCHES;
      if (this.#sent.length >= Math.min(most, this.#window)) return;
      const batch = this.#unsent.shift() as Batch;
      this.#sent.push(batch);
      void this.#store(batch, ++this.#batchesSent).then((answer) => {
        batch.answer = answer;
        this.#settleAnswered();
      });
    }
  }

  async #store(batch: Batch, number: number): Promise<number | WeftError> {
    const body = Buffer.from(batch.lines.join(""));
    batch.lines = [];
    const place = this.#session ? { session: this.#session, sequence: batch.sequence } : {};
    const path = target("/v1/messages", { ...place, history: this.#history });
    const headers = this.#session ? {} : { "Idempotency-Key": this.#key, "Idempotency-Sequence": number };
    try {
      const beganMs = performance.now();
      const turn = () => this.#awaitTurn(batch);
      const { answer, history } = await this.#route.post<{ position: number }>(path, body, headers, turn);
      const isLate = performance.now() - beganMs > LATE_MS;
      this.#window = isLate ? Math.max(1, this.#window >> 1) : Math.min(WINDOW, this.#window + 1);
      this.#history = history;
      return answer.position;
    } catch (thrown) {
      const error = asWeftError(thrown);
      if (error.code === "trimmed") return error.details.position ?? error;
      error.certain &&= error.code !== "fenced" && error.code !== "sequence_used";
      return error;
    }
  }

  /** After a failure the oldest batch goes alone, since the others could take the room that it needs. */
  async #awaitTurn(batch: Batch): Promise<void> {
    this.#window = 1;
    while (this.#sent.indexOf(batch) >= this.#window) await this.#room.wait();
  }

  #settleAnswered(): void {
    for (let answer = this.#sent[0]?.answer; answer !== undefined; answer = this.#sent[0]?.answer) {
      if (answer instanceof WeftError) this.#stop(answer);
      else this.#settle(this.#sent.shift() as Batch, answer);
    }
    this.#sendBatches();
  }

  /** Later batches wait for the failed one's sequence, so they can be stored only if that is. */
  #stop(error: WeftError): void {
    this.#failure = error;
    this.#route.close();
    for (const batch of this.#sent.splice(0)) this.#settle(batch, error);
    for (const batch of this.#unsent.splice(0)) this.#settle(batch, new WeftError(error.code, error.message));
  }

  #settle(batch: Batch, outcome: number | WeftError): void {
    this.#size -= batch.size;
    batch.settle(outcome);
    this.#room.notify();
  }
}
