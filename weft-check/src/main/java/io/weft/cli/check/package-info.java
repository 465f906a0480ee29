/** Records clients' histories, and checks them against the promises. */
package io.weft.cli.check;
