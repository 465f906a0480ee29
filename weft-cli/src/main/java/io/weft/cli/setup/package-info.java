/** The commands that create or restore a cluster, and its keys and tokens. */
package io.weft.cli.setup;
