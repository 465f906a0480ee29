import { setImmediate } from "node:timers/promises";

const TURN_MS = 2;

/** Wakes all who wait, to look again at what they wait for. */
export class Change {
  #next: Promise<void> | undefined;
  #wake: (() => void) | undefined;

  wait(): Promise<void> {
    this.#next ??= new Promise((resolve) => {
      this.#wake = resolve;
    });
    return this.#next;
  }

  notify(): void {
    this.#wake?.();
    this.#next = this.#wake = undefined;
  }
}

/** A loop whose awaits never wait would keep requests from being sent. It asks this when to let them. */
export class Turns {
  #endsMs = 0;

  isOver(): boolean {
    return performance.now() >= this.#endsMs;
  }

  async giveWay(): Promise<void> {
    await setImmediate();
    this.#endsMs = performance.now() + TURN_MS;
  }
}
