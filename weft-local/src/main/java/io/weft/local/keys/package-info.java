/** Certificates and tokens. */
package io.weft.local.keys;
