/** The part of the root's state that every node caches, and its small facts. */
package io.weft.core.view;
