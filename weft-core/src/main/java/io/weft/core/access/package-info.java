/** Users, their rights, and the keys of nodes. */
package io.weft.core.access;
