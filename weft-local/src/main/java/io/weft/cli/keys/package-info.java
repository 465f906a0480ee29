/** Certificates and tokens. */
package io.weft.cli.keys;
