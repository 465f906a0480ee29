/** Slices and epochs, as they are proposed, granted and stored. */
package io.weft.core.epoch;
