/** The format of a batch. */
package io.weft.protocol.batch;
