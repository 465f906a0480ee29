/** What clients ask of the servers that read the archive. */
package io.weft.protocol.archive;
