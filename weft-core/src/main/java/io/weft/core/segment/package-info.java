/** The description, messages and settings that the writers and replicas of segments share. */
package io.weft.core.segment;
