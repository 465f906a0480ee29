/** Follows the index, and fetches and checks a reader's messages. */
package io.weft.client.read;
