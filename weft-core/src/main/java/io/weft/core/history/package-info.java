/** Which run of positions a stored state belongs to, and the facts that show a rollback. */
package io.weft.core.history;
