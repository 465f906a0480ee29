/** An example service whose replicas build the same state from the log. */
package io.weft.examples.dispatch;
