/** The {@code weft} command and its subcommands for operators. */
package io.weft.cli;
