/** How one disk holds a broker's copies of segments: a log that takes every append, and a file for each copy that has left it. */
package io.weft.core.store;
