export { Weft, type WeftOptions } from "./client.js";
export { WeftError } from "./errors.js";
export type { Member, MemberOptions } from "./member.js";
export type { Data, Loss, Message, NewMessage } from "./messages.js";
export type { Ack, Publisher, PublisherOptions } from "./publisher.js";
export type { Reader, ReaderOptions } from "./reader.js";
