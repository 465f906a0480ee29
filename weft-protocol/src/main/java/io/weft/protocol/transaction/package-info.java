/** The messages of transactions. */
package io.weft.protocol.transaction;
