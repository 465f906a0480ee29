/** A string is stored as UTF-8. */
export type Data = string | Uint8Array | null;

export interface NewMessage {
  topic: string;
  value: Data;
  key?: Data;
  headers?: Record<string, Data> | Iterable<readonly [string, Data]>;
  /** Milliseconds since 1970. By default it is the node's time. */
  timestamp?: number;
}

export interface Message {
  position: number;
  topic: string;
  key: Buffer | null;
  value: Buffer | null;
  headers: [string, Buffer | null][];
  timestamp: number;
  /** Set in a group. */
  slot: number | undefined;
  /** 0 unless the member counts deliveries. */
  earlierDeliveries: number;
}

/** Messages from position `start` on were deleted unread. Reading goes on with what is kept from `end`. */
export interface Loss {
  start: number;
  end: number;
  /** If false, the reader may have lost nothing that it wants. */
  certain: boolean;
  message: string;
}

interface Valued {
  value?: string | null;
  value_base64?: string;
}

export interface MessageLine extends Valued {
  position: number;
  topic: string;
  key?: string | null;
  key_base64?: string;
  headers: (Valued & { key: string })[];
  timestamp: number;
  slot?: number;
  earlier_deliveries?: number;
}

const MAX_MESSAGE_BYTES = 1 << 20;
const MAX_HEADERS = 1 << 16;
const HEADER_BYTES = 10;

export function decode(line: MessageLine): Message {
  return {
    position: line.position,
    topic: line.topic,
    key: read(line.key, line.key_base64),
    value: read(line.value, line.value_base64),
    headers: line.headers.map((header) => [header.key, read(header.value, header.value_base64)]),
    timestamp: line.timestamp,
    slot: line.slot,
    earlierDeliveries: line.earlier_deliveries ?? 0,
  };
}

/** A message's line. What the cluster would refuse is refused here, where it cannot take a batch with it. */
export function encode({ topic, key, value, headers, timestamp }: NewMessage): string {
  if (typeof topic !== "string" || !/^[\w.-]{1,249}$/.test(topic)) {
    throw new TypeError(
      `${JSON.stringify(topic)} cannot name a topic: use 1 to 249 ASCII letters, digits, '.', '_' and '-'`,
    );
  }
  let size = sizeOf(key) + sizeOf(value);
  let line = `{"topic":"${topic}"${field("key", key)}${field("value", value)}`;
  if (headers) {
    const pairs = Symbol.iterator in headers ? [...(headers as Iterable<[string, Data]>)] : Object.entries(headers);
    if (pairs.length > MAX_HEADERS) throw new RangeError("a message holds up to 65,536 headers");
    if (pairs.some(([name]) => typeof name !== "string")) throw new TypeError("a header's name must be a string");
    for (const [name, data] of pairs) size += HEADER_BYTES + sizeOf(name) + sizeOf(data);
    line += `,"headers":[${pairs.map(([name, data]) => `{"key":${JSON.stringify(name)}${field("value", data)}}`)}]`;
  }
  if (size > MAX_MESSAGE_BYTES) throw new RangeError(`a message holds up to 1 MiB, and this has ${size} bytes`);
  if (timestamp === undefined) return `${line}}\n`;
  if (!Number.isSafeInteger(timestamp)) throw new TypeError("give the timestamp in whole milliseconds since 1970");
  return `${line},"timestamp":${timestamp}}\n`;
}

function sizeOf(data: Data | undefined): number {
  if (data === null || data === undefined) return 0;
  if (data instanceof Uint8Array) return data.length;
  if (typeof data !== "string") throw new TypeError("a key or a value must be a string, a Uint8Array or null");
  if (!data.isWellFormed()) throw new TypeError("a string has half of a surrogate pair");
  return Buffer.byteLength(data);
}

function field(name: string, data: Data | undefined): string {
  if (data === null || data === undefined) return "";
  if (typeof data === "string") return `,"${name}":${JSON.stringify(data)}`;
  return `,"${name}_base64":"${Buffer.from(data.buffer, data.byteOffset, data.length).toString("base64")}"`;
}

function read(text: string | null | undefined, exact: string | undefined): Buffer | null {
  if (exact !== undefined) return Buffer.from(exact, "base64");
  return typeof text === "string" ? Buffer.from(text) : null;
}
