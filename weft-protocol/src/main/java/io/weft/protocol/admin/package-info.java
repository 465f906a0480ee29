/** The requests of operators. */
package io.weft.protocol.admin;
