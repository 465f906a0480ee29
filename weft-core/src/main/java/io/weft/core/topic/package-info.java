/** The root's table of topics, and the requests that show and change it. */
package io.weft.core.topic;
