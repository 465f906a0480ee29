/** Keeps a broker's copies and the catalog in agreement: inventory, scrub and repair. */
package io.weft.core.repair;
