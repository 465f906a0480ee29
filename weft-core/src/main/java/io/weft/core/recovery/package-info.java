/** Recovery after a loss beyond f, backup and restore. */
package io.weft.core.recovery;
