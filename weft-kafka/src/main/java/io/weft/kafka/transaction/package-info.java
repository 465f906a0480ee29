/** Answers the requests of transactional producers other than their batches, and lists them. */
package io.weft.kafka.transaction;
