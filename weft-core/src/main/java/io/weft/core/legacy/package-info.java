/**
 * The summaries that the root kept before format 4, as far as its commands depend on them. Whether a trim of release 0.3 takes
 * effect depends on this whole table, so old entries of the root's log, and voters of that release, need it exactly as it was.
 * Nothing adds to it in format 4, and it is emptied once the topic index has taken over.
 */
package io.weft.core.legacy;
