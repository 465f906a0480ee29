import { asWeftError, WeftError } from "./errors.js";
import type { Route } from "./http.js";
import { Change } from "./waiting.js";

/** The receipts of one stream, numbered in the order of their lines. One request at a time stores the latest. */
export class Commits {
  readonly #route: Route;
  readonly #path: string;
  readonly #onFailure: (error: WeftError) => void;
  readonly #answer = new Change();
  #issued = 0;
  #issuedReceipt = "";
  #lastMessage = 0;
  #committed = 0;
  #wanted = 0;
  #wantedReceipt = "";
  #answered = 0;
  #stored = 0;
  /** A receipt from after a loss of keys is stored, but only for the other keys. */
  #lostUntil = 0;
  /** The messages up to here were all lost, so need no commit. */
  #excused = 0;
  /** Those up to here hold revoked slots. */
  #revokedAt = 0;
  #isStoring = false;
  #asksForMore = false;

  constructor(route: Route, group: string, onFailure: (error: WeftError) => void) {
    this.#route = route;
    this.#path = `/v1/groups/${encodeURIComponent(group)}/commit`;
    this.#onFailure = onFailure;
  }

  onMessage(receipt: string): number {
    this.#issuedReceipt = receipt;
    this.#lastMessage = ++this.#issued;
    return this.#issued;
  }

  /** A notice's receipt covers the messages before it, so it waits for their commit. */
  onNotice(receipt: string): void {
    if (receipt === this.#issuedReceipt) return;
    this.#issued++;
    this.#issuedReceipt = receipt;
    if (this.#hasNoWork()) this.#want(this.#issued, receipt);
  }

  onLost(): void {
    if (this.#stored < this.#lastMessage) this.#lostUntil = this.#lastMessage;
  }

  /** The node lets it join again only once a receipt has come back. */
  onAllLost(): void {
    this.#excused = this.#lastMessage;
    if (this.#issued > this.#lastMessage) this.#want(this.#issued, this.#issuedReceipt);
  }

  onRevoked(): void {
    this.#revokedAt = this.#lastMessage;
  }

  owesRevoked(): boolean {
    return this.#stored < this.#revokedAt;
  }

  commit(number: number, receipt: string): void {
    if (number <= this.#committed) return;
    this.#committed = number;
    if (this.#hasNoWork()) this.#want(this.#issued, this.#issuedReceipt);
    else this.#want(number, receipt);
  }

  /** A program that commits in bulk may need more than the node thinks. */
  onStarved(): void {
    if (this.#hasNoWork()) return;
    this.#asksForMore = true;
    this.#want(this.#wanted, this.#wantedReceipt);
  }

  async flush(): Promise<void> {
    const number = this.#committed;
    while (this.#answered < number && !this.#route.signal.aborted) await this.#answer.wait();
    if (this.#stored < number || (number > 0 && number <= this.#lostUntil)) {
      throw new WeftError("fenced", "the member has lost keys, so their messages may come again", false);
    }
  }

  end(): void {
    this.#route.close();
    this.#answer.notify();
  }

  #hasNoWork(): boolean {
    return Math.max(this.#committed, this.#excused) === this.#lastMessage;
  }

  #want(number: number, receipt: string): void {
    this.#wanted = number;
    this.#wantedReceipt = receipt;
    if (!this.#isStoring) {
      this.#isStoring = true;
      setImmediate(() => this.#store());
    }
  }

  async #store(): Promise<void> {
    while (this.#wanted > this.#answered || this.#asksForMore) {
      const number = this.#wanted;
      const body = JSON.stringify({ receipt: this.#wantedReceipt, more: this.#asksForMore });
      this.#asksForMore = false;
      try {
        await this.#route.post(this.#path, body);
        this.#stored = number;
      } catch (thrown) {
        const error = asWeftError(thrown);
        if (error.code !== "fenced") return this.#onFailure(error);
      }
      this.#answered = number;
      this.#answer.notify();
    }
    this.#isStoring = false;
  }
}
