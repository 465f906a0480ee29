/** The options, output and errors that commands share. */
package io.weft.cli.common;
