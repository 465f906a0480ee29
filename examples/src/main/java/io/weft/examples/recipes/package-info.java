/** Metrics, probes and the web page. */
package io.weft.examples.recipes;
