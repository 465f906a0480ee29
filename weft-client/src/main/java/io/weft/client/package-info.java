/** The Java client. Start at {@link io.weft.client.Weft}. */
package io.weft.client;
