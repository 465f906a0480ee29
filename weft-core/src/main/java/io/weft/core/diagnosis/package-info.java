/** Tells operators which node is slow, and in which stage. Nothing in the cluster acts on it. */
package io.weft.core.diagnosis;
