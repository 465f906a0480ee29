/** The benchmark: an open-loop load whose every answer is checked. */
package io.weft.cli.bench;
